// What the kernels of tests/semantics/loop_programs.py use. A kernel is a loop over three pointers
// and a table, which may all overlap.
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { kPointerCount = 3, kTableSize = 128, kPaddingSize = 1024 };

typedef struct Node {
  uint64_t key;
  struct Node* left;
  struct Node* right;
  uint64_t value;
} Node;

typedef struct {
  uint8_t* pointers[kPointerCount];
  uint8_t* table;
  Node* root;
  int64_t count;
  int64_t exit_index;  // The iteration in which a kernel with an early exit takes it.
} Arguments;

#define DEFINE_TYPES(bits)                                         \
  typedef uint##bits##_t __attribute__((may_alias)) Aligned##bits; \
  typedef uint##bits##_t __attribute__((may_alias, aligned(1))) Packed##bits
DEFINE_TYPES(8);
DEFINE_TYPES(16);
DEFINE_TYPES(32);
DEFINE_TYPES(64);

typedef struct __attribute__((may_alias)) {
  uint8_t bytes[24];
} Record;

__attribute__((noinline, unused)) static uint64_t mix_byte(uint64_t sum, const uint8_t* byte) {
  return (sum ^ *byte) * 0x100000001b3;
}

__attribute__((noinline, unused)) static void store_byte(uint8_t* byte, uint64_t sum) {
  *byte = sum >> 9;
}

__attribute__((noinline, unused)) static const Node* find_lower_bound(const Node* node,
                                                                      uint64_t key) {
  const Node* bound = NULL;
  while (node != NULL) {
    if (node->key < key) {
      node = node->right;
    } else {
      bound = node;
      node = node->left;
    }
  }
  return bound;
}

// Hashes the stack below kPaddingSize bytes. It is not instrumented.
uint64_t hidden_hash_dead_frames(void);
