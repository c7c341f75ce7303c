"""Generates assembly functions with random control flow among search loops.

Each function has the signature `uint64_t (Node* graph, long search_count)` of generated_searches.c.
Its loops have several entries and exits, whose frequencies change, and the code between them
sometimes changes the graph. The result is a hash of registers and of the callbacks' return address.
"""

import random

SAVED_REGISTERS = ["rbx", "rbp", "r12", "r13", "r14", "r15", "rax"]
CALLER_SAVED_REGISTERS = ["rax", "rcx", "rdx", "rsi", "r8", "r9"]
# r13 is the graph, r14 counts the searches down, and r15 is the hash.
FREE_REGISTERS = ["rax", "rbx", "rcx", "rdx", "rbp", "r8", "r9", "rsi", "r12"]
SENTINEL_KEY = 1000
SIDE_COMPUTATIONS = [
    "xor %{value}, %{extra}",
    "add 24(%{node}), %{extra}",
    "mov 24(%{node}), %r10",
    "movzbl 25(%{node}), %r11d",
    "mov %{value}, %r11",
    "lea 1(%{extra}), %r10; mov %r10, %{extra}",
]
# `value` is the offset of a node.
CHANGES = [
    "xorb $5, 16(%r13, %{value})",
    "incw 24(%r13, %{value})",
    "lea (%r13, %{value}), %rdi; pushq (%rdi); mov 8(%rdi), %r10; mov %r10, (%rdi); pop %r10;"
    "mov %r10, 8(%rdi)",
    "movdqu 16(%r13, %{value}), %xmm0; movdqu %xmm0, 48(%r13, %{value})",
    "mov %r15, (%rsp)",
    "push %rax; push %rcx; lea 16(%r13, %{value}), %rdi; mov %r14d, %eax; and $63, %eax;"
    "mov $1, %ecx; rep stosb; pop %rcx; pop %rax",
    *(
        "".join(f"push %{register}; " for register in CALLER_SAVED_REGISTERS)
        + f"mov %r13, %rdi; mov %r15, %rsi; call {function}"
        + "".join(f"; pop %{register}" for register in reversed(CALLER_SAVED_REGISTERS))
        for function in ("restore_graph", "copy_key", "add_to_weights", "allocate_block")
    ),
]


