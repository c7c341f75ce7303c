"""Races through the stdio, pthread and dl functions, and concurrent calls that are valid."""

from support.compiler import compile_text
from support.executors import compare_executors

DECLARATIONS = """#include <dirent.h>
#include <dlfcn.h>
#include <err.h>
#include <execinfo.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/eventfd.h>
#include <ucontext.h>
#include "test_threads.h"
FILE* stream;
fpos_t position;
pthread_t main_thread;
pthread_attr_t attributes;
pthread_mutexattr_t mutex_attributes;
pthread_mutex_t mutex;
sem_t semaphore;
sigset_t signals;
struct timespec deadline;
Dl_info symbol;
DIR* directory;
jmp_buf jump_buffer;
ucontext_t context;
eventfd_t event_count;
void* frames[4];
char text[8];
int number, case_index;
"""
MAIN = """int main(int argc, char** argv) {
  case_index = atoi(argv[1]);
  stream = tmpfile();
  directory = opendir("/tmp");
  main_thread = pthread_self();
  pthread_attr_init(&attributes);
  RUN_THREADS(run_side_0, run_side_1);
}"""
GET_POLICY = "pthread_getschedparam(main_thread, {}, &(struct sched_param){{0}})"
CLOSE = "fclose(stream)"
RACING_CALLS = [
    ("fseek(stream, 0, SEEK_SET)", CLOSE),
    ("ftell(stream)", CLOSE),
    ("number = ferror(stream)", CLOSE),
    ("ungetc(1, stream)", CLOSE),
    ("setbuf(stream, NULL)", CLOSE),
    ("fgetpos(stream, &position)",) * 2,
    ("fwrite_unlocked(text, 1, 4, stream)", "fflush_unlocked(stream)"),
    ("dladdr(&number, &symbol)",) * 2,
    ("pthread_attr_setstacksize(&attributes, 1 << 20)",) * 2,
    ("pthread_mutexattr_init(&mutex_attributes)", "pthread_mutex_init(&mutex, &mutex_attributes)"),
    (GET_POLICY.format("&number"),) * 2,
    ("pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &number)",) * 2,
    ("sem_timedwait(&semaphore, &deadline)", "deadline.tv_nsec = 1"),
    ("nanosleep(&deadline, NULL)", "deadline.tv_nsec = 1"),
    ("eventfd_read(eventfd(1, 0), &event_count)", "number = event_count"),
    ("readdir(directory)",) * 2,
    ("dlsym(RTLD_DEFAULT, text)", "text[0] = 0"),
    ("backtrace(frames, 4)", "frames[0] = NULL"),
    ("setjmp(jump_buffer)",) * 2,
    ("getcontext(&context)", "number = context.uc_mcontext.gregs[REG_RIP]"),
]
VALID_CALLS = [
    ("fseek(stream, 0, SEEK_SET)", "fputc(1, stream); ftell(stream)"),
    ("flockfile(stream); fflush_unlocked(stream); funlockfile(stream); fputc(1, stream)",) * 2,
    (GET_POLICY.format("&(int){0}"),) * 2,
    ("pthread_attr_getstacksize(&attributes, &(size_t){0})",) * 2,
    ("pthread_sigmask(SIG_BLOCK, &signals, NULL)",) * 2,
    ('warnx("%d", number)',) * 2,
    ('assert(dlsym(RTLD_NEXT, "malloc") == malloc)',) * 2,
    ("for (int n = 0; n < 2; ++n) { jmp_buf own; if (!setjmp(own)) longjmp(own, 1); }",) * 2,
]


def test_verdict_of_each_pair_of_calls(client, tmp_path):
    pairs = RACING_CALLS + VALID_CALLS
    source = DECLARATIONS
    for side in (0, 1):
        branches = "".join(f"case {n}: {pair[side]}; break;\n" for n, pair in enumerate(pairs))
        source += f"void run_side_{side}(void) {{ switch (case_index) {{\n{branches}}} }}\n"
    binary = compile_text(source + MAIN, flags=["-O0"])
    entries = [
        {"name": f"case_{index}", "command": [binary, index], "bound": 0}
        for index in range(len(pairs))
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for entry, pair in zip(entries, pairs, strict=True):
        outcomes = {record["outcome"] for record in comparison.check_program(entry["name"])}
        assert "data_race" in outcomes if pair in RACING_CALLS else outcomes == {"pass"}, pair


def test_race_on_a_jump_buffer_on_the_stack_of_the_caller(client):
    binary = compile_text("""#include <setjmp.h>
        #include "test_threads.h"
        volatile char* pointer;
        static void read_buffer(void) { (void)*pointer; }
        int main(void) {
          jmp_buf buffer;
          pointer = (char*)buffer;
          const pthread_t thread = start_thread(read_buffer);
          setjmp(buffer);
          join_thread(thread);
        }""")
    bugs = client.explore_program(binary).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == ["data_race"]
