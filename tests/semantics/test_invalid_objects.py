"""The use of an invalid synchronization object or thread is a crash that names the cause."""

from support.compiler import compile_text
from support.executors import compare_executors

DECLARATIONS = """#include <semaphore.h>
#include <signal.h>
#include <unistd.h>
#include "test_threads.h"
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
pthread_spinlock_t spin_lock;
pthread_barrier_t barrier;
sem_t semaphore;
pthread_t thread;
static void do_nothing(void) {}
static void wait_at_barrier(void) { pthread_barrier_wait(&barrier); }
"""
START_THREAD = "thread = start_thread(do_nothing); "
INITIALIZE_BARRIER = "pthread_barrier_init(&barrier, NULL, 2); "
STATEMENTS_BY_MESSAGE = {
    "use of a mutex": [
        "pthread_mutex_destroy(&mutex); pthread_mutex_trylock(&mutex);",
        "pthread_mutex_lock(malloc(64));",
        "pthread_spin_init(&spin_lock, 0); pthread_spin_destroy(&spin_lock);"
        " pthread_spin_lock(&spin_lock);",
    ],
    "destruction of a mutex": [
        "pthread_mutex_lock(&mutex); pthread_mutex_destroy(&mutex);",
        "pthread_mutex_destroy(&mutex); pthread_mutex_destroy(&mutex);",
    ],
    "use of a read-write lock": [
        "pthread_rwlock_destroy(&lock); pthread_rwlock_rdlock(&lock);",
        "pthread_rwlock_wrlock(malloc(64));",
    ],
    "destruction of a read-write lock": [
        "pthread_rwlock_rdlock(&lock); pthread_rwlock_destroy(&lock);"
    ],
    "use of a condition variable": [
        "pthread_cond_destroy(&condition); pthread_cond_signal(&condition);",
        "pthread_mutex_lock(&mutex); pthread_cond_wait(malloc(64), &mutex);",
    ],
    "use of a semaphore": [
        "sem_post(malloc(64));",
        "sem_init(&semaphore, 0, 1); sem_destroy(&semaphore); sem_wait(&semaphore);",
    ],
    "use of a barrier": [
        "pthread_barrier_wait(&barrier);",
        INITIALIZE_BARRIER + "pthread_barrier_destroy(&barrier); wait_at_barrier();",
    ],
    "destruction of a barrier": [
        INITIALIZE_BARRIER
        + "start_thread(wait_at_barrier); usleep(1); pthread_barrier_destroy(&barrier);"
    ],
    "use of a once flag": ["pthread_once(malloc(4), do_nothing);"],
    "use of a pthread_t that is not a thread": [
        "pthread_join(thread, NULL);",
        "pthread_cancel((pthread_t)&mutex);",
    ],
    "use of a thread that has been joined": [
        START_THREAD + "join_thread(thread); pthread_kill(thread, 0);"
    ],
    "of a thread that is detached": [
        START_THREAD + "pthread_detach(thread); pthread_join(thread, NULL);",
        START_THREAD + "pthread_detach(thread); pthread_detach(thread);",
    ],
    None: [
        "pthread_mutex_destroy(&mutex); pthread_mutex_init(&mutex, NULL);"
        " pthread_mutex_lock(&mutex);",
        "pthread_cond_destroy(&condition); condition = (pthread_cond_t)PTHREAD_COND_INITIALIZER;"
        " pthread_cond_signal(&condition);",
    ],
}


def test_each_invalid_use_is_named(client, tmp_path):
    cases = [(text, message) for message, texts in STATEMENTS_BY_MESSAGE.items() for text in texts]
    branches = "".join(f"case {index}: {text} break;\n" for index, (text, _) in enumerate(cases))
    main = f"int main(int argc, char** argv) {{ switch (atoi(argv[1])) {{\n{branches}}} }}"
    binary = compile_text(DECLARATIONS + main)
    entries = [
        {"name": f"case_{index}", "command": [binary, index], "bound": 0}
        for index in range(len(cases))
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for entry, (text, expected_message) in zip(entries, cases, strict=True):
        # The finding that ends the root schedule comes first. A race may follow it.
        findings = comparison.check_program(entry["name"])[0]["findings"][:1]
        assert [finding["kind"] for finding in findings] == ["crash"] * bool(expected_message), text
        assert all(expected_message in finding["message"] for finding in findings), text
