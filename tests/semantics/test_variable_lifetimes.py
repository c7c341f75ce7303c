"""Uses of a local variable after the end of its scope, by the kind of the variable's frame."""

import pytest

from semantics.finding_lines import check_finding_lines
from support.compiler import COMPILERS, compile_text
from support.executors import explore_with_both_executors

DECLARATIONS = """#include <setjmp.h>
#include <ucontext.h>
#include "test_threads.h"
#define PUBLISH_VARIABLE() { int variable = 1; pointer = &variable; }
int* volatile pointer;
volatile int result;
jmp_buf jump_buffer;
void read_variable(void) { result = *pointer; }
void use_after_scope(void) {
  PUBLISH_VARIABLE();
  RUN_THREADS(read_variable);
}
void* read_argument(void* argument) { result = *(int*)argument; return NULL; }
__attribute__((noinline)) void read_in_thread(int* argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, read_argument, argument);
  join_thread(thread);
}
struct Task { int* input; };
__attribute__((always_inline)) static inline void prepare_task(struct Task* task) {
  int input = 1;
  task->input = &input;
}
__attribute__((noinline)) void call_at_depth(int depth, ThreadFunction function) {
  depth == 0 ? function() : call_at_depth(depth - 1, function);
  result = depth;
}
void call_as_coroutine(ThreadFunction function) {
  ucontext_t caller, coroutine;
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = malloc(1 << 16), .ss_size = 1 << 16};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, function, 0);
  swapcontext(&caller, &coroutine);
}
"""
REENTER_SCOPE = """{
    int variable = 1;
    pointer = &variable;
    if (setjmp(jump_buffer) != 0) { RUN_THREADS(read_variable); return 0; }
  }
  longjmp(jump_buffer, 1);"""
PASS_STALE_POINTER = "int* stale; { int variable = 1; stale = &variable; } read_in_thread(stale);"
ENTER_LOOP_INSIDE_SCOPE = """int count = 0;
  goto middle;
  for (;;) {
    int variable;
    variable = 1;
    read_in_thread(&variable);
  middle:
    if (++count > result + 1) break;
  }"""
OWN_VARIABLES_SOURCE = """#include <setjmp.h>
#include "test_threads.h"
int* volatile pointer;
volatile int result;
jmp_buf jump_buffer;
static int* slot;
[[gnu::noinline]] void publish_variable(int* variable) { pointer = variable; }
[[gnu::noinline]] static void fill_slot() { result = *slot = 1; }
[[gnu::noinline]] void overwrite_stack() {
  int values[256];
  publish_variable(values);
  for (int index = 0; index < 256; ++index) pointer[index] = 0;
}
[[gnu::noinline]] void leave_frame(void (*leave)()) {
  { int values[2]; publish_variable(values); }
  leave();
}
static void use_live_variables() {
  for (int index = 0; index < 2; ++index) { int variable; slot = &variable; fill_slot(); }
  leave_frame([] {});
  overwrite_stack();
  if (setjmp(jump_buffer) == 0) leave_frame([] { longjmp(jump_buffer, 1); });
  overwrite_stack();
  try {
    try { throw 1; } catch (int) { leave_frame([] { throw; }); }
  } catch (int) { overwrite_stack(); }
}
static void use_ended_variables() {
  { int variable = 1; publish_variable(&variable); }
  *pointer = 2;  // finding
  sched_yield();
  result = *pointer;  // finding
  __atomic_fetch_add(pointer, 1, __ATOMIC_SEQ_CST);  // finding
  for (result = 0; result < 2; result = result + 1) {
    if (result == 1) *pointer = 3;  // finding
    { int variable; publish_variable(&variable); *pointer = 4; }
  }
}
int main() {
  RUN_THREADS(use_live_variables);
  RUN_THREADS(use_ended_variables);
}
"""
USE_AFTER_SCOPE = ["use_after_free"]


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize(
    ("statements", "expected_kinds"),
    [
        pytest.param(
            "setjmp(jump_buffer); PUBLISH_VARIABLE(); RUN_THREADS(read_variable);",
            USE_AFTER_SCOPE,
            id="setjmp",
        ),
        pytest.param(REENTER_SCOPE, [], id="longjmp_into_scope"),
        pytest.param(PASS_STALE_POINTER, USE_AFTER_SCOPE, id="passed_pointer"),
        pytest.param(
            f"while (++result < 3) {{ {PASS_STALE_POINTER} result = 3; }}",
            USE_AFTER_SCOPE,
            id="passed_pointer_in_loop",
        ),
        pytest.param(
            "struct Task task; prepare_task(&task); read_in_thread(task.input);",
            USE_AFTER_SCOPE,
            id="passed_pointer_of_inlined_function",
        ),
        pytest.param(ENTER_LOOP_INSIDE_SCOPE, [], id="goto_into_scope"),
        pytest.param("call_at_depth(1000, use_after_scope);", USE_AFTER_SCOPE, id="deep_stack"),
        pytest.param(
            "call_as_coroutine(use_after_scope);",
            USE_AFTER_SCOPE,
            id="coroutine",
            marks=pytest.mark.xfail(strict=True, reason="only a thread's own stack has an owner"),
        ),
        pytest.param("PUBLISH_VARIABLE(); read_variable();", USE_AFTER_SCOPE, id="same_thread"),
    ],
)
def test_use_of_a_variable(client, tmp_path, compiler, level, statements, expected_kinds):
    source = f"{DECLARATIONS}int main(void) {{ {statements} }}"
    binary = compile_text(source, compiler=compiler, flags=[level])
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 1})
    assert [bug["kind"] for bug in run.get_program()["bugs"]] == expected_kinds


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("level", ["-O0", "-O3"])
def test_exactly_the_late_uses_of_the_owner_are_reported(client, tmp_path, compiler, level):
    binary = compile_text(OWN_VARIABLES_SOURCE, "owner.cpp", compiler=compiler, flags=[level])
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 0})
    check_finding_lines(run, OWN_VARIABLES_SOURCE, "use_after_free")


