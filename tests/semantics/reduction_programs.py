"""Generates families of assembly loops that fold an array into registers.

The loops of a family are copies with other registers and other induction variables, which may share
results, and mutants, which differ in one detail and must not. Each function has the signature
`void (const char* data, long iteration_count, long state[8])`.
"""

import random
from dataclasses import dataclass, replace

# By width: 64, 32, 16 and 8 bits.
REGISTERS = [
    ("rax", "eax", "ax", "al"),
    ("rbx", "ebx", "bx", "bl"),
    ("rcx", "ecx", "cx", "cl"),
    ("rdx", "edx", "dx", "dl"),
    ("rbp", "ebp", "bp", "bpl"),
    ("r8", "r8d", "r8w", "r8b"),
    ("r9", "r9d", "r9w", "r9b"),
    ("r12", "r12d", "r12w", "r12b"),
]
USED_REGISTER_COUNT = 5
# `a` and `b` are registers, `n` is a small number, `element` and `half` are operands in the array,
# and `position` is the induction variable.
OPERATIONS = [
    "add {element}, %{a[0]}",
    "xor {element}, %{a[0]}",
    "sub {element}, %{a[0]}; movzbl {half}, %{b[1]}",
    "imul {element}, %{a[0]}; add ${n}, %{a[0]}",
    "crc32q {element}, %{a[0]}",
    "crc32q {element}, %{a[0]}; add {half}, %{b[1]}",
    "add %{b[0]}, %{a[0]}",
    "sub %{b[0]}, %{a[0]}",
    "xor %{b[1]}, %{a[1]}",
    "add %{b[2]}, %{a[2]}",
    "mov %{b[3]}, %{a[3]}",
    "mov %ah, %bl",
    "mov %al, %bl",
    "mov %{b[0]}, %{a[0]}",
    "xchg %{b[0]}, %{a[0]}",
    "add ${n}, %{a[0]}",
    "rol ${n}, %{a[0]}",
    "ror ${n}, %{a[0]}",
    "rol %cl, %{a[0]}",
    "imul ${n} * 2 + 1, %{b[0]}, %{a[0]}",
    "lea {n}(%{b[0]}, %{a[0]}, 2), %{a[0]}",
    "lea {n}(%{b[0]}, %{a[0]}, 4), %{a[0]}",
    "add %{b[0]}, %{a[0]}; adc ${n}, %{b[0]}",
    "cmp %{b[0]}, %{a[0]}; cmovb %{b[0]}, %{a[0]}",
    "cmp %{b[0]}, %{a[0]}; cmova %{b[0]}, %{a[0]}",
    "cmp %{b[0]}, %{a[0]}; setl %{a[3]}",
    "mul %{a[0]}",
    "add %{position}, %{a[0]}",
    "add 8(%rsp), %{a[0]}",
    "movzbl %{b[3]}, %r10d; xor {n} * 8(%r15, %r10, 8), %{a[0]}",
    "mov %{b[0]}, %r10; shr $56, %r10; xor (%r15, %r10, 4), %{a[0]}",
    "mov %{b[0]}, %r10; and $63, %r10d; xor (%r15, %r10, 8), %{a[0]}",
]
# Each has the one accumulator `a`. The first five are affine in its high bits; the others nearly.
HASH_OPERATIONS = [
    "movzbl {half}, %r10d; xor %r10, %{a[0]}; imul %{b[0]}, %{a[0]}",
    "movzbl {half}, %r10d; xor %r10d, %{a[1]}; imul ${n} * 2 + 1, %{a[1]}, %{a[1]}",
    "mov %{a[0]}, %r10; shl ${n}, %r10; sub %r10, %{a[0]}; add {element}, %{a[0]}",
    "lea {n}(%{a[0]}, %{a[0]}, 2), %{a[1]}; add {half}, %{a[1]}",
    "lea (%{a[0]}, %{a[0]}, 4), %{a[0]}; xor ${n}, %{a[0]}; sub {element}, %{a[0]}",
    "movzwl {half}, %r10d; xor %r10, %{a[0]}; imul ${n} * 2 + 1, %{a[0]}, %{a[0]}",
    "movsbq {half}, %r10; xor %r10, %{a[0]}; imul ${n} * 2 + 1, %{a[0]}, %{a[0]}",
    "mov {element}, %r10; or $1, %r10; imul %r10, %{a[0]}",
    "add {half}, %{a[1]}; add {element}, %{a[0]}",
    "add {element}, %{a[0]}; mov %{a[1]}, %r10d; lea (%{a[0]}, %r10, 2), %{a[0]}",
    "add {element}, %{a[0]}; lea (%{a[0]}, %{a[0]}), %r10; xor %r10, %{a[0]}",
    "add {element}, %{a[0]}; adc $0, %{a[0]}",
    "add {element}, %{a[0]}; rol ${n}, %{a[0]}",
]
# The set-up, the array's address in an iteration, the induction variable and the loop's end. rdi is
# the data, r14 its size in bytes, and rsi the number of iterations.
INDUCTIONS = [
    ("mov %rdi, %r13; add %rdi, %r14", "%r13", "r13", "add ${0}, %r13; cmp %r14, %r13; jne 1b"),
    ("mov %rdi, %r13; add %rdi, %r14", "%r13", "r13", "add ${0}, %r13; cmp %r13, %r14; ja 1b"),
    (
        "mov %rdi, %r13; add %rdi, %r14; mov %r14, (%rsp)",
        "%r13",
        "r13",
        "lea {0}(%r13), %r13; cmp (%rsp), %r13; jb 1b",
    ),
    ("mov %rdi, %r13; mov %rsi, %r14", "%r13", "r14", "add ${0}, %r13; sub $1, %r14; jnz 1b"),
    (
        "lea (%rdi, %r14), %r13; neg %r14",
        "%r13, %r14",
        "r14",
        "add ${0}, %r14; cmp $0, %r14; jne 1b",
    ),
    (
        "lea -{0}(%rdi, %r14), %r13; mov %rdi, %r14",
        "%r13",
        "r13",
        "sub ${0}, %r13; cmp %r14, %r13; jge 1b",
    ),
]
SAVED_REGISTERS = ["rbx", "rbp", "r12", "r13", "r14", "r15", "rdx"]


