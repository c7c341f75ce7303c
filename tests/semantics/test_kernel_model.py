"""The kernel model: its agreement with the real kernel, its reports and its memoization."""

import platform
import re
import subprocess
import tempfile

import pytest

from semantics.batches import list_batch_indexes
from support.client import write_suite
from support.compiler import compile_program, compile_text
from support.paths import PROGRAMS_DIRECTORY

SOURCE = "fixtures/random_system_calls.c"
BATCH_SIZE = 300
FIRST_SPACE_SEED = 1_000_000
SPACE_BATCH_SIZE = 40
NO_IO_URING_EXIT_CODE = 77

requires_reference_kernel = pytest.mark.skipif(
    [int(number) for number in re.findall(r"\d+", platform.release())[:2]] < [7, 3],
    reason="these results vary between kernels, and the model has those of Linux 7.3",
)


def compare_with_kernel(client, working_directory, first_seed, seed_count):
    seeds = [str(first_seed), str(seed_count)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [compile_program(SOURCE, instrument=False), *seeds]
        transcript = subprocess.check_output(command, cwd=directory, stdin=subprocess.DEVNULL)
    assert transcript.count(b"\n") > 400 * seed_count
    (working_directory / "transcript").write_bytes(transcript)
    command = [compile_program(SOURCE), *seeds, "transcript"]
    # A deviation, such as a short transfer, departs from the transcript by design.
    options = ["--executor", "replay", "--bound", 0, "--file", "transcript"]
    client.run_command("run", *options, "--", *command, cwd=working_directory, exit_codes=(0,))


@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_model_agrees_with_kernel(client, tmp_path, batch_index):
    compare_with_kernel(client, tmp_path, batch_index * BATCH_SIZE, BATCH_SIZE)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(826, id="read_after_shutdown_before_connect"),
        pytest.param(2842, id="recv_after_shutdown_before_connect"),
        pytest.param(3321, id="empty_send_to_shut_down_peer"),
        pytest.param(3214, id="connect_after_listen", marks=requires_reference_kernel),
        pytest.param(6574, id="connect_after_full_shutdown", marks=requires_reference_kernel),
        pytest.param(7726, id="connect_of_former_listener", marks=requires_reference_kernel),
        pytest.param(8412, id="rename_onto_ancestor", marks=requires_reference_kernel),
    ],
)
def test_model_agrees_with_kernel_on_rare_sequence(client, tmp_path, seed):
    compare_with_kernel(client, tmp_path, seed, 1)


@requires_reference_kernel
@pytest.mark.parametrize("batch_index", list_batch_indexes(1))
def test_holes_mappings_and_socket_buffers_agree_with_kernel(client, tmp_path, batch_index):
    first_seed = FIRST_SPACE_SEED + batch_index * SPACE_BATCH_SIZE
    compare_with_kernel(client, tmp_path, first_seed, SPACE_BATCH_SIZE)


@pytest.mark.parametrize(
    "check_name",
    ["descriptor_directory", "direct_alignment", "mapped_holes", "moved_private_mapping"],
)
def test_file_details(client, check_name):
    binary = compile_program("fixtures/file_details.c")
    client.run_command("run", "--", binary, check_name, exit_codes=(0,))


@pytest.mark.parametrize("check_name", ["aio", "timers"])
def test_asynchronous_calls_agree_with_kernel(client, tmp_path, check_name):
    source = "fixtures/asynchronous_calls.c"
    command = [compile_program(source, instrument=False), check_name]
    subprocess.run(command, cwd=tmp_path, check=True)
    client.run_command(
        "run", "--bound", 0, "--", compile_program(source), check_name, exit_codes=(0,)
    )


@pytest.mark.parametrize(("file_size", "mapping_thread"), [(8192, "main"), (1 << 20, "child")])
@pytest.mark.parametrize(
    ("access", "signal_name"),
    [
        ("store", "SIGSEGV"),
        ("atomic_store", "SIGSEGV"),
        ("unmapped_load", "SIGSEGV"),
        ("protected_load", "SIGSEGV"),
        ("load_beyond_file", "SIGBUS"),
        ("atomic_beyond_file", "SIGBUS"),
        ("private_store_beyond_file", "SIGBUS"),
    ],
)
def test_invalid_access_to_mapping_crashes(
    client, tmp_path, access, signal_name, file_size, mapping_thread
):
    (tmp_path / "input").write_bytes(b"x" * file_size)
    source = PROGRAMS_DIRECTORY / "fixtures/mapping_fault.c"
    command = [compile_program(source), "input", access, mapping_thread]
    entry = {"command": command, "files": ["input"], "bound": 1}
    program = client.explore_suite(write_suite(tmp_path / "suite.toml", [entry])).get_program()
    (bug,) = program["bugs"]
    assert (program["status"], bug["schedule_count"]) == ("complete", program["schedule_count"])
    assert signal_name in bug["message"]
    line_number = int(bug["location"].split(":")[1])
    assert f'is_access("{access}")' in source.read_text().splitlines()[line_number - 1]


def test_full_udp_buffer_drops_datagrams(client):
    binary = compile_text("""
        #include <netinet/in.h>
        #include <unistd.h>
        int main(void) {
          const int udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
          const struct sockaddr_in address = {AF_INET, htons(5000), {htonl(INADDR_LOOPBACK)}};
          bind(udp, &address, sizeof address);
          connect(udp, &address, sizeof address);
          int count = 0;
          for (int index = 0; index < 300; ++index) send(udp, "x", 1, 0);
          for (char byte; read(udp, &byte, 1) == 1;) ++count;
          return count != 256;
        }
    """)
    assert client.explore_program(binary).exit_code == 0


