"""`heddle replay` of a schedule with more steps than a trace holds."""

from support.client import run_heddle
from support.compiler import compile_text


def test_text_counts_the_steps_that_are_not_traced():
    binary = compile_text("""
        #include <stdatomic.h>
        static atomic_int count;
        int main(void) { while (++count != 1572964) {} }""")
    text = run_heddle("replay", "--prefix", "root", "--", binary, exit_codes=(0,)).stdout
    # The exit is a step too.
    assert "... 101 later steps, which are not traced\n" in text
    assert "(steps: 1572965, preemptions: 0)" in text
