// Two threads append to one std::string.
// outcomes: data_race
#include <string>

#include "test_threads.h"

std::string text;

void append_text() { text += "abc"; }

int main() { RUN_THREADS(append_text, append_text); }
