// One thread reads gmtime's result after it unlocks, and the environment without a lock.
// outcomes: pass data_race
// bound: 0
#include <time.h>

#include "test_threads.h"

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
const time_t kTime = 0;
int year;
const char* level;

static void read_static_data(void) {
  pthread_mutex_lock(&mutex);
  const struct tm* date = gmtime(&kTime);
  pthread_mutex_unlock(&mutex);
  year = date->tm_year;     // finding
  level = getenv("LEVEL");  // finding
}

static void write_static_data(void) {
  pthread_mutex_lock(&mutex);
  gmtime(&kTime);           // finding
  setenv("LEVEL", "1", 1);  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(read_static_data, write_static_data); }
