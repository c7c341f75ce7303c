"""A damaged, full or removed data directory loses nothing silently, and blocks no command."""

import random
import shutil
import subprocess

import pytest

from support.background_run import make_endless_run_arguments, start_foreground_run
from support.client import Client, write_suite
from support.store_faults import (
    PAYLOAD_OFFSET,
    damage_log_record,
    damage_manifest_length,
    damage_table,
    fill_file_system,
    mount_file_system,
    remove_log,
)

TIMEOUT_SECONDS = 90
WRITE_NUMBER_KEY_PREFIX = "0x77"  # "w" in the output of `ldb dump --hex`.


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.fixture
def store_directory(tmp_path):
    return tmp_path / "data/storage/store"


@pytest.fixture
def runs(client, counter_program):
    """The first two runs are in a table file each, and the third is in the write-ahead log."""
    return [client.explore_program(counter_program, 2, count) for count in (1, 2, 3)]


@pytest.mark.parametrize(
    ("damage_store", "intact_count"),
    [(damage_manifest_length, 3), (damage_log_record, 2), (remove_log, 2)],
)
def test_lost_writes_are_reported_and_the_rest_is_salvaged(
    client, runs, store_directory, damage_store, intact_count
):
    damage_store(store_directory)
    files = read_files(store_directory)
    for _ in range(2):
        assert "store.damaged.0" in client.run_command("list", exit_codes=(4,)).stderr
    assert read_files(store_directory) == files

    store_directory.rename(store_directory.with_name("store.damaged.0"))
    for run in runs[:intact_count]:
        assert client.read_report("report", run.run_id).report == run.report
        assert len(run.list_schedules()) == run.get_program()["schedule_count"]


@pytest.mark.parametrize(
    ("damage_store", "intact_count"),
    [(damage_manifest_length, 3), (damage_log_record, 2), (remove_log, 2), (None, 3)],
)
def test_lost_writes_of_an_earlier_release_are_reported(
    client, runs, store_directory, damage_store, intact_count
):
    (store_directory / "SYNCED").unlink()
    if damage_store:
        damage_store(store_directory)
    message = client.run_command("list", exit_codes=(0,)).stderr
    assert ("the store was damaged" in message) == bool(damage_store)
    for run in runs[:intact_count]:
        assert client.read_report("report", run.run_id).report == run.report


def test_baseline_with_a_lost_chunk_is_explored_again(client, counter_program, store_directory):
    baseline = client.explore_program(counter_program, 2, 2)
    keys = [f"d{baseline.run_id}/{tag}" for tag in "cd"]
    subprocess.run(["ldb", f"--db={store_directory}", "deleterange", *keys], check=True)
    run = client.explore_program(counter_program, 2, 2, options=["--baseline=latest"])
    assert run.get_program()["reused_from"] is None
    assert run.list_schedules() == client.explore_program(counter_program, 2, 2).list_schedules()


def test_backup_over_a_newer_log_is_reported(client, counter_program, store_directory, tmp_path):
    client.explore_program(counter_program, 2, 1)
    shutil.copytree(store_directory, tmp_path / "backup")
    for _ in range(2):
        client.explore_program(counter_program, 2, 1)
    shutil.copytree(tmp_path / "backup", store_directory, dirs_exist_ok=True)
    assert "the store is damaged" in client.run_command("list", exit_codes=(4,)).stderr


def test_commands_warn_of_a_salvage_until_its_files_are_removed(client, runs, store_directory):
    damage_log_record(store_directory, PAYLOAD_OFFSET)
    for _ in range(2):
        result = client.run_command("list", exit_codes=(0,))
        assert runs[0].run_id in result.stdout
        assert "the store was damaged" in result.stderr
    shutil.rmtree(store_directory.with_name("store.salvaged"))
    assert client.run_command("list", exit_codes=(0,)).stderr == ""


def test_salvage_reads_tables_with_overlapping_sequence_numbers(client, runs, store_directory):
    """The compactions of a large store produce such tables too."""
    (manifest_path,) = store_directory.glob("MANIFEST-*")
    manifest_path.unlink()
    shutil.copy(max(store_directory.glob("*.sst")), store_directory / "000999.sst")
    store_directory.rename(store_directory.with_name("store.damaged.0"))
    for run in runs:
        assert client.read_report("report", run.run_id).report == run.report


