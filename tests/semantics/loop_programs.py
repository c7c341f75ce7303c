"""Generates C programs of random loops for tests/programs/include/test_loop_driver.h."""

import random

KERNEL_COUNT = 16
POINTER_COUNT = 3
SPIN_LINE_COUNT = 61
PREAMBLE = """#include "test_loop_driver.h"

#define HIDDEN __attribute__((noinline, no_sanitize("thread")))
#define DEFINE_TYPES(bits)                                                  \\
  typedef uint##bits##_t __attribute__((may_alias)) Aligned##bits;          \\
  typedef uint##bits##_t __attribute__((may_alias, aligned(1))) Packed##bits;
DEFINE_TYPES(8) DEFINE_TYPES(16) DEFINE_TYPES(32) DEFINE_TYPES(64)
typedef struct __attribute__((may_alias)) { uint8_t bytes[24]; } Record;

__attribute__((noinline)) static uint64_t mix_byte(uint64_t sum, const uint8_t* byte) {
  return (sum ^ *byte) * 0x100000001b3;
}
__attribute__((noinline)) static void store_byte(uint8_t* byte, uint64_t sum) { *byte = sum >> 9; }
__attribute__((noinline)) static const Node* find_lower_bound(const Node* node, uint64_t key) {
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
static volatile uint64_t spin_count;
"""
# {element} is at a strided pointer, and {next} follows it.
STATEMENTS = [
    "sum = 31 * sum + {element};",
    "sum = 31 * sum + {element};",
    "{element} = sum >> 7;",
    "{element} += sum >> 3;",
    "sum += {element} ^ {next};",
    "{element} = sum >> 5; {next} = sum >> 11;",
    "if (sum & 16) sum += {element}; else sum ^= 0x9e3779b97f4a7c15;",
    "if (({element} & 3) == 0) {next} = sum;",
    "((Aligned64*)table)[({element} >> 2) % (kTableSize / 8)] += sum;",
    "table[(sum >> 13) % kTableSize] = {element};",
    "sum += table[{element} % kTableSize];",
    "if (index == exit_index) return sum;",
    "if (index == exit_index) return sum;",
]
INSTRUMENTED_STATEMENTS = [
    "sum = mix_byte(sum, {pointer});",
    "store_byte({pointer}, sum);",
    "sum += (uintptr_t)find_lower_bound(root, {element} % 256);",
    "sum += (uintptr_t)find_lower_bound(root, (sum >> 20) % 256);",
    "{{ uint8_t local = {element}; sum = mix_byte(sum, &local); }}",
    "{{ Record record = *(Record*)({pointer}); sum += record.bytes[sum % 24]; }}",
]


def generate_kernel(generator, name):
    """Returns the definition of the function `name`, and its element of kKernels."""
    is_aligned = generator.random() < 0.6
    sizes = [generator.choice([1, 1, 2, 4, 8, 8]) for _ in range(POINTER_COUNT)]
    strides = [size * generator.choice([1, 1, 1, -1, -1, 2, 3]) for size in sizes]
    if generator.random() < 0.4:
        sizes, strides = sizes[:1] * POINTER_COUNT, strides[:1] * POINTER_COUNT
    is_hidden = name.startswith("hidden")
    lines = []
    for _ in range(generator.randint(1, 5)):
        number = generator.randrange(POINTER_COUNT)
        cast = f"({'Aligned' if is_aligned else 'Packed'}{8 * sizes[number]}*)"
        pointer = f"pointer_{number} + index * {strides[number]}"
        template = generator.choice(STATEMENTS + ([] if is_hidden else INSTRUMENTED_STATEMENTS))
        elements = [f"({cast}({pointer}))[{index}]" for index in range(2)]
        lines.append(template.format(element=elements[0], next=elements[1], pointer=pointer))
    pointers = [f"uint8_t* pointer_{n} = arguments->pointers[{n}];" for n in range(POINTER_COUNT)]
    # A buffer that the segment has written is no input.
    prologue = generator.choice(["", "", "for (int n = 0; n < 50; ++n) pointer_0[n] = n;"])
    definition = [
        f"{'HIDDEN' if is_hidden else ''} uint64_t {name}(const Arguments* arguments) {{",
        *pointers,
        "uint8_t* table = arguments->table;",
        "const Node* root = arguments->root;",
        "const int64_t count = arguments->count, exit_index = arguments->exit_index;",
        "uint64_t sum = 0x123456789abcdef;",
        prologue,
        "for (int64_t index = 0; index < count; ++index) {",
        *lines,
        "}",
        "return ~sum;",
        "}",
    ]
    entry = f"{{{name}, {{{', '.join(map(str, strides))}}}, {8 if is_aligned else 1}}},"
    return "\n".join(definition), entry


def generate_program(seed):
    """Returns the source text. The functions `hidden_*` are not instrumented."""
    generator = random.Random(seed)
    kernels = [
        generate_kernel(generator, f"{'hidden' if index % 5 == 4 else 'kernel'}_{index}")
        for index in range(KERNEL_COUNT)
    ]
    lines = [
        PREAMBLE,
        *(definition for definition, _ in kernels),
        "const Kernel kKernels[] = {",
        *(entry for _, entry in kernels),
        "};",
        f"const int kKernelCount = {KERNEL_COUNT};",
        "void spin_through_lines(void) {",
        "for (uint64_t count = 0;; ++count) {",
        *["spin_count = count;"] * SPIN_LINE_COUNT,
        "}}",
    ]
    return "\n".join(lines) + "\n"
