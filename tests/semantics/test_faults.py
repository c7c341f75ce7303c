"""Each kind of fault gives exactly its outcomes, under both executors."""

import pytest

from support.client import write_suite
from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors

pytestmark = pytest.mark.usefixtures("unconditional_memoization")

CALL_FAULTS = ["write", "sync", "read", "connection", "reordering", "loss"]


def make_entry(scenario, faults, recovery=None, bound=1, **settings):
    binary = compile_program("fixtures/fault_scenarios.c", flags=("-O1", "-w", "-luring"))
    entry = {"command": [binary, scenario], "faults": faults, "bound": bound, **settings}
    return entry | ({"recovery_arguments": [recovery]} if recovery else {})


def list_observations(records):
    messages = (finding["message"] for record in records for finding in record["findings"])
    return {message.removeprefix("assertion failed: ") for message in messages}


def observe_entry(client, directory, entry):
    return list_observations(explore_with_both_executors(client, directory, entry).list_records())


@pytest.mark.parametrize(
    ("scenario", "faults", "expected"),
    [
        ("write_stream", [], {"0 4"}),
        ("write_stream", ["write"], {"0 4", "EIO 0", "ENOSPC 0"}),
        ("write_direct", ["write"], {"1536", "512", "EIO", "ENOSPC"}),
        ("allocate_space", ["write"], {"0", "EIO", "ENOSPC"}),
        ("write_synchronously", ["sync"], {"2 2 2", "EIO 0 2"}),
        ("read_to_end", ["read"], {"2 0", "EIO 0"}),
        (
            "write_with_linked_request",
            ["write"],
            {"2 ran", "1 canceled", "EIO canceled", "ENOSPC canceled"},
        ),
        ("write_registered_file", ["write"], {"1", "EIO", "ENOSPC"}),
        ("write_in_loop_beside_thread", ["sync"], set(map(str, range(200)))),
        ("use_exempt_files", CALL_FAULTS, {"4 4 4 4 4"}),
        ("report_asynchronous_results", CALL_FAULTS, {"512 0", "EIO 0", "ENOSPC 0", "512 EIO"}),
        (
            "send_over_connection",
            CALL_FAULTS,
            {"0 2 2", "ECONNREFUSED", "0 ECONNRESET ECONNRESET", "0 2 ECONNRESET"},
        ),
        ("send_datagrams", ["loss"], {"abc", "bc", "ac", "ab"}),
        ("send_datagrams", ["reordering"], {"abc", "aabc", "abbc", "abcc", "bca", "acb"}),
    ],
)
def test_outcomes_of_one_fault(client, tmp_path, scenario, faults, expected):
    assert observe_entry(client, tmp_path, make_entry(scenario, faults)) == expected


def test_suppression_exempts_the_calls_below_a_function(client, tmp_path):
    (tmp_path / "rules").write_text("fault:prepare_file\n")
    entry = make_entry("write_twice", ["write"], suppressions="rules")
    assert observe_entry(client, tmp_path, entry) == {"1 1", "1 EIO", "1 ENOSPC"}


EMPTY_STATES = {":-1:--", ":0:--"}


@pytest.mark.parametrize(
    ("scenario", "fault", "expected"),
    [
        ("store_to_mapping", "crash", {":8192:00", ":8192:a0", ":8192:ab", "synced:8192:ab"}),
        (
            "store_to_mapping",
            "power_loss",
            {":8192:00", ":8192:a0", ":8192:0b", ":8192:ab", "synced:8192:0b", "synced:8192:ab"},
        ),
        ("write_with_sync_flag", "power_loss", {":1:a-", "synced:4097:0b", "synced:4097:ab"}),
        ("write_asynchronously", "power_loss", {":512:a-", "synced:512:a-"}),
        ("write_through_ring", "power_loss", {":1:a-", "10:1:a-"}),
    ],
)
def test_states_after_a_crash(client, tmp_path, scenario, fault, expected):
    entry = make_entry(scenario, [fault], "report_file")
    assert observe_entry(client, tmp_path, entry) == EMPTY_STATES | expected


@pytest.mark.parametrize(("fault", "shared_memory"), [("crash", "0"), ("power_loss", "ENOENT")])
def test_recovery_has_links_and_modes_and_a_later_time(client, tmp_path, fault, shared_memory):
    entry = make_entry("create_entries", [fault], "check_entries")
    assert observe_entry(client, tmp_path, entry) == {f"710 2 1 {shared_memory}"}


def test_recovery_can_crash_too(client, tmp_path):
    entry = make_entry("print_start", ["crash"], "recover_repeatedly", bound=3)
    (bug,) = explore_with_both_executors(client, tmp_path, entry).get_program()["bugs"]
    assert (bug["prefix"], bug["message"]) == (
        "3:crash0,8:crash0,13:crash0",
        "assertion failed: srr",
    )


def test_states_beyond_the_indexes_take_a_second_entry(client, tmp_path):
    entry = make_entry("write_many_pages", ["power_loss"], "report_file", bound=2)
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", [entry]))
    sizes = {int(text.split(":")[1]) for text in list_observations(run.list_records())}
    assert sizes == {-1, *range(0, 301 * 4096, 4096)}


@pytest.mark.parametrize(
    ("scenario", "recovery"), [("race", "print_start"), ("print_start", "race")]
)
def test_schedule_has_the_findings_of_both_starts(client, tmp_path, scenario, recovery):
    run = explore_with_both_executors(client, tmp_path, make_entry(scenario, ["crash"], recovery))
    outcomes = {outcome for prefix, _, outcome in run.list_schedules() if "crash" in prefix}
    assert outcomes == {"data_race"}


def test_watchdog_of_a_recovery_is_a_timing_assumption(client, tmp_path):
    entry = make_entry("print_start", ["crash"], "watch_thread", bound=2)
    run = explore_with_both_executors(client, tmp_path, entry)
    assert (run.exit_code, len(run.get_program()["timing_assumptions"])) == (0, 1)


def test_max_switch_step_counts_the_steps_of_both_starts(client, tmp_path):
    entry = make_entry("print_start", ["crash"], "add_steps", bound=2, max_switch_step=9)
    prefixes = [
        row.prefix for row in explore_with_both_executors(client, tmp_path, entry).list_schedules()
    ]
    assert (
        max(int(prefix.split(",")[-1].split(":")[0]) for prefix in prefixes if prefix != "root")
        == 8
    )


def test_equal_states_share_one_recovery_run(client, monkeypatch):
    """The first recovery runs that are not cached are replayed, and so the report counts them."""
    monkeypatch.delenv("HEDDLE_IGNORE_MEMOIZATION_COST")
    binary = compile_text("""
        #include <fcntl.h>
        #include <unistd.h>
        int main(int argument_count, char** arguments) {
          if (argument_count > 1) return 0;
          const int descriptor = creat("file", 0600);
          for (int index = 0; index < 10; ++index) pwrite(descriptor, "a", 1, 0);
        }""")
    options = ["--faults", "crash", "--recovery-argument", "recover", "--bound", 1, "--jobs", 1]
    program = client.explore_program(binary, options=options).get_program()
    # There are 12 crashes, and 3 states: no file, an empty one, and one with a byte.
    reasons = program["statistics"]["fallback_reasons"]
    assert program["schedule_count"] == 13
    assert [(reason["cause"], reason["schedule_count"]) for reason in reasons] == [
        ("a recovery run: replay is faster", 3)
    ]
