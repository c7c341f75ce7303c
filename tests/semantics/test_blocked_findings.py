"""A blocked schedule names the race or memory error that it has found before."""

import pytest

from support.compiler import compile_text
from support.executors import compare_executors


@pytest.mark.parametrize(
    "statement", ["inotify_init();", "for (;;) ++count;"], ids=["refusal", "limit"]
)
def test_blocked_cause_names_an_earlier_race(client, tmp_path, statement):
    binary = compile_text(f"""#include <sys/inotify.h>
        #include "test_threads.h"
        int value;
        atomic_int count;
        static void increment_value(void) {{ ++value; }}
        int main(void) {{ RUN_THREADS(increment_value, increment_value); {statement} }}""")
    (tmp_path / "suppressions.txt").write_text("race:increment_value\n")
    entry = {"command": [binary], "max_steps": 1000}
    entries = [
        entry | {"name": "racy"},
        entry | {"name": "suppressed", "suppressions": "suppressions.txt"},
    ]
    comparison = compare_executors(client, tmp_path, entries)
    for run in (comparison.run, comparison.reference_run):
        (racy,), (suppressed,) = (run.get_program(entry["name"])["blocked"] for entry in entries)
        note = "; before that, the schedule has a data_race at program.c:5"
        assert racy["cause"].startswith(suppressed["cause"] + note)


@pytest.mark.xfail(reason="a blocked record stores a cause instead of findings")
def test_race_before_a_refused_call_is_a_bug(client):
    binary = compile_text("""#include <sys/inotify.h>
        #include "test_threads.h"
        int value;
        static void increment_value(void) { ++value; }
        int main(void) { RUN_THREADS(increment_value, increment_value); inotify_init(); }""")
    assert client.explore_program(binary).exit_code == 1
