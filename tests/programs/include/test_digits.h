// A program in which two threads append the digits 1, 1 and 2 to hidden state, under a mutex.
#pragma once

#include "test_threads.h"

static void append_digit(int digit);

static void append_under_mutex(int digit) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_mutex_lock(&mutex);
  append_digit(digit);
  pthread_mutex_unlock(&mutex);
}

static void append_ones(void) {
  append_under_mutex(1);
  append_under_mutex(1);
}

static void append_two(void) { append_under_mutex(2); }

// The possible orders are 112, 121 and 211.
static void append_digits_concurrently(void) { RUN_THREADS(append_ones, append_two); }
