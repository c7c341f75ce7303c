"""An independent enumerator of the core scheduling rules. It shares no code with the product.

A program is a list of functions, of which the first is main. A function is a list of statements
over one local variable, `value`. Atomic variables and `value` start at 0.

    ("create", function)   ("join", function)   ("lock", mutex)   ("unlock", mutex)
    ("load", variable)     ("store" | "fetch_add" | "exchange", variable, operand)
    ("compare_exchange", variable, expected, desired)
    ("if", constant, then_statements, else_statements)      compares `value` with `constant`
    ("exit", code)         ("assertion",)       ("crash",)        ("fence",)
"""

from collections import defaultdict


def make_counter_program(thread_count, operation_count):
    """Returns the model of tests/programs/fixtures/counter.c."""
    functions = range(1, thread_count + 1)
    main = [(operation, function) for operation in ("create", "join") for function in functions]
    return [main] + [[("fetch_add", 0, 1)] * operation_count] * thread_count


def enumerate_schedules(program, bound, max_switches=None):
    """Returns the sorted (prefix, preemption count, outcome) of each schedule in the limits."""
    return sorted(generate_schedules(program, bound, max_switches))


def generate_schedules(program, bound, max_switches=None, process_class=None, parent_prefixes=None):
    """With the set `parent_prefixes`, only those schedules have children."""
    pending = [({}, 0)]
    while pending:
        switches, preemption_count = pending.pop()
        outcome, alternatives = execute_schedule((process_class or Process)(program), switches)
        prefix = ",".join(f"{step}:{thread}" for step, thread in switches.items()) or "root"
        yield prefix, preemption_count, outcome
        is_parent = parent_prefixes is None or prefix in parent_prefixes
        if not is_parent or len(switches) == max_switches:
            continue
        last_step = max(switches, default=-1)
        for step, thread, is_preemption in alternatives:
            if step > last_step and preemption_count + is_preemption <= bound:
                pending.append((switches | {step: thread}, preemption_count + is_preemption))


def execute_schedule(process, switches):
    """Returns the outcome and each (step, thread, is_preemption) that is not a default choice."""
    alternatives = []
    step = previous = 0
    while process.outcome is None:
        enabled = process.list_enabled_threads()
        if not enabled:
            return "deadlock", alternatives
        is_preemption = previous in enabled
        default = previous if is_preemption else enabled[0]
        alternatives += [(step, thread, is_preemption) for thread in enabled if thread != default]
        previous = switches.get(step, default)
        process.execute_step(previous)
        step += 1
    return process.get_outcome(), alternatives


class Process:
    """Each thread is a generator that is suspended before its next visible operation."""

    INVISIBLE_OPERATIONS = ("fence",)

    def __init__(self, program):
        self.program = program
        self.outcome = None
        self.variables = defaultdict(int)
        self.locked_mutexes = set()
        self.thread_by_function = {}
        self.generators = [self._run_statements([*program[0], ("exit", 0)], 0)]
        self.next_operations = {}  # By thread; a thread that has ended has no entry.
        self.execute_step(0)  # Runs main up to its first visible operation. This is not a step.

    def get_outcome(self):
        return self.outcome

    def list_enabled_threads(self):
        return [
            thread
            for thread, (operation, target) in self.next_operations.items()
            if not (operation == "lock" and target in self.locked_mutexes)
            and not (
                operation == "join" and self.thread_by_function[target] in self.next_operations
            )
        ]

    def execute_step(self, thread):
        self.current_thread = thread
        try:
            self.next_operations[thread] = next(self.generators[thread])
        except StopIteration:
            del self.next_operations[thread]

    def _run_statements(self, statements, value):
        for operation, *operands in statements:
            if operation == "if":
                branch = operands[1] if value == operands[0] else operands[2]
                value = yield from self._run_statements(branch, value)
            elif operation in ("assertion", "crash"):
                self.outcome = operation
            elif operation in self.INVISIBLE_OPERATIONS:
                self.apply_invisible_operation(operation, *operands)
            else:
                yield operation, operands[0]
                value = self.apply_visible_operation(value, operation, *operands)
            if self.outcome is not None:
                yield operation, None  # The thread is never resumed.
        return value

    def apply_invisible_operation(self, operation, *operands):
        """A fence has no effect under sequential consistency."""

    def apply_visible_operation(self, value, operation, target, operand=None, desired=None):
        """Performs a visible operation and returns the thread's new `value`."""
        if operation in ("load", "fetch_add", "exchange", "compare_exchange"):
            value = self.variables[target]
        match operation:
            case "create":
                thread = self.thread_by_function[target] = len(self.generators)
                self.generators.append(self._run_statements(self.program[target], 0))
                self.next_operations[thread] = ("start", None)
            case "lock":
                self.locked_mutexes.add(target)
            case "unlock":
                self.locked_mutexes.remove(target)
            case "store" | "exchange":
                self.variables[target] = operand
            case "fetch_add":
                self.variables[target] += operand
            case "compare_exchange" if value == operand:
                self.variables[target] = desired
            case "exit":
                self.outcome = "pass" if target == 0 else "exit_code"
        return value