def test_use_after_return_by_the_owner(client):
    source = f"""{DECLARATIONS}
        __attribute__((noinline)) void publish_variable(void) PUBLISH_VARIABLE()
        int main(void) {{ publish_variable(); read_variable(); }}"""
    bugs = client.explore_program(compile_text(source)).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == USE_AFTER_SCOPE


RETURNED_FRAME_SOURCE = f"""{DECLARATIONS}#include <string.h>
ucontext_t caller, coroutine;
__attribute__((noinline)) void publish_array(void) {{ int values[256]; pointer = values; }}
void use_returned_frame(void) {{
  publish_array();
  *pointer = 1;  // finding
  *pointer = 2;  // finding
  result = *pointer;  // finding
  memset(pointer, 0, result != 0);  // finding
  __atomic_fetch_add(pointer, 1, __ATOMIC_SEQ_CST);  // finding
}}
void read_in_both_threads(void) {{ read_variable(); RUN_THREADS(read_variable); }}
void read_at_depth(void) {{ call_at_depth(DEPTH, read_in_both_threads); }}
__attribute__((noinline)) void read_from_coroutine(stack_t stack) {{
  int variable = 1;
  pointer = &variable;
  getcontext(&coroutine);
  coroutine.uc_stack = stack;
  coroutine.uc_link = &caller;
  makecontext(&coroutine, read_at_depth, 0);
  swapcontext(&caller, &coroutine);
}}
void use_frame_below_coroutine(void) {{
  char stack[1 << 17];
  read_from_coroutine((stack_t){{.ss_sp = stack, .ss_size = sizeof stack}});
}}
void write_returned_frame(void) {{ *pointer = 3; }}  // finding
void write_ended_variable(void) {{ *pointer = 4; }}  // finding
void share_ended_variables(void) {{
  publish_array();
  RUN_THREADS(write_returned_frame);
  PUBLISH_VARIABLE();
  RUN_THREADS(write_ended_variable);
}}
ThreadFunction deep_function;
void call_deep_function(void) {{ call_at_depth(DEPTH, deep_function); }}
void run_at_depth(ThreadFunction function) {{
  deep_function = function;
  RUN_THREADS(call_deep_function);
}}
int main(void) {{
  run_at_depth(use_frame_below_coroutine);
  run_at_depth(use_returned_frame);
  run_at_depth(share_ended_variables);
}}"""


@pytest.mark.parametrize("depth", [0, 1100])
def test_exactly_the_uses_of_returned_frames_are_reported(client, tmp_path, depth):
    binary = compile_text(RETURNED_FRAME_SOURCE, flags=["-O2", f"-DDEPTH={depth}"])
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 0})
    check_finding_lines(run, RETURNED_FRAME_SOURCE, "use_after_free")


ON_SUPPLIED_STACK = """pthread_t thread;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, valloc(1 << 20), 1 << 20);
  pthread_create(&thread, &attributes, call_thread_function, use_after_scope);
  join_thread(thread);"""


@pytest.mark.xfail(reason="the address is not known to be outside the live variables")
@pytest.mark.parametrize(
    "statements",
    [
        "publish_variable(); call_at_depth(8, read_variable);",
        "PUBLISH_VARIABLE(); call_at_depth(1100, read_in_other_thread);",
        ON_SUPPLIED_STACK,
    ],
    ids=["under_later_frame", "beyond_frame_limit", "supplied_stack"],
)
def test_use_of_a_variable_without_a_known_frame(client, statements):
    source = f"""{DECLARATIONS}
        __attribute__((noinline)) void publish_variable(void) PUBLISH_VARIABLE()
        void read_in_other_thread(void) {{ RUN_THREADS(read_variable); }}
        int main(void) {{ {statements} }}"""
    bugs = client.explore_program(compile_text(source)).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == USE_AFTER_SCOPE


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param("start_with_variable();", id="returned_frame"),
        pytest.param("{ int values[result + 1]; start_reader(values); }", id="variable_length"),
        pytest.param("{ start_reader(&(int){1}); }", id="literal"),
        pytest.param(
            "{ if (result) goto end; int variable; start_reader(&variable); end:; }",
            id="bypassed_declaration",
        ),
    ],
)
def test_variable_that_ends_before_the_join(client, statements):
    source = f"""{DECLARATIONS}
        pthread_t reader;
        void start_reader(int* input) {{ pthread_create(&reader, NULL, read_argument, input); }}
        void start_with_variable(void) {{ int variable = 1; start_reader(&variable); }}
        int main(void) {{ {statements} pthread_join(reader, NULL); }}"""
    binary = compile_text(source, compiler="clang", flags=["-O0"])
    bugs = client.explore_program(binary).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == USE_AFTER_SCOPE
