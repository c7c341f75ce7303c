"""Checks, from the records of a waiting program, which failures after a long stall are bugs.

The first control schedule of docs/users/time.md is an ordinary prefix, so a complete run has its
record. The other controls can pass only if time reaches a second thread, or a reading is late.
"""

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


def list_wrong_stall_verdicts(check):
    """Returns a message for each wrong record of the explored OutcomeCheck `check`."""
    records = check.records_by_prefix
    threads = check.program.threads
    timed_thread_count = sum(bool(TIMED_CALL_PATTERN.search(" ".join(body))) for body in threads)

    def list_control_failures(entries, choice_pattern):
        return [
            has_failed_check(control)
            for stall in entries
            if re.fullmatch(choice_pattern, stall[1])
            for control in list_first_controls(entries, stall, records)
        ]

    errors = []
    for prefix, record in records.items():
        if not has_failed_check(record):
            continue
        entries, message = parse_prefix(prefix), record["findings"][0]["message"]
        if record["outcome"] == "timing_assumption":
            is_right = (
                timed_thread_count > 1
                or re.search("late|yields", prefix)
                or any(list_control_failures(entries, r"stall\d+"))
            )
        elif match := re.search(r"after a stall of .* in the wait of thread (\d+)", message):
            is_right = not all(list_control_failures(entries, f"stall{match[1]}"))
        else:
            continue
        if not is_right:
            errors.append(f"{check.entry['name']} at {prefix}: {message}")
    return errors
