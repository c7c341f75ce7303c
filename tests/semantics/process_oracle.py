"""An independent enumerator of the rules for processes, written from the manual alone.

It adds these statements to those of support.enumerator:

    ("fork", function)   ("kill", function)   ("wait", function)   ("exit_with_value", 0)
    ("open_pipe", 0)   ("open_lock_file", 0)               the first statements of main
    ("write", 0)   ("read", 0)   ("close_writer", 0)       one byte, on one inherited pipe
    ("lock_record", 0)   ("unlock_record", 0)              one record lock of fcntl

Variable 0 and mutex 0 are in a shared mapping, and the others are private.
"""

import random
from itertools import islice

from support.enumerator import Process, execute_schedule, generate_schedules
from support.random_programs import C_STATEMENTS, RandomCase, format_c_source, make_block

KILLED_STATUS = 2


class ProcessGroup(Process):
    """A process is named by its first thread."""

    def __init__(self, program):
        self.process_by_thread = {0: 0}
        self.exit_statuses = {}
        self.pipe_writers = {0}
        self.pipe_size = 0
        self.record_lock_owner = None
        self.waiters = {"read": set(), "lock_record": set()}
        self.has_failed_child = False
        super().__init__(program)

    def get_object_key(self, thread, index):
        return ("shared" if index == 0 else self.process_by_thread[thread], index)

    def is_enabled(self, thread, operation, target):
        match operation:
            case "lock":
                return self.get_object_key(thread, target) not in self.locked_mutexes
            case "join":
                return self.thread_by_function[target] not in self.next_operations
            case "wait":
                return self.thread_by_function[target] in self.exit_statuses
            case "resume":
                return thread not in self.waiters[target]
        return True

    def would_block(self, operation):
        if operation == "read":
            return self.pipe_size == 0 and bool(self.pipe_writers)
        return self.record_lock_owner not in (None, self.process_by_thread[self.current_thread])

    def _run_statements(self, statements, value):
        """A call that blocks takes another step each time it resumes."""
        for statement in statements:
            if statement[0] not in self.waiters:
                value = yield from super()._run_statements([statement], value)
                continue
            yield statement
            while self.would_block(statement[0]):
                self.waiters[statement[0]].add(self.current_thread)
                yield "resume", statement[0]
            value = self.apply_visible_operation(value, *statement)
        return value

    def close_writer(self, process):
        self.pipe_writers.discard(process)
        if not self.pipe_writers:
            self.waiters["read"].clear()

    def unlock_record(self, process):
        if self.record_lock_owner == process:
            self.record_lock_owner = None
            self.waiters["lock_record"].clear()

    def list_enabled_threads(self):
        pending = sorted(self.next_operations.items())
        return [thread for thread, operation in pending if self.is_enabled(thread, *operation)]

    def execute_step(self, thread):
        super().execute_step(thread)
        process = self.process_by_thread[thread]
        self.has_failed_child |= process != 0 and self.outcome is not None
        for other in list(self.next_operations):
            if self.process_by_thread[other] in self.exit_statuses:
                del self.next_operations[other]

    def end_process(self, process, status):
        self.exit_statuses.setdefault(process, status)
        self.close_writer(process)
        self.unlock_record(process)

    def kill_process(self, process):
        """Its lowest thread has only an exit left, and the others end at once."""
        threads = [t for t in self.next_operations if self.process_by_thread[t] == process]
        for thread in threads:
            del self.next_operations[thread]
            for waiters in self.waiters.values():
                waiters.discard(thread)
        if threads:
            generator = self._run_statements([("exit", KILLED_STATUS)], 0)
            self.generators[min(threads)] = generator
            self.next_operations[min(threads)] = next(generator)

    def fork_process(self, parent, function):
        child = self.thread_by_function[function] = len(self.generators)
        self.process_by_thread[child] = child
        self.generators.append(self._run_statements(self.program[function], 0))
        self.next_operations[child] = ("start", None)
        self.variables[child, 1] = self.variables[parent, 1]
        if (parent, 1) in self.locked_mutexes:
            self.locked_mutexes.add((child, 1))
        if parent in self.pipe_writers:
            self.pipe_writers.add(child)

    def apply_visible_operation(self, value, operation, target, operand=None, desired=None):
        process = self.process_by_thread[self.current_thread]
        match operation:
            case "fork":
                self.fork_process(process, target)
            case "create":
                self.process_by_thread[len(self.generators)] = process
                super().apply_visible_operation(value, operation, target)
            case "kill":
                self.kill_process(self.thread_by_function[target])
            case "wait":
                return self.exit_statuses[self.thread_by_function[target]]
            case "exit" | "exit_with_value":
                code = target if operation == "exit" else value
                if process == 0:
                    return super().apply_visible_operation(value, "exit", code)
                self.end_process(process, code)
            case "write":
                if process not in self.pipe_writers:
                    return 0
                self.pipe_size += 1
                self.waiters["read"].clear()
                return 1
            case "read":
                value = min(self.pipe_size, 1)
                self.pipe_size -= value
            case "close_writer":
                self.close_writer(process)
            case "lock_record":
                self.record_lock_owner = process
            case "unlock_record":
                self.unlock_record(process)
            case "join" | "open_pipe" | "open_lock_file":
                pass
            case _:
                key = self.get_object_key(self.current_thread, target)
                return super().apply_visible_operation(value, operation, key, operand, desired)
        return value