def test_damaged_table_ends_commands_and_is_salvaged(client, runs, store_directory):
    damage_table(store_directory)
    options = {"timeout": TIMEOUT_SECONDS}
    result = client.run_command("resume", "--quiet", runs[1].run_id, exit_codes=(4,), **options)
    assert "store.damaged.0" in result.stderr
    # The next server first tries to seal the resumed run.
    result = client.run_command("list", **options)
    assert runs[0].run_id in result.stdout or "store.damaged.0" in result.stderr

    store_directory.rename(store_directory.with_name("store.damaged.0"))
    for run in (runs[0], runs[2]):
        assert len(run.list_schedules()) == run.get_program()["schedule_count"]


@pytest.mark.parametrize(
    ("path", "cause"), [("data", "was removed"), ("data/storage", "are missing")]
)
def test_removed_directory_ends_the_run(client, counter_program, tmp_path, path, cause):
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as (process, _):
        # The server may create a file during the removal.
        shutil.rmtree(tmp_path / path, ignore_errors=True)
        _, message = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 4
    assert cause in message


@pytest.fixture
def disk_directory(tmp_path):
    with mount_file_system(tmp_path / "data", 256) as directory:
        yield directory


@pytest.fixture
def old_store_disk(runs, store_directory, tmp_path):
    """A small file system with the store of `runs`, as an earlier release would have left it."""
    (store_directory / "SYNCED").unlink()
    original = store_directory.parent.rename(tmp_path / "original")
    with mount_file_system(store_directory.parent, 256) as directory:
        yield shutil.copytree(original, directory, dirs_exist_ok=True)


def test_full_disk_ends_the_run_and_deletion_frees_space(
    disk_directory, client, counter_program, tmp_path
):
    (tmp_path / "input").write_bytes(random.Random(1).randbytes(24 << 20))
    program = {"name": "large", "command": [counter_program, 2, 1], "files": ["input"]}
    old_run = client.explore_suite(write_suite(tmp_path / "suite.toml", [program]))
    with start_foreground_run(client, make_endless_run_arguments(counter_program)) as started:
        process, run_id = started
        fill_file_system(disk_directory, -(16 << 20))
        _, message = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 4
    assert "the disk is full; delete runs" in message

    assert client.read_report("report", run_id).report["status"] == "incomplete"
    assert client.read_report("report", old_run.run_id).report == old_run.report
    client.run_command("delete", old_run.run_id, exit_codes=(0,))
    assert client.explore_program(counter_program, 2, 2).exit_code == 0


def test_deletion_frees_space_beside_files_that_exceed_the_free_space(
    client, counter_program, tmp_path
):
    with mount_file_system(tmp_path / "data/storage", 64) as directory:
        run_ids = []
        for seed in range(4):
            (tmp_path / "input").write_bytes(random.Random(seed).randbytes(9 << 20))
            program = {"name": "large", "command": [counter_program, 1, 1], "files": ["input"]}
            run_ids.append(
                client.explore_suite(write_suite(tmp_path / "suite.toml", [program])).run_id
            )
        client.run_command("delete", run_ids[0], exit_codes=(0,))
        assert shutil.disk_usage(directory).used < 35 << 20


@pytest.fixture(scope="module")
def deletion_without_compaction(counter_program, tmp_path_factory):
    """Deletes a run from a store whose level 0 has over 20 files and exceeds the free space.

    Returns the exit codes of `delete` and `list`, and the freed bytes.
    """
    directory = tmp_path_factory.mktemp("deletion")
    client = Client("--data-dir", directory / "data")
    for size_mib in (28, 8):
        (directory / "input").write_bytes(random.Random(size_mib).randbytes(size_mib << 20))
        program = {"name": "large", "command": [counter_program, 1, 1], "files": ["input"]}
        run_id = client.explore_suite(write_suite(directory / "suite.toml", [program])).run_id
    original = (directory / "data/storage").rename(directory / "original")
    for _ in range(22):
        command = ["ldb", f"--db={original}/store", "--auto_compaction=false", "put", "c", ""]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    with mount_file_system(directory / "data/storage", 52) as disk:
        shutil.copytree(original, disk, dirs_exist_ok=True)
        used_bytes = shutil.disk_usage(disk).used
        exit_codes = [
            client.run_command(*command, timeout=TIMEOUT_SECONDS).returncode
            for command in (["delete", run_id], ["list"])
        ]
        return exit_codes, used_bytes - shutil.disk_usage(disk).used


def test_commands_end_while_no_compaction_fits(deletion_without_compaction):
    exit_codes, _ = deletion_without_compaction
    assert exit_codes == [0, 0]


