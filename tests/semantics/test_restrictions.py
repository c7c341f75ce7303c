"""Kills, forks, crashes and commands within a step: each is explored, or named in the verdict."""

import pytest

from support.compiler import COMPILERS, compile_text
from support.executors import explore_with_both_executors

SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include "test_processes.h"
struct State {
  pthread_mutex_t mutex;
  volatile long first, second;
  char name[32];
  volatile char bytes[100];
};
static struct State* state;
static const char* volatile text = "abcdefghijklmnopqrstuvw";
static volatile size_t text_size = 24;
static void store_pair(void) { state->first = 1; state->second = 1; }
DEFINITIONS
int main(int count, char** arguments) {
  if (count > 1) return 0;
  state = MAPPING;
  BODY
}
"""
ANONYMOUS_MAPPING = "map_shared_memory(4096)"
FILE_MAPPING = """({
  const int file = open("state", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(file, 4096) == 0);
  mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); })"""
ZERO_MAPPING = 'mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("/dev/zero", O_RDWR), 0)'
KILL_PAIR = "kill(start_child(store_pair), SIGKILL); wait(NULL);"
CHECK_PAIR = "assert(state->first == state->second);"


@pytest.fixture
def explore(client, tmp_path):
    """Returns a function that returns the bug kinds and the restrictions of a program."""

    def explore_program(body, definitions="", mapping=ANONYMOUS_MAPPING, compiler="gcc", **entry):
        source = SOURCE.replace("DEFINITIONS", definitions).replace("BODY", body)
        entry["command"] = [compile_text(source.replace("MAPPING", mapping), compiler=compiler)]
        program = explore_with_both_executors(client, tmp_path, entry).get_program()
        assert program["status"] == "complete"
        return [bug["kind"] for bug in program["bugs"]], program["restrictions"]

    return explore_program


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize(
    "mapping", [ANONYMOUS_MAPPING, FILE_MAPPING, ZERO_MAPPING], ids=["anonymous", "file", "zero"]
)
def test_kill_falls_between_two_stores(explore, mapping, compiler):
    assert explore(KILL_PAIR + CHECK_PAIR, "", mapping, compiler) == (["assertion"], [])


def test_kill_never_reorders_stores(explore):
    assert explore(KILL_PAIR + "assert(state->first >= state->second);") == ([], [])


def test_kill_of_an_ended_child_in_the_root_gives_store_steps(explore):
    body = "const pid_t child = start_child(store_pair); usleep(1000); kill(child, SIGKILL);"
    assert explore(body + "wait(NULL);" + CHECK_PAIR) == (["assertion"], [])


@pytest.mark.parametrize(
    "write",
    [
        "state->first = 1; strcpy(state->name, text);",
        'state->first = 1; snprintf(state->name, text_size, "%s%s", text, "");',
        "memcpy((void*)&state->first, text, text_size);",
    ],
    ids=["strcpy", "snprintf", "memcpy"],
)
def test_kill_falls_before_or_within_a_library_call(explore, write):
    body = """kill(start_child(write_name), SIGKILL); wait(NULL);
        assert(state->first == 0 || state->name[0] != 0);"""
    assert explore(body, "static void write_name(void) {" + write + "}") == (["assertion"], [])


@pytest.mark.parametrize(
    "repair, kinds", [("state->second = state->first;", []), ("", ["assertion"])]
)
def test_robust_mutex_needs_its_repair(explore, repair, kinds):
    definitions = """static void update_pair(void) {
      pthread_mutex_lock(&state->mutex); store_pair(); pthread_mutex_unlock(&state->mutex); }"""
    body = f"""pthread_mutexattr_t attributes;
        pthread_mutexattr_init(&attributes);
        pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
        pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
        pthread_mutex_init(&state->mutex, &attributes);
        kill(start_child(update_pair), SIGKILL);
        if (pthread_mutex_lock(&state->mutex) == EOWNERDEAD) {{ {repair} }}
        {CHECK_PAIR}"""
    assert explore(body, definitions) == (kinds, [])


def test_exit_falls_between_the_stores_of_another_thread(explore):
    definitions = "static void start_writer(void) { start_thread(store_pair); }"
    body = "join_child(start_child(start_writer));" + CHECK_PAIR
    assert explore(body, definitions, bound=3) == (["assertion"], [])


def test_store_step_keeps_its_race(explore):
    body = """const pid_t child = start_child(store_pair); (void)state->first;
        kill(child, SIGKILL); wait(NULL);"""
    assert explore(body) == (["data_race"], [])


@pytest.mark.parametrize("statement", ["state->first = 1", "++state->first"])
def test_endless_loop_of_stores_can_be_killed(explore, statement):
    definitions = f"static void store_forever(void) {{ for (;;) {statement}; }}"
    body = "const pid_t child = start_child(store_forever); usleep(1000); kill_child(child);"
    result = explore(body, definitions, max_step_accesses=100_000, bound=0)
    assert result == ([], ["kill"])


FILL_BYTES = """static void fill_bytes(void) {
  for (volatile int index = 0; index < COUNT; ++index) state->bytes[index] = 1; }"""
KILL_FILLER = "kill(start_child(fill_bytes), SIGKILL); wait(NULL);"
LATE_KILL = """static atomic_int has_started;
static void start_late(void) { has_started = 1; }
static void kill_if_late(void) { if (has_started) { KILL_PAIR } }""".replace("KILL_PAIR", KILL_PAIR)
FORK_CHILD = """static void do_nothing(void) {}
static void fork_child(void) { join_child(start_child(do_nothing)); }"""
RUN_COMMAND = 'static void run_command(void) { assert(system("true") == 0); }'
WRITE_PAGES = """static char data[COUNT * 4096];
static int channel[2];
static void write_pages(void) {
  const int file = creat("log", 0600);
  send_byte(channel[1]);
  write(file, data, sizeof data);
}"""
KILL_WRITER = """assert(pipe(channel) == 0);
    const pid_t child = start_child(write_pages);
    receive_byte(channel[0]);
    kill(child, SIGKILL);
    wait(NULL);"""


@pytest.mark.parametrize(
    "definitions, body, restrictions",
    [
        pytest.param(FILL_BYTES.replace("COUNT", "16"), KILL_FILLER, [], id="short_loop"),
        pytest.param(FILL_BYTES.replace("COUNT", "17"), KILL_FILLER, ["kill"], id="long_loop"),
        pytest.param(
            LATE_KILL, "RUN_THREADS(kill_if_late, start_late);", ["kill", "fork"], id="late_kill"
        ),
        pytest.param(WRITE_PAGES.replace("COUNT", "300"), KILL_WRITER, ["kill"], id="long_write"),
        pytest.param("", "join_child(start_child(store_pair));", [], id="no_kill"),
        pytest.param(FORK_CHILD, "RUN_THREADS(store_pair, fork_child);", ["fork"], id="fork"),
        pytest.param(
            RUN_COMMAND, "RUN_THREADS(store_pair, run_command);", ["command"], id="command"
        ),
        pytest.param(RUN_COMMAND, "RUN_THREADS(store_pair); run_command();", [], id="only_thread"),
    ],
)
def test_report_names_the_restrictions(explore, definitions, body, restrictions):
    assert explore(body, definitions, bound=1) == ([], restrictions)


def test_kill_ends_a_write_at_a_later_page(explore):
    body = KILL_WRITER + 'assert(lseek(open("log", O_RDONLY), 0, SEEK_END) != 15 * 4096);'
    assert explore(body, WRITE_PAGES.replace("COUNT", "16")) == (["assertion"], [])


def test_verdict_names_the_crash_restriction(client):
    source = SOURCE.replace("DEFINITIONS", "").replace("BODY", "store_pair();")
    program = compile_text(source.replace("MAPPING", FILE_MAPPING))
    options = ["--jobs=1", "--faults=crash", "--recovery-argument=recover"]
    verdict = client.run_command("run", *options, "--", program).stdout.splitlines()[0]
    assert "complete" in verdict
    assert "a crash does not fall between one step's stores to a mapping" in verdict


@pytest.mark.parametrize("call", ['system("true")', 'pclose(popen("true", "r"))'])
def test_wait_for_a_command_fails_if_sigchld_is_ignored(explore, call):
    assert explore(f"signal(SIGCHLD, SIG_IGN); assert({call} == -1 && errno == ECHILD);") == (
        [],
        [],
    )