class FunctionGenerator:
    def __init__(self, generator, name):
        self.generator = generator
        self.name = name
        roles = ("node", "key", "best", "value", "extra")
        self.registers = dict(zip(roles, generator.sample(FREE_REGISTERS, 5), strict=True))
        self.loop_count = generator.randint(1, 4)
        self.is_instrumented = self.draw_flag(0.8)
        # Such a function never returns to the root between its loops, so that each search ends.
        self.has_backward_jumps = self.draw_flag(0.4)
        self.lines = []

    def draw_flag(self, probability):
        return self.generator.random() < probability

    def add_code(self, *templates):
        """In `templates`, @ starts a local label."""
        for template in templates:
            self.lines.append(template.format(**self.registers).replace("@", f".L{self.name}_"))

    def add_load(self, operand, role):
        if self.is_instrumented and self.draw_flag(0.9):
            self.add_code(f"lea {operand}, %rdi; call __tsan_read8")
        self.add_code(f"mov {operand}, %{{{role}}}")

    def add_key_selection(self):
        shift, factor, mask = map(self.generator.choice, ([0, 0, 1, 12], [1, 11, 37], [7, 15, 63]))
        self.add_code("mov %r14, %{key}", f"shr ${shift}, %{{key}}")
        self.add_code(f"imul ${factor}, %{{key}}, %{{key}}", f"and ${mask}, %{{key}}")

    def draw_exit(self, index):
        later_loops = [f"@loop{later}" for later in range(index + 1, self.loop_count)]
        later_end = self.generator.randrange(index, self.loop_count)
        return self.generator.choice([*later_loops, f"@end{index}", f"@end{later_end}"])

    def add_loop(self, index):
        self.add_code(f"@loop{index}:")
        self.add_load("16(%{node})", "value")
        self.add_code(f"cmp ${SENTINEL_KEY}, %{{value}}", f"jae {self.draw_exit(index)}")
        if self.draw_flag(0.6):
            branch = self.generator.choice(["je", "je", "ja"])
            self.add_code("cmp %{key}, %{value}", f"{branch} {self.draw_exit(index)}")
        if self.draw_flag(0.3):
            self.add_code(self.generator.choice(SIDE_COMPUTATIONS))
        form, next_index = self.generator.choice(["list", "select", "branch", "branch"]), index
        if form == "list":
            self.add_load(f"{self.generator.choice([0, 8])}(%{{node}})", "node")
        elif form == "select":
            self.add_code("cmp %{key}, %{value}; cmovae %{node}, %{best}; sbb %{value}, %{value}")
            self.add_load("8(%{node}, %{value}, 8)", "node")
        else:
            self.add_code("cmp %{key}, %{value}", f"jb @right{index}", "mov %{node}, %{best}")
            self.add_load("(%{node})", "node")
            self.add_code(f"jmp @loop{index}", f"@right{index}:")
            self.add_load("8(%{node})", "node")
            if self.has_backward_jumps and self.draw_flag(0.5):
                next_index = self.generator.randrange(self.loop_count)
        self.add_code(f"jmp @loop{next_index}")

    def add_loop_end(self, index):
        self.add_code(f"@end{index}:", f"add ${index}, %r15")
        if self.is_instrumented and self.draw_flag(0.2):
            self.add_code("sub $8, %rsp; add (%rsp), %r15; add $8, %rsp")
        registers = [*self.registers.values(), "r10", "r11"]
        for register in self.generator.sample(registers, self.generator.randint(1, 4)):
            self.add_code("imul $1000003, %r15, %r15", f"add %{register}, %r15")
        if self.draw_flag(0.6):
            mask, remainder = self.generator.choice([127, 511, 4095]), self.generator.randrange(100)
            self.add_code(f"mov %r14, %rdi; and ${mask}, %edi; cmp ${remainder}, %edi")
            self.add_code(f"jne @unchanged{index}")
            self.add_code("mov %r15, %{value}; shr $15, %{value}; and $31 * 32, %{value}")
            self.add_code(self.generator.choice(CHANGES), f"@unchanged{index}:")
        if index + 1 == self.loop_count or self.draw_flag(0.4):
            self.add_code("jmp @next")
        elif not self.has_backward_jumps and self.draw_flag(0.8):
            self.add_code("mov %r13, %{node}")
        if self.draw_flag(0.5):
            self.add_key_selection()

    def generate_function(self):
        self.lines += [f".type {self.name}, @function", f"{self.name}:"]
        self.add_code(*(f"push %{register}" for register in SAVED_REGISTERS))
        self.add_code("mov %rdi, %r13; mov %rsi, %r14; xor %r15d, %r15d")
        self.add_code(*(f"mov $1, %{register}" for register in FREE_REGISTERS))
        self.add_code("@search:", "mov %r13, %{node}; mov $0, %{best}; mov $0, %{extra}")
        self.add_key_selection()
        if self.draw_flag(0.5):
            self.add_code(f"test ${1 << self.generator.choice([0, 11, 12, 13])}, %r14")
            self.add_code(f"jnz @loop{self.generator.randrange(self.loop_count)}")
        for index in range(self.loop_count):
            self.add_loop(index)
            self.add_loop_end(index)
        self.add_code("@next:", *(f"mov $0, %r1{digit}" for digit in "01" if self.draw_flag(0.7)))
        self.add_code("dec %r14; jnz @search", "mov %r15, (%rsp)")
        self.add_code(*(f"pop %{register}" for register in reversed(SAVED_REGISTERS)), "ret")
        return "\n".join([*self.lines, f".size {self.name}, . - {self.name}"])


def generate_searches(seed, function_count):
    """Returns a file that defines the null-terminated array of functions `search_functions`."""
    generator = random.Random(seed)
    names = [f"search_{index}" for index in range(function_count)]
    return "\n".join(
        [
            *(".text", *(FunctionGenerator(generator, name).generate_function() for name in names)),
            *(".data", ".globl search_functions", "search_functions:"),
            f".quad {', '.join(names)}, 0",
            '.section .note.GNU-stack, "", @progbits\n',
        ]
    )