@pytest.mark.parametrize(
    ("send_size", "receive_size", "linux_capacity"),
    [(1, 1, 5184), (65536, 1, 57024), (16384, 4096, 30720), (212992, 16384, 417792)],
)
def test_tcp_buffers_take_no_more_than_on_linux(client, send_size, receive_size, linux_capacity):
    """`linux_capacity` is what Linux 7.3 accepts once its acknowledgements have arrived."""
    binary = compile_text(f"""
        #include <netinet/in.h>
        int main(void) {{
          const int listener = socket(AF_INET, SOCK_STREAM, 0);
          const int sender = socket(AF_INET, SOCK_STREAM, 0);
          setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &(int){{{receive_size}}}, sizeof(int));
          setsockopt(sender, SOL_SOCKET, SO_SNDBUF, &(int){{{send_size}}}, sizeof(int));
          const struct sockaddr_in address = {{AF_INET, htons(5000), {{htonl(INADDR_LOOPBACK)}}}};
          bind(listener, &address, sizeof address);
          listen(listener, 1);
          connect(sender, &address, sizeof address);
          static char message[1 << 20];
          const long size = send(sender, message, sizeof message, MSG_DONTWAIT);
          return size > {linux_capacity} || size < {linux_capacity * 2 // 3};
        }}
    """)
    assert client.explore_program(binary, options=["--bound", 0]).exit_code == 0


@pytest.mark.parametrize(("function_name", "exit_code"), [("uv_loop_init", 0), ("create_ring", 1)])
def test_io_uring_is_absent_only_in_the_probe_of_libuv(client, function_name, exit_code):
    binary = compile_text(f"""
        #include <errno.h>
        #include <linux/io_uring.h>
        #include <sys/epoll.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int {function_name}(void) {{
          epoll_create1(EPOLL_CLOEXEC);
          return syscall(SYS_io_uring_setup, 256, &(struct io_uring_params){{0}});
        }}
        int main(void) {{ return {function_name}() != -1 || errno != ENOSYS; }}
    """)
    client.run_command("run", "--", binary, exit_codes=(exit_code,))


def compile_ring_calls(instrument=True):
    return compile_program("fixtures/ring_calls.c", flags=("-O1", "-luring"), instrument=instrument)


def test_io_uring_details(client):
    client.run_command(
        "run", "--max-switches", 0, "--", compile_ring_calls(), "details", exit_codes=(0,)
    )


@requires_reference_kernel
def test_io_uring_agrees_with_kernel(client, tmp_path):
    binary = compile_ring_calls(instrument=False)
    probe = subprocess.run([binary, "details"], cwd=tmp_path, timeout=60)
    if probe.returncode == NO_IO_URING_EXIT_CODE:
        pytest.skip("this machine forbids io_uring")
    assert probe.returncode == 0
    transcript = subprocess.check_output([binary, "60"], cwd=tmp_path, timeout=60)
    assert transcript.count(b"\n") == 60 * 30
    (tmp_path / "file").unlink()
    (tmp_path / "transcript").write_bytes(transcript)
    command = [compile_ring_calls(), 60, "transcript"]
    options = ["--executor", "replay", "--max-switches", 0, "--file", "transcript"]
    client.run_command("run", *options, "--", *command, cwd=tmp_path, exit_codes=(0,))


@pytest.mark.parametrize(
    ("source", "explanation"),
    [
        ("descriptors/short_stream_transfers.c", r"short transfer: .* moves only 1,448 bytes"),
        ("files/torn_overwrite.c", r"thread 2 .* is a torn read, .* written by .* of thread 1 at"),
        ("descriptors/closed_while_polled.c", r"close of a descriptor"),
    ],
)
def test_trace_explains_the_cause(client, source, explanation):
    run = client.explore_program(compile_program(f"buggy/{source}"), options=["--bound", 1])
    prefix = run.get_program()["bugs"][0]["prefix"]
    trace = client.run_command("replay", "--prefix", prefix, run.run_id, exit_codes=(1,)).stdout
    assert re.search(explanation, " ".join(trace.split()))


def test_deadlock_report_names_the_descriptors(client):
    run = client.explore_program(compile_program("buggy/descriptors/undrained_edge.c"))
    (bug,) = run.get_program()["bugs"]
    assert "epoll_wait on descriptor 5 (epoll), descriptor 3 (socket)" in bug["message"]


@pytest.mark.parametrize(
    "name", ["observed_calls_order_threads", "loopback_transfer", "growing_read_only_mapping"]
)
@pytest.mark.usefixtures("unconditional_memoization")
def test_schedules_with_system_calls_are_memoized(client, name):
    binary = compile_program(f"correct/descriptors/{name}.c")
    program = client.explore_program(binary, options=["--jobs", 1]).get_program()
    assert program["statistics"]["reused_count"] >= 0.95 * program["schedule_count"]


def test_program_started_directly_uses_real_files_and_modelled_pipes(tmp_path):
    for name in ("rename_during_read", "undrained_edge", "lost_pipe_wakeup"):
        subprocess.run([compile_program(f"correct/descriptors/{name}.c")], cwd=tmp_path, check=True)
    assert (tmp_path / "manifest").read_text() == "1 2"


def test_trace_names_the_expiration_of_a_timer(client):
    binary = compile_text("#include <unistd.h>\nint main(void) { alarm(1); pause(); }")
    trace = client.run_command("replay", "--prefix", "root", "--", binary, exit_codes=(0, 1, 3))
    assert "timer_event" in trace.stdout