def _make_function(generator, has_threads):
    """A close would race with the write of another thread."""
    statements = make_block(generator, generator.randint(0, 2))
    for _ in range(generator.randint(0, 2)):
        operations = generator.choice(
            [
                ["write"],
                ["write"],
                ["read"],
                ["read"] if has_threads else ["close_writer", "read"],
                ["lock_record"],
                ["lock_record", "unlock_record"],
            ]
        )
        index = 0
        for operation in operations:
            index = generator.randint(index, len(statements))
            statements.insert(index, (operation, 0))
            index += 1
    return statements


def _make_program(generator):
    """Two or three processes, and at most one further thread."""
    starts = ["fork"] * generator.randint(1, 2) + ["create"] * generator.randint(0, 1)
    generator.shuffle(starts)
    functions = [_make_function(generator, "create" in starts)]
    for function, start in enumerate(starts, 1):
        parent = functions[0] if generator.random() < 0.6 else generator.choice(functions)
        operations = [start]
        if start == "fork" and generator.random() < 0.5:
            operations.append("kill")
        if generator.random() < 0.85:
            operations.append("wait" if start == "fork" else "join")
        index = generator.randint(0, len(parent) // 2)
        for operation in operations:
            parent.insert(index, (operation, function))
            index = generator.randint(index + 1, len(parent))
        functions.append(_make_function(generator, "create" in starts))
    for statements, start in zip(functions, ["fork", *starts], strict=True):
        if start == "fork":
            statements.append(("exit_with_value", 0))
    functions[0][:0] = [("open_pipe", 0), ("open_lock_file", 0)]
    return functions


def make_process_case(seed, min_schedule_count=6, max_schedule_count=90):
    """Omits programs whose root schedule has a failing child, since that death may be expected."""
    generator = random.Random(seed)
    while True:
        program = _make_program(generator)
        bound = generator.choice([1, 2, 2, 3])
        root = ProcessGroup(program)
        execute_schedule(root, {})
        schedules = generate_schedules(program, bound, process_class=ProcessGroup)
        schedules = sorted(islice(schedules, max_schedule_count + 1))
        if not root.has_failed_child and min_schedule_count <= len(schedules) <= max_schedule_count:
            return RandomCase(program, bound, None, schedules)


TEMPLATES = {
    operation: template.replace("&variables[{0}]", "get_variable({0})").replace(
        "&mutexes[{0}]", "get_mutex({0})"
    )
    for operation, template in C_STATEMENTS.items()
} | {
    "fork": "pid_t child_{0} = fork(); if (child_{0} == 0) {function_prefix}_{0}();",
    "exit_with_value": "_Exit(value);",
    "open_pipe": "if (pipe(pipe_ends) != 0) abort();",
    "open_lock_file": 'lock_file = open("lock", O_RDWR | O_CREAT, 0600);',
    "kill": "kill(child_{0}, SIGKILL);",
    "wait": "value = wait_for_exit_code(child_{0});",
    "write": 'value = write(pipe_ends[1], "x", 1) == 1;',
    "read": "{{ char byte; value = read(pipe_ends[0], &byte, 1); }}",
    "close_writer": "close(pipe_ends[1]);",
    "lock_record": "set_record_lock(F_WRLCK);",
    "unlock_record": "set_record_lock(F_UNLCK);",
}

DECLARATIONS = f"""
#include <fcntl.h>
#include "test_processes.h"
static struct {{ atomic_int variable; pthread_mutex_t mutex; }}* shared;
static int pipe_ends[2], lock_file;
static atomic_int* get_variable(int index) {{ return index ? &variables[1] : &shared->variable; }}
static pthread_mutex_t* get_mutex(int index) {{ return index ? &mutexes[1] : &shared->mutex; }}
static int wait_for_exit_code(pid_t child) {{
  const int status = wait_for_status(child);
  return WIFEXITED(status) ? WEXITSTATUS(status) : {KILLED_STATUS};
}}
static void set_record_lock(short type) {{
  if (fcntl(lock_file, F_SETLKW, &(struct flock){{.l_type = type}}) != 0) abort();
}}
__attribute__((constructor)) static void create_shared_objects(void) {{
  shared = map_shared_memory(sizeof *shared);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->mutex, &attributes);
}}
"""


def format_process_source(programs):
    return format_c_source(programs, TEMPLATES, DECLARATIONS)
