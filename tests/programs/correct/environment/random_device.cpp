// std::random_device gives the same bytes in all runs.
#include <atomic>
#include <random>

#include "test_threads.h"

std::atomic<unsigned> sink;

void publish_value() { sink = std::random_device()(); }

int main() { RUN_THREADS(publish_value, publish_value); }
