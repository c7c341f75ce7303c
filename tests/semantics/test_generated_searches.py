"""Reusing the results of search loops with random control flow changes no record."""

import pytest

from semantics.long_comparison import list_search_programs
from support.compiler import compile_program, write_source
from support.executors import explore_with_both_executors

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

# The loop .Lsearch exits directly into the walk 1 while r14 is at least 6,000, and then into the
# walk 2. Each walk gets hot first in its phase, and so starts a fragment with its own usual exit of
# .Lsearch. The last iterations search for keys of both phases.
TWO_EXITS = """
    .macro walk_list number
    .Lwalk\\number:
      xor %r8d, %r8d; xor %r9d, %r9d; xor %edx, %edx
      mov (%rcx), %rcx; cmpq $1000, 16(%rcx); jb .Lwalk\\number
      mov %r15, (%rsp); imul $1000003, %r15, %r15; lea \\number(%r15, %rax), %r15
      lea 15 * 32(%r13), %rcx; mov %rcx, %rax; xor %ebx, %ebx
      mov $1, %edx; test $3, %r14; cmovz %rdx, %rbx
      mov $99, %edx; cmp $6000, %r14; cmovb %rdx, %rbx
      xor %edx, %edx; test $0xfc01, %r14; cmovz %rdx, %rbx
    .endm
    .type search_twice, @function
    search_twice:
      push %rbx; push %r13; push %r14; push %r15; push %rax
      mov %rdi, %r13; mov %rsi, %r14; xor %r15d, %r15d; xor %eax, %eax; lea 15 * 32(%r13), %rcx
      jmp .Lwalk1
      walk_list 2
      lea 31 * 32(%r13), %rdx; test $1, %r14; cmovnz %rdx, %rcx
      dec %r14; jz .Lreturn; test %r14, %r14; jnz .Lsearch
      walk_list 1
      dec %r14; jz .Lreturn; jmp .Lsearch
    .Lsearch:
      cmp %rbx, 16(%rax); je .Lwalk1
      cmpq $1000, 16(%rax); jae .Lwalk2
      mov (%rax), %rax; jmp .Lsearch
    .Lreturn:
      mov %r15, %rax; pop %r15; pop %r15; pop %r14; pop %r13; pop %rbx; ret
    .size search_twice, . - search_twice
    .data
    .globl search_functions
    search_functions: .quad search_twice, 0
    .section .note.GNU-stack, "", @progbits
"""


def test_generated_searches_change_no_record(client, tmp_path):
    (entry,) = list_search_programs(batch_index=0)
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["statistics"]["fallback_reasons"] == []


def test_results_for_different_exits_into_other_searches_stay_apart(client, tmp_path):
    binary = compile_program("fixtures/generated_searches.c", write_source(TWO_EXITS, "exits.s"))
    entry = {"command": [binary, 0], "bound": 0, "allow_uninstrumented": ["search_*"]}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert program["statistics"]["fallback_reasons"] == []
