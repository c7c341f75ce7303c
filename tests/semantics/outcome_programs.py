"""Compares the outcomes that Heddle reaches in many small programs with those of a model.

The programs share one binary, which reports each outcome as an exit code.
"""

import re
from dataclasses import dataclass, field
from typing import NamedTuple

from support.client import Run, write_suite

UNKNOWN_OUTCOME_EXIT_CODE = 255

HEADER = f"""
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int results[32];

static int find_outcome(const int* values, int value_count, const int* table, int row_count) {{
  for (int row = 0; row < row_count; ++row) {{
    if (memcmp(values, table + row * value_count, value_count * sizeof(int)) == 0) return row;
  }}
  for (int index = 0; index < value_count; ++index) fprintf(stderr, "%d ", values[index]);
  return {UNKNOWN_OUTCOME_EXIT_CODE};
}}
"""


class Outcome(NamedTuple):
    """`values` is None if they are unknown. `finding_kinds` is sorted and omits "exit_code"."""

    values: tuple | None
    finding_kinds: tuple = ()
    names_long_stall: bool = False


class OutcomeProgram(NamedTuple):
    """Main starts the other threads, runs the statements of `threads[0]` and joins the others.

    The exit code is the index in `value_table` of the values of the C `expressions`. For any other
    values, the program prints them and exits with UNKNOWN_OUTCOME_EXIT_CODE.
    """

    threads: list
    expressions: list
    value_table: list

    def format_threads(self, name):
        return "".join(
            f"static void* {name}_{index}(void* unused) {{\n"
            + "".join(f"  {statement}\n" for statement in [*statements, "return unused;"])
            + "}\n"
            for index, statements in enumerate(self.threads)
        )

    def format_functions(self, name):
        row_count = len(self.value_table)
        assert row_count <= UNKNOWN_OUTCOME_EXIT_CODE
        children = range(1, len(self.threads))
        table = ", ".join(str(value) for values in self.value_table for value in values)
        lines = [
            f"static int {name}(void) {{",
            f"static const int table[] = {{{table}}};",
            f"pthread_t threads[{len(self.threads)}];",
            *(f"pthread_create(&threads[{n}], NULL, {name}_{n}, NULL);" for n in children),
            f"{name}_0(NULL);",
            *(f"pthread_join(threads[{n}], NULL);" for n in children),
            f"const int values[] = {{{', '.join(self.expressions)}}};",
            f"return find_outcome(values, {len(self.expressions)}, table, {row_count});",
        ]
        return self.format_threads(name) + "\n  ".join(lines) + "\n}"

    def decode_record(self, record):
        messages = {finding["kind"]: finding["message"] for finding in record["findings"]}
        exit_message = messages.pop("exit_code", "0")
        row = int(re.search(r"\d+", exit_message)[0])
        has_values = messages.keys() <= {"data_race"} and row < len(self.value_table)
        values = self.value_table[row] if has_values else None
        names_long_stall = re.search("after a (stall|delay) of", exit_message) is not None
        return Outcome(values, tuple(sorted(messages)), names_long_stall)


def make_value_table(outcomes):
    return sorted({outcome.values for outcome in outcomes} - {None})


def format_batch_source(declarations, programs):
    """Returns C source whose first argument is the index of the OutcomeProgram to run."""
    names = [f"program_{index}" for index in range(len(programs))]
    functions = map(OutcomeProgram.format_functions, programs, names)
    table = f"static int (*const programs[])(void) = {{{', '.join(names)}}};"
    main = "int main(int argc, char** argv) { return programs[atoi(argv[1])](); }\n"
    return "\n".join([HEADER, declarations, *functions, table, main])


@dataclass
class OutcomeCheck:
    """The [[program]] table `entry` must reach all required outcomes, and only allowed ones."""

    entry: dict
    program: OutcomeProgram
    allowed_outcomes: set
    required_outcomes: set
    prefixes_by_outcome: dict = field(default_factory=dict)
    records_by_prefix: dict = field(default_factory=dict)
    run: Run | None = None  # The last one that has explored the program.

    def get_missing_outcomes(self):
        return self.required_outcomes - self.prefixes_by_outcome.keys()

    def format_errors(self):
        errors = [f"missing {outcome}\n" for outcome in self.get_missing_outcomes()] + [
            f"forbidden {outcome} at prefix {prefix}\n"
            for outcome, prefix in self.prefixes_by_outcome.items()
            if outcome not in self.allowed_outcomes
        ]
        context = f"\n{self.entry}\n{self.program.format_threads('thread')}"
        return context + "".join(errors) if errors else ""


def explore_completely(client, directory, entries, bound):
    """Explores the [[program]] tables `entries`, with `bound` as the default; returns the Run."""
    suite = write_suite(directory / "suite.toml", entries, bound=bound)
    run = client.explore_suite(suite, ["--jobs", 1])
    assert [entry for entry in run.report["programs"] if entry["status"] != "complete"] == []
    return run


def run_checks(client, directory, checks, bounds):
    """Explores each OutcomeCheck with the next of `bounds` while a required outcome is missing."""
    pending = {check.entry["name"]: check for check in checks}
    for bound in bounds:
        entries = [check.entry for check in pending.values()]
        run = explore_completely(client, directory, entries, bound)
        records = run.list_records()
        print(f"bound {bound}: {len(entries)} programs, {len(records)} schedules")
        for record in sorted(records, key=lambda record: len(record["prefix"])):
            check = pending[record["program"]]
            check.run = run
            outcome = check.program.decode_record(record)
            check.prefixes_by_outcome.setdefault(outcome, record["prefix"])
            check.records_by_prefix[record["prefix"]] = record
        pending = {name: check for name, check in pending.items() if check.get_missing_outcomes()}
        if not pending:
            break
    errors = "".join(check.format_errors() for check in checks)
    assert not errors, errors