def test_deletion_frees_space_if_level_0_exceeds_the_free_space(deletion_without_compaction):
    _, freed_bytes = deletion_without_compaction
    assert freed_bytes > 7 << 20


def test_deletion_of_the_oldest_run_frees_space_if_level_0_exceeds_it(
    client, counter_program, tmp_path
):
    stored_runs = []
    for seed in range(3):
        (tmp_path / "input").write_bytes(random.Random(seed).randbytes(8 << 20))
        program = {"name": "large", "command": [counter_program, 1, 1], "files": ["input"]}
        stored_runs.append(client.explore_suite(write_suite(tmp_path / "suite.toml", [program])))
    client.run_command("list", exit_codes=(0,))
    original = (tmp_path / "data/storage").rename(tmp_path / "original")
    with mount_file_system(tmp_path / "data/storage", 40) as disk:
        shutil.copytree(original, disk, dirs_exist_ok=True)
        used_bytes = shutil.disk_usage(disk).used
        client.run_command("delete", stored_runs[0].run_id, exit_codes=(0,))
        assert used_bytes - shutil.disk_usage(disk).used > 7 << 20
        for run in stored_runs[1:]:
            assert client.read_report("report", run.run_id).report == run.report
            client.run_command("export", run.run_id, tmp_path / run.run_id, exit_codes=(0,))


@pytest.mark.parametrize(
    "kept_mib",
    [0, pytest.param(6, marks=pytest.mark.xfail(reason="RocksDB changes no table file in place"))],
)
def test_deletion_frees_space_in_a_table_that_exceeds_the_free_space(
    client, counter_program, tmp_path, kept_mib
):
    (tmp_path / "kept").write_bytes(random.Random(1).randbytes(kept_mib << 20))
    (tmp_path / "deleted").write_bytes(random.Random(2).randbytes((10 - kept_mib) << 20))
    stored_runs = []
    for files in (["kept", "deleted"], ["kept"]):
        program = {"name": "large", "command": [counter_program, 1, 1], "files": files}
        stored_runs.append(client.explore_suite(write_suite(tmp_path / "suite.toml", [program])))
    original = (tmp_path / "data/storage").rename(tmp_path / "original")
    with mount_file_system(tmp_path / "data/storage", 40) as disk:
        shutil.copytree(original, disk, dirs_exist_ok=True)
        fill_file_system(disk)
        used_bytes = shutil.disk_usage(disk).used
        client.run_command("delete", stored_runs[0].run_id, exit_codes=(0,))
        assert client.read_report("report", stored_runs[1].run_id).report == stored_runs[1].report
        assert used_bytes - shutil.disk_usage(disk).used > 3 << 20


@pytest.mark.parametrize(
    ("damage_store", "intact_count"),
    [(damage_manifest_length, 3), (damage_log_record, 2), (remove_log, 2)],
)
def test_lost_writes_of_an_earlier_release_are_reported_on_a_full_disk(
    old_store_disk, client, runs, store_directory, damage_store, intact_count
):
    damage_store(store_directory)
    files = read_files(store_directory)
    fill_file_system(old_store_disk)
    assert "the store was damaged" in client.run_command("list", exit_codes=(0,)).stderr
    kept_files = read_files(store_directory) | read_files(
        store_directory.with_name("store.salvaged")
    )
    assert all(kept_files[name] == files[name] for name in files if name.endswith((".log", ".sst")))

    (old_store_disk / "filler").unlink()
    for run in runs[:intact_count]:
        assert client.read_report("report", run.run_id).report == run.report


def test_torn_write_of_an_earlier_release_blocks_no_deletion(
    old_store_disk, client, runs, store_directory
):
    for path in (*store_directory.glob("*.log"), *store_directory.glob("MANIFEST-*")):
        path.write_bytes(path.read_bytes() + b"abc")
    fill_file_system(old_store_disk, 2 * shutil.disk_usage(old_store_disk).used)
    client.run_command("delete", runs[0].run_id, exit_codes=(0,))
    assert client.read_report("report", runs[2].run_id).report == runs[2].report


def test_salvage_is_repeated_after_a_full_disk(disk_directory, client, runs, store_directory):
    store_directory.rename(store_directory.with_name("store.damaged.0"))
    fill_file_system(disk_directory, (28 << 10) - (32 << 20))
    client.run_command("list", exit_codes=(4,))
    (disk_directory / "filler").unlink()
    for run in runs:
        assert client.read_report("report", run.run_id).report == run.report


