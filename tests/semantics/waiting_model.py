"""Searches the state space of a program with waiting loops, locks, a condition variable and timers.

Memory is sequentially consistent. A waiting loop is one instruction that is disabled until its
condition holds, so the model needs no rule for spins, yields or fairness. Time advances, to the
earliest deadline, only when no instruction is enabled. Durations are rounded down to a resolution,
so one that is shorter than the resolution may end at any point.

An instruction is a name and its arguments; `list_transitions` defines them.
"""

from typing import NamedTuple

from semantics.outcome_programs import Outcome

# The outcomes of an execution that cannot finish: with and without a thread in a waiting loop.
HANG, DEADLOCK = Outcome(None, ("hang",)), Outcome(None, ("deadlock",))
LOCATIONS = ("x", "y", "spin_lock", "mutex")


class Thread(NamedTuple):
    instruction_index: int = 0
    flag: bool = False
    results: tuple = ()
    remaining_time: int = 0


class State(NamedTuple):
    threads: tuple
    memory: tuple = (0,) * len(LOCATIONS)
    waiters: frozenset = frozenset()

    def read_location(self, location):
        return self.memory[LOCATIONS.index(location)]

    def write_location(self, location, value):
        return self._replace(memory=replace_element(self.memory, LOCATIONS.index(location), value))


def replace_element(elements, index, element):
    return (*elements[:index], element, *elements[index + 1 :])


def list_transitions(state, thread_index, instruction, resolution_ms):
    """Returns pairs of the next shared state and the changed fields of the thread."""
    thread = state.threads[thread_index]
    is_expired = thread.remaining_time == 0
    match instruction:
        case ("store", location, value):
            return [(state.write_location(location, value), {})]
        case ("test", location, value):
            return [(state, {"flag": state.read_location(location) == value})]
        case ("spin", location, value):
            return [(state, {})] * (state.read_location(location) == value)
        case ("timed_spin", location, value):
            is_equal = state.read_location(location) == value
            return [(state, {"flag": is_equal})] * (is_equal or is_expired)
        case ("lock" | "spin_lock", location):
            return [(state.write_location(location, 1), {})] * (state.read_location(location) == 0)
        case ("record",):
            return [(state, {"results": (*thread.results, int(thread.flag)), "flag": False})]
        case ("jump_if", flag, offset):
            target = thread.instruction_index + (offset if thread.flag == flag else 1)
            return [(state, {"instruction_index": target})]
        case ("set_timer", *durations_ms):
            return [(state, {"remaining_time": time // resolution_ms}) for time in durations_ms]
        case ("wait_for_timer",):
            return [(state, {})] * is_expired
        case ("begin_wait",):
            # A thread that does not join the waiters has a spurious wakeup.
            unlocked = state.write_location("mutex", 0)
            return [(unlocked._replace(waiters=state.waiters | {thread_index}), {}), (unlocked, {})]
        case ("end_wait", is_timed):
            if thread_index not in state.waiters:
                return [(state, {"flag": True})]
            timed_out = state._replace(waiters=state.waiters - {thread_index})
            return [(timed_out, {"flag": False})] * (is_timed and is_expired)
        case ("signal",) if state.waiters:
            return [(state._replace(waiters=state.waiters - {n}), {}) for n in state.waiters]
        case ("signal" | "broadcast",):
            return [(state._replace(waiters=frozenset()), {})]
    raise ValueError(f"unknown instruction {instruction}")


def advance_time(state):
    """Returns the state at the earliest deadline, or None if no timer is running."""
    elapsed = min((t.remaining_time for t in state.threads if t.remaining_time), default=0)
    threads = (t._replace(remaining_time=max(t.remaining_time - elapsed, 0)) for t in state.threads)
    return state._replace(threads=tuple(threads)) if elapsed else None


def search_outcomes(program, resolution_ms):
    """Returns the outcomes of `program`, which has a list of instructions per thread.

    An outcome is HANG, DEADLOCK or the recorded results of all threads.
    """
    pending_states = [State((Thread(),) * len(program))]
    visited_states = set(pending_states)
    outcomes = set()
    while pending_states:
        state = pending_states.pop()
        successors, instruction_names = set(), set()
        for index, (thread, instructions) in enumerate(zip(state.threads, program, strict=True)):
            if thread.instruction_index == len(instructions):
                continue
            instruction = instructions[thread.instruction_index]
            instruction_names.add(instruction[0])
            advanced_thread = thread._replace(instruction_index=thread.instruction_index + 1)
            for shared, fields in list_transitions(state, index, instruction, resolution_ms):
                threads = replace_element(state.threads, index, advanced_thread._replace(**fields))
                successors.add(shared._replace(threads=threads))
        if not instruction_names:
            outcomes.add(Outcome(sum((thread.results for thread in state.threads), ())))
        elif not successors and (later_state := advance_time(state)):
            successors.add(later_state)
        elif not successors:
            outcomes.add(HANG if instruction_names & {"spin", "spin_lock"} else DEADLOCK)
        pending_states += successors - visited_states
        visited_states |= successors
    return outcomes
