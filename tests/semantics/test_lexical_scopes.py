"""The scopes of the variables for which Clang emits no lifetime markers."""

import pytest

from semantics.finding_lines import check_finding_lines
from support.compiler import COMPILERS, compile_text
from support.executors import explore_with_both_executors

DECLARATIONS = """#include <alloca.h>
#include <setjmp.h>
int* volatile pointer;
volatile int result, zero;
"""
C_SOURCE = """jmp_buf jump_buffer;
struct Pair { int values[2]; };
static void read_target(int** target) { result = **target; }
static void use_live_variables(void) {
  for (int index = 0; index < 2; ++index) {
    { __attribute__((cleanup(read_target))) int* guarded = &(int){1}; int values[zero + 1]; }
    for (int* cursor = (int[]){1, 2, 0}; *cursor; ++cursor) pointer = cursor;
    if ((pointer = &(int){1}) && zero) {} else { result = *pointer; }
    { pointer = index ? &(int){1} : &(int){2}; while (++*pointer < 4) {} }
    { pointer = ({ (struct Pair){{1, 2}}; }).values, result = *pointer; }
    { goto entry; int variable; entry: pointer = zero ? 0 : &variable; *pointer = 1; }
    switch (index) { int variable; case 0: case 1: pointer = &variable; default: *pointer = 1; }
    { int count = 0; again: if (count) *pointer = 1; int variable; pointer = &variable;
      if (++count < 2) goto again; }
  }
  { pointer = &(int){1}; if (setjmp(jump_buffer)) { *pointer = 1; return; } }
  longjmp(jump_buffer, 1);
}
int main(void) {
  { pointer = alloca(1); }
  *(char*)pointer = 1;
  use_live_variables();
  { pointer = &(int){1}; }
  *pointer = 2;  // finding
  { if (zero) goto end; int variable; pointer = &variable; end:; }
  *pointer = 3;  // finding
  switch (zero) { case 0:; int variable; pointer = &variable; case 1:; }
  *pointer = 4;  // finding
}"""
CPP_SOURCE = """struct Guard { ~Guard() { result = *pointer; } };
[[gnu::noinline]] void throw_if(int condition) { if (condition) throw 1; }
int main() {
  for (int index = 0; index < 3; ++index) try {
    Guard guard, guards[2];
    const Guard& temporary = Guard();
    goto entry;
    int variable;
  entry:
    pointer = &variable;
    try { throw_if(1); } catch (int) { *pointer = 1; throw_if(index); }
  } catch (int) {}
  switch (zero) { case 0: int variable; pointer = &variable; case 1:; }
  *pointer = 2;  // finding
}"""


@pytest.mark.parametrize("compiler", [name for name in COMPILERS if name.startswith("clang")])
@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("file_name", ["scopes.c", "scopes.cpp"])
def test_exactly_the_late_uses_are_reported(client, tmp_path, compiler, level, file_name):
    source = DECLARATIONS + (C_SOURCE if file_name.endswith(".c") else CPP_SOURCE)
    binary = compile_text(source, file_name, compiler=compiler, flags=[level])
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 0})
    check_finding_lines(run, source, "use_after_free")