def test_runs_are_readable_without_any_free_space(disk_directory, client, counter_program):
    run = client.explore_program(counter_program, 2, 1)
    fill_file_system(disk_directory, -(32 << 20))
    assert shutil.disk_usage(disk_directory).free == 0
    assert run.run_id in client.run_command("list", exit_codes=(0,)).stdout
    assert client.read_report("report", run.run_id).report == run.report


def test_small_store_of_an_earlier_release_is_salvaged_with_little_space(
    old_store_disk, client, runs, store_directory
):
    damage_manifest_length(store_directory)
    fill_file_system(old_store_disk, 48 << 20)
    client.run_command("delete", runs[0].run_id, exit_codes=(0,))
    for run in runs[1:]:
        assert client.read_report("report", run.run_id).report == run.report


def test_dropped_table_with_only_a_deletion_is_salvaged(
    disk_directory, client, runs, store_directory
):
    client.run_command("delete", runs[0].run_id, exit_codes=(0,))
    # Opening the store moves the deletion into a table file of its own.
    expected_listing = client.run_command("list", exit_codes=(0,)).stdout
    (store_directory / "SYNCED").unlink()
    damage_manifest_length(store_directory)
    fill_file_system(disk_directory)
    assert "the store was damaged" in client.run_command("list", exit_codes=(0,)).stderr
    (disk_directory / "filler").unlink()
    assert client.run_command("list", exit_codes=(0,)).stdout == expected_listing


def dump_store(directory):
    """Returns the hexadecimal values by key, without the write numbers of this release."""
    command = ["ldb", f"--db={directory}", "dump", "--hex"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    entries = (line.split(" ==> ") for line in lines if " ==> " in line)
    return {key: value for key, value in entries if not key.startswith(WRITE_NUMBER_KEY_PREFIX)}


def load_store(directory, values):
    """Writes to the log. The next call moves those writes into a table file."""
    command = ["ldb", f"--db={directory}", "--create_if_missing", "load", "--hex"]
    lines = "\n".join(f"{key} ==> {value}" for key, value in values.items())
    subprocess.run(command, input=lines, text=True, check=True)


@pytest.mark.parametrize("is_outdated", [False, True])
def test_dropped_table_with_only_overwrites_is_salvaged_unless_outdated(
    disk_directory, client, counter_program, store_directory, is_outdated
):
    run = client.explore_program(counter_program, 2, 1)
    old_values = dump_store(store_directory)
    client.run_command("delete", run.run_id, exit_codes=(0,))
    new_values = dump_store(store_directory)
    shutil.rmtree(store_directory)
    stored_values, dropped_values = old_values, new_values
    if is_outdated:
        stored_values, dropped_values = new_values, old_values
    load_store(store_directory, stored_values)
    load_store(
        store_directory, {key: dropped_values[key] for key in old_values.keys() & new_values}
    )
    load_store(store_directory, {})
    damage_manifest_length(store_directory)
    fill_file_system(disk_directory)

    files = read_files(store_directory)
    assert "the store was damaged" in client.run_command("list", exit_codes=(0,)).stderr
    is_writable = read_files(store_directory) != files
    (disk_directory / "filler").unlink()
    assert run.run_id not in client.run_command("list", exit_codes=(0,)).stdout
    assert is_writable == is_outdated


def test_compressible_store_stays_readable_while_its_salvage_does_not_fit(
    disk_directory, client, counter_program, store_directory, tmp_path
):
    (tmp_path / "input").write_bytes(b"".join(bytes([index]) * (1 << 20) for index in range(36)))
    program = {"name": "large", "command": [counter_program, 1, 1], "files": ["input"]}
    stored_runs = [client.explore_suite(write_suite(tmp_path / "suite.toml", [program]))]
    # With level 0 empty, no later compaction can remove the tables of the damaged MANIFEST.
    subprocess.run(
        ["ldb", f"--db={store_directory}", "--compression_type=lz4", "compact"], check=True
    )
    stored_runs.append(client.explore_program(counter_program, 2, 1))
    client.run_command("list", exit_codes=(0,))
    (store_directory / "SYNCED").unlink()
    damage_manifest_length(store_directory)
    store_bytes = sum(map(len, read_files(store_directory).values()))
    fill_file_system(disk_directory, 10 * store_bytes + (256 << 10))
    files = read_files(store_directory)
    assert stored_runs[0].run_id in client.run_command("list", exit_codes=(0,)).stdout
    assert read_files(store_directory) == files

    (disk_directory / "filler").unlink()
    for run in stored_runs:
        assert client.read_report("report", run.run_id).report == run.report
