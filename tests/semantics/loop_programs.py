"""Generates C programs of random loops for tests/programs/include/test_loop_driver.h."""

import random

KERNEL_COUNT = 18
POINTER_COUNT = 3
SPIN_LINE_COUNT = 61
HIDDEN_PREAMBLE = """#include "test_loop_kernel.h"

uint64_t hidden_hash_dead_frames(void) {
  const volatile uint64_t* word = (uint64_t*)__builtin_frame_address(0) - kPaddingSize / 8;
  uint64_t hash = 0;
  for (int count = 0; count < 64; ++count) hash = 31 * hash + *--word;
  return hash;
}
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
# The statements of the first kernels. Statement N uses pointer N, whose stride leaves no gap.
FIXED_BODIES = [
    ["sum = 31 * sum + {element};", "if (index == exit_index) return sum;", "{element} = sum;"],
    ["if (sum & 16) {element} = sum;", "sum = 31 * sum + {element};"],
    # Each path marks one of the two bytes that are read after it.
    [
        "volatile uint8_t* pair = table + index % 64 * 2;",
        "if (sum & 16) sum += pair[0]; else sum ^= pair[1] * 257;",
        "sum = 31 * sum + pair[0] + 3 * pair[1];",
    ],
    # The second read has another base, and aliases the write.
    [
        "volatile uint8_t* pair = table + index % 64 * 2;",
        "sum = 31 * sum + pair[1]; sum += pair[exit_index >> 20]; pair[0] = 1;",
    ],
    ["sum += (uintptr_t)find_lower_bound(root, (31 * sum + index) % 251);"],
]
# Random kernels rarely have an unconditional write with gaps in a loop without calls of the host.
GAPPED_KERNEL = """uint64_t kernel_with_gaps(const Arguments* arguments) {
uint8_t* pointer = arguments->pointers[0];
const int64_t count = arguments->count;
uint64_t sum = 1;
#pragma GCC unroll 1
for (int64_t index = 0; index < count; ++index) pointer[2 * index] = sum = 31 * sum + index;
return sum;
}"""


def generate_kernel(generator, name, body):
    """Returns the definition of the function `name`, and its element of kKernels.

    An empty `body` stands for random statements.
    """
    is_aligned = generator.random() < 0.6
    sizes = [generator.choice([1, 1, 2, 4, 8, 8]) for _ in range(POINTER_COUNT)]
    strides = [size * generator.choice([1, 1, 1, -1, -1, 2, 3]) for size in sizes]
    if generator.random() < 0.4:
        sizes, strides = sizes[:1] * POINTER_COUNT, strides[:1] * POINTER_COUNT
    if body:
        strides = sizes
    is_hidden = name.startswith("hidden")
    lines = []
    templates = STATEMENTS + ([] if is_hidden else INSTRUMENTED_STATEMENTS)
    for position, template in enumerate(
        body or generator.choices(templates, k=generator.randint(1, 5))
    ):
        number = position if body else generator.randrange(POINTER_COUNT)
        type_name = f"{'Aligned' if is_aligned else 'Packed'}{8 * sizes[number]}"
        pointer = f"pointer_{number} + index * {strides[number]}"
        lines.append(
            template.format(
                element=f"(({type_name}*)({pointer}))[0]",
                next=f"(({type_name}*)({pointer}))[1]",
                pointer=pointer,
            )
        )
    pointers = [f"uint8_t* pointer_{n} = arguments->pointers[{n}];" for n in range(POINTER_COUNT)]
    # A buffer that the segment has written is no input.
    prologue = generator.choice(["", "", "for (int n = 0; n < 50; ++n) pointer_0[n] = n;"])
    definition = [
        f"uint64_t {name}(const Arguments* arguments) {{",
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


def generate_sources(seed):
    """Returns the text of the instrumented source, and of the one that defines `hidden_*`."""
    generator = random.Random(seed)
    lines = ['#include "test_loop_driver.h"']
    hidden_lines = [HIDDEN_PREAMBLE]
    entries = []
    for index in range(KERNEL_COUNT):
        is_hidden = index % 5 == 0 and index != 0
        name = f"{'hidden' if is_hidden else 'kernel'}_{index}"
        definition, entry = generate_kernel(
            generator, name, FIXED_BODIES[index] if index < len(FIXED_BODIES) else []
        )
        lines.append(f"uint64_t {name}(const Arguments*);")
        (hidden_lines if is_hidden else lines).append(definition)
        entries.append(entry)
    lines += [
        GAPPED_KERNEL,
        "const Kernel kKernels[] = {",
        *entries,
        "{kernel_with_gaps, {2, 2, 2}, 1},",
        "};",
        f"const int kKernelCount = {KERNEL_COUNT + 1};",
        "static volatile uint64_t spin_count;",
        "void spin_through_lines(void) {",
        "for (uint64_t count = 0;; ++count) {",
        *["spin_count = count;"] * SPIN_LINE_COUNT,
        "}}",
    ]
    return "\n".join(lines) + "\n", "\n".join(hidden_lines) + "\n"