@dataclass(frozen=True)
class Operation:
    template: str
    destination: int
    source: int
    number: int
    offset: int


@dataclass(frozen=True)
class Loop:
    operations: tuple[Operation, ...]
    stride: int = 8
    induction: int = 0
    register_order: tuple[int, ...] = tuple(range(len(REGISTERS)))
    table: str = "constant_table"

    def format_function(self, name):
        set_up, address, position, ending = INDUCTIONS[self.induction]
        registers = [REGISTERS[index] for index in self.register_order]
        lines = [f".globl {name}", f".type {name}, @function", f"{name}:"]
        lines += [f"push %{register}" for register in SAVED_REGISTERS]
        lines += ["pushq 56(%rdx)", "push %rsi", "mov %rdx, %r11"]
        lines += [f"imul ${self.stride}, %rsi, %r14", set_up.format(self.stride)]
        lines += [f"mov {8 * index}(%r11), %{names[0]}" for index, names in enumerate(registers)]
        lines += [f"lea {self.table}(%rip), %r15", "1:", f"lea ({address}), %rdi"]
        lines += ["call __tsan_read8@PLT"]
        lines += [
            operation.template.format(
                a=registers[operation.destination],
                b=registers[operation.source],
                n=operation.number,
                element=f"({address})",
                half=f"{operation.offset}({address})",
                position=position,
            )
            for operation in self.operations
        ]
        lines += [ending.format(self.stride), "add $16, %rsp", "mov (%rsp), %r11"]
        lines += [f"mov %{names[0]}, {8 * index}(%r11)" for index, names in enumerate(registers)]
        lines += [f"pop %{register}" for register in reversed(SAVED_REGISTERS)]
        return "\n".join([*lines, "ret", f".size {name}, . - {name}", ""])


def draw_operation(generator, templates=OPERATIONS):
    destination, source = generator.sample(range(USED_REGISTER_COUNT), 2)
    number, offset = generator.randrange(1, 30), generator.randrange(5)
    return Operation(generator.choice(templates), destination, source, number, offset)


def list_operation_mutants(generator, operation):
    other = draw_operation(generator)
    index = OPERATIONS.index(operation.template)
    return [
        replace(operation, template=OPERATIONS[(index + 1) % len(OPERATIONS)]),
        replace(operation, destination=operation.source, source=operation.destination),
        replace(operation, number=other.number, offset=other.offset),
    ]


def generate_family(generator):
    reads_array = [template for template in OPERATIONS if "{element}" in template]
    operations = [draw_operation(generator) for _ in range(generator.randrange(1, 4))]
    operations.append(draw_operation(generator, reads_array))
    generator.shuffle(operations)
    original = Loop(tuple(operations), induction=generator.randrange(len(INDUCTIONS)))
    family = [original, replace(original, operations=original.operations[::-1])]
    family += [replace(original, stride=stride) for stride in (4, 16)]
    family += [replace(original, table=table) for table in ("other_table", "variable_table")]
    for induction in range(len(INDUCTIONS)):
        order = tuple(generator.sample(range(len(REGISTERS)), len(REGISTERS)))
        family.append(replace(original, induction=induction, register_order=order))
    for index, operation in enumerate(operations):
        for mutant in list_operation_mutants(generator, operation):
            mutated = (*operations[:index], mutant, *operations[index + 1 :])
            family.append(replace(original, operations=mutated))
    return family


def generate_assembly(seed, family_count):
    """Returns a file that defines the null-terminated array of functions `reduction_functions`."""
    generator = random.Random(seed)
    loops = [loop for _ in range(family_count) for loop in generate_family(generator)]
    loops += [
        Loop((draw_operation(generator, [template]),), induction=induction)
        for template in HASH_OPERATIONS
        for induction in generator.sample(range(len(INDUCTIONS)), 2)
    ]
    names = [f"reduce_{index}" for index in range(len(loops))]
    tables = [
        f"{name}:\n" + "\n".join(f".quad {generator.getrandbits(64)}" for _ in range(300))
        for name in ("constant_table", "other_table")
    ]
    return "\n".join(
        [
            *(".text", *map(Loop.format_function, loops, names)),
            *(".section .rodata", *tables),
            *(".data", ".globl reduction_functions", "reduction_functions:"),
            f".quad {', '.join(names)}, 0",
            '.section .note.GNU-stack, "", @progbits\n',
        ]
    )
