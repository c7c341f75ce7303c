// Each operation computes the right value at each width.
// flags: -mcx16 -latomic
// schedule_counts: 1 0 0
#include <stdint.h>

#include "test_threads.h"

#define CHECK_OPERATIONS(Type)                                                          \
  do {                                                                                  \
    static Type value;                                                                  \
    Type expected = 1;                                                                  \
    __atomic_store_n(&value, (Type)-1, __ATOMIC_RELEASE);                               \
    assert(__atomic_fetch_add(&value, 13, __ATOMIC_RELAXED) == (Type)-1);               \
    assert(__atomic_fetch_sub(&value, 2, __ATOMIC_ACQUIRE) == 12);                      \
    assert(__atomic_fetch_and(&value, 6, __ATOMIC_RELEASE) == 10);                      \
    assert(__atomic_fetch_or(&value, 7, __ATOMIC_ACQ_REL) == 2);                        \
    assert(__atomic_fetch_xor(&value, 9, __ATOMIC_SEQ_CST) == 7);                       \
    assert(__atomic_fetch_nand(&value, 7, __ATOMIC_SEQ_CST) == 14);                     \
    assert(__atomic_exchange_n(&value, 5, __ATOMIC_SEQ_CST) == (Type) ~(Type)6);        \
    assert(!__atomic_compare_exchange_n(&value, &expected, 8, 0, __ATOMIC_SEQ_CST, 0)); \
    assert(expected == 5);                                                              \
    assert(__sync_val_compare_and_swap(&value, 5, 9) == 5);                             \
    assert(__atomic_load_n(&value, __ATOMIC_CONSUME) == 9);                             \
  } while (0)

int main(void) {
  CHECK_OPERATIONS(uint8_t);
  CHECK_OPERATIONS(uint16_t);
  CHECK_OPERATIONS(uint32_t);
  CHECK_OPERATIONS(uint64_t);
  CHECK_OPERATIONS(unsigned __int128);
}
