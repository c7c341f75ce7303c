"""Assembly functions without unwind information see the virtual CPU."""

import pytest

from support.compiler import compile_text

SOURCE = r"""#include <assert.h>
asm(".text\n"
    ".irp name, typed_function, called_label, indirect_label\n"
    "\\name: push %rbx; mov $1, %eax; jmp 1f\n"
    "\\name\\()_data: .byte 0x0f, 0xa2, 0xb8\n"
    "1: cpuid; pop %rbx; ret\n"
    ".endr\n"
    ".type typed_function, @function");
unsigned typed_function(void), called_label(void), indirect_label(void);
extern const volatile unsigned char called_label_data[];
int main(int argc, char** argv) {
  const unsigned haswell_signature = 0x306c3;
  unsigned (*volatile function)(void) = argv[1][0] == 't' ? typed_function : indirect_label;
  assert(function() == haswell_signature && called_label() == haswell_signature);
  assert(called_label_data[1] == 0xa2);
}"""
MAY_BE_DATA = pytest.mark.xfail(reason="a label without a type and a direct call may name data")


@pytest.mark.parametrize("symbol", ["typed", pytest.param("label", marks=MAY_BE_DATA)])
def test_cpuid_in_assembly_function(client, symbol):
    assert client.explore_program(compile_text(SOURCE), symbol).exit_code == 0
