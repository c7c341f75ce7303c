// fstcw is an fwait and an fnstcw. Its store is checked as that of any other instruction.
// outcomes: data_race
#include "test_threads.h"

short control_word;

static void save_control_word(void) {
  __asm__ volatile("fstcw %0" : "=m"(control_word));  // finding
}

int main(void) { RUN_THREADS(save_control_word, save_control_word); }
