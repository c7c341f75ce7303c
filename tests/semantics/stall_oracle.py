"""Checks, from the records of a waiting program, which failures after a long stall are bugs.

The first control schedule of docs/contributors/scheduling-rules.md is an ordinary prefix, so a full
run has its record. The other controls repeat the schedule until a thread depends on time that they
hide, so they can pass only if the trace has a load for a result after that step.
"""

import json
import re

TIMED_CALL_PATTERN = re.compile("usleep|set_deadline")


def parse_prefix(prefix):
    return [(int(step), choice) for step, choice in re.findall(r"(\d+):(\w+)", prefix)]


def format_prefix(entries):
    return ",".join(f"{step}:{choice}" for step, choice in entries)


def list_first_controls(entries, stall, records_by_prefix):
    """Returns the records in which the wait of the entry `stall` may end at its first step.

    One step without an offer of the stall is a wakeup choice, or else separates two waits.
    """
    step, choice = stall
    earlier_steps = [other for other, name in entries if name == choice and other < step]

    def find_record(stall_step):
        if stall_step <= max(earlier_steps, default=-1):
            return None
        kept_entries = [entry for entry in entries if entry[0] < stall_step]
        return records_by_prefix.get(format_prefix([*kept_entries, (stall_step, choice)]))

    controls = []
    while find_record(step):
        while find_record(step - 1):
            step -= 1
        controls.append(find_record(step))
        step -= 2
    return controls


def has_failed_check(record):
    return record["outcome"] in ("exit_code", "timing_assumption")


def list_threads_with_code(program, pattern):
    return {
        thread for thread, body in enumerate(program.threads) if re.search(pattern, " ".join(body))
    }


def can_hidden_time_change_results(program, entries, steps):
    timed_threads = list_threads_with_code(program, TIMED_CALL_PATTERN)
    polling_threads = list_threads_with_code(program, "is_before_deadline")
    recording_threads = list_threads_with_code(program, "results")
    woken_threads, has_used_hidden_time = set(), False
    for step in steps:
        thread, operation = step["thread"], step["operation"]
        choices = " ".join(choice for index, choice in entries if index == step["index"])
        if thread in timed_threads:
            # Ineffective sleeps are stalls at their first possible steps.
            if "yields" in choices:
                return True
            may_time_out = operation in ("sleep", "condition_resume") and "stall" not in choices
            if "late" in choices or (
                woken_threads - {thread} and (may_time_out or thread in polling_threads)
            ):
                has_used_hidden_time = True
        if "stall" in choices:
            woken_threads.add(thread)
        if has_used_hidden_time and operation == "load" and thread in recording_threads:
            return True
    return False


def generate_wrong_stall_verdicts(check):
    """Yields a message for each wrong record of the explored OutcomeCheck `check`."""
    records, name = check.records_by_prefix, check.entry["name"]

    def list_control_failures(entries, choice_pattern):
        return [
            has_failed_check(control)
            for stall in entries
            if re.fullmatch(choice_pattern, stall[1])
            for control in list_first_controls(entries, stall, records)
        ]

    def has_excused_ancestor(entries):
        """A control that misses an entry takes an ancestor's verdict, which is checked too."""
        ancestors = (format_prefix(entries[:length]) for length in range(1, len(entries)))
        return any(records[ancestor]["outcome"] == "timing_assumption" for ancestor in ancestors)

    def read_steps(prefix):
        arguments = ("--format=json", "--prefix", prefix, "--program", name, check.run.run_id)
        result = check.run.client.run_command("replay", *arguments, exit_codes=(0, 1))
        return json.loads(result.stdout)["steps"]

    has_several_timed_threads = len(list_threads_with_code(check.program, TIMED_CALL_PATTERN)) > 1
    for prefix, record in records.items():
        if not has_failed_check(record):
            continue
        entries, message = parse_prefix(prefix), record["findings"][0]["message"]
        if record["outcome"] == "timing_assumption":
            is_right = (
                any(list_control_failures(entries, r"stall\d+"))
                or (has_several_timed_threads and has_excused_ancestor(entries))
                or can_hidden_time_change_results(check.program, entries, read_steps(prefix))
            )
        elif match := re.search(r"after a stall of .* in the wait of thread (\d+)", message):
            is_right = not all(list_control_failures(entries, f"stall{match[1]}"))
        else:
            continue
        if not is_right:
            yield f"{name} at {prefix}: {message}"
