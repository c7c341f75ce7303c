"""Makes gdb stop in the program's own code at each forced switch and at the failure."""

from collections.abc import Iterator
from contextlib import contextmanager

import gdb  # type: ignore

STOP_REASONS = {
    "heddle_on_forced_switch": "forced switch",
    "heddle_on_failure": "failure",
    "testing::internal::AssertHelper::operator=": "GoogleTest failure",
}
CRASH_SIGNALS = ("SIGBUS", "SIGFPE", "SIGILL", "SIGSEGV")
FIRST_PROCESS_ID = 1000
PAGE_SIZE = 4096
# The words of the runtime's ProcessView.
PROCESS_VIEW = "((unsigned long*)&heddle_process_view)"
SELECTED_PROCESS, THREAD_PROCESSES, PAGE_VERSIONS, IS_TRACKING_WRITES = range(4)


def read_number(address: int, size: int = 8) -> int:
    """Return the unsigned number at `address` of the test process."""
    return int.from_bytes(gdb.selected_inferior().read_memory(address, size).tobytes(), "little")


def read_process_view(index: int) -> int:
    """Return the word `index` of the runtime's ProcessView."""
    return int(gdb.parse_and_eval(f"{PROCESS_VIEW}[{index}]"))


def find_process(thread: int) -> int | None:
    """Return the first thread of the process of `thread`, or None before the first fork."""
    processes = read_process_view(THREAD_PROCESSES)
    return read_number(processes + 8 * thread, 4) if processes else None


def describe_thread(number: int) -> str:
    """Name the thread that has gdb's `number`."""
    process = find_process(number - 1)
    suffix = "" if process is None else f" of process {FIRST_PROCESS_ID + process}"
    return f"thread {number - 1}{suffix} (gdb thread {number})"


@contextmanager
def load_process_memory(process: int | None) -> Iterator[None]:
    """Put the pages of `process` at their addresses, and restore the previous ones afterwards."""
    inferior = gdb.selected_inferior()
    previous_pages = {}
    is_loaded = process is None or process == read_number(read_process_view(SELECTED_PROCESS))
    node = 0 if is_loaded else read_number(read_process_view(PAGE_VERSIONS) + 8 * (process or 0))
    try:
        while node:
            address = read_number(read_number(node)) * PAGE_SIZE
            previous_pages[address] = inferior.read_memory(address, PAGE_SIZE)
            inferior.write_memory(address, inferior.read_memory(read_number(node + 8), PAGE_SIZE))
            node = read_number(node + 16)
        gdb.invalidate_cached_frames()
        yield
    finally:
        for address, content in previous_pages.items():
            inferior.write_memory(address, content)
        gdb.invalidate_cached_frames()


class ApplyCommand(gdb.Command):  # type: ignore[misc]
    """Run a command in a thread, with the memory of its process.

    Usage: heddle-apply GDB_THREAD|all COMMAND
    The command must not resume the program.
    """

    def __init__(self) -> None:
        """Register the command."""
        super().__init__("heddle-apply", gdb.COMMAND_STACK)

    def invoke(self, argument: str, _is_from_terminal: bool) -> None:
        """Run the command for the text `argument`."""
        selector, _, command = argument.strip().partition(" ")
        threads = gdb.selected_inferior().threads()
        numbers = sorted(thread.num for thread in threads if selector in ("all", str(thread.num)))
        if not numbers or not command:
            raise gdb.GdbError("usage: heddle-apply GDB_THREAD|all COMMAND")
        for number in numbers:
            gdb.write(f"heddle: {describe_thread(number)}\n")
            with load_process_memory(find_process(number - 1)):
                gdb.execute(f"thread apply {number} -q -c {command}")


def is_user_frame(frame: gdb.Frame) -> bool:
    """Return whether `frame` has source code outside the runtime and the standard libraries."""
    symbol_table = frame.find_sal().symtab
    if symbol_table is None or "/include/c++/" in symbol_table.fullname():
        return False
    library = gdb.solib_name(frame.pc()) or ""
    return not any(name in library for name in ("libheddle_runtime.", "/libc.", "/libstdc++."))


def get_stop_reason(event: gdb.StopEvent) -> str | None:
    """Return None for a stop that the user asked for."""
    if isinstance(event, gdb.SignalEvent) and event.stop_signal in CRASH_SIGNALS:
        return "crash"
    if isinstance(event, gdb.BreakpointEvent):
        if fault_catchpoint in event.breakpoints:
            return "crash"
        return STOP_REASONS.get(event.breakpoints[0].location or "")
    return None


def report_stop(event: gdb.StopEvent) -> None:
    """Select and print the innermost user frame."""
    reason = get_stop_reason(event)
    if reason is None:
        return
    gdb.write(f"heddle: {reason} in {describe_thread(gdb.selected_thread().num)}\n")
    frame = gdb.newest_frame()
    while frame is not None and not is_user_frame(frame):
        frame = frame.older()
    if frame is None:
        gdb.write("The thread is starting or exiting; `thread apply all bt` shows the others.\n")
        return
    frame.select()
    gdb.execute("frame")


for function in STOP_REASONS:
    try:
        gdb.decode_line(function)
    except gdb.error:
        continue  # The program does not use GoogleTest.
    gdb.Breakpoint(function).silent = True
ApplyCommand()
gdb.events.stop.connect(report_stop)
gdb.execute("handle SIGSYS nostop noprint pass", to_string=True)
# The runtime emulates rdtsc (0f 31) and rdtscp (0f 01 f9), which fault with SI_KERNEL (0x80).
# After a fork, it finds the first write to each page by a SEGV_ACCERR (2).
gdb.execute("catch signal SIGSEGV", to_string=True)
fault_catchpoint = gdb.breakpoints()[-1]
fault_catchpoint.condition = (
    f"($_siginfo.si_code != 2 || !{PROCESS_VIEW}[{IS_TRACKING_WRITES}])"
    " && ($_siginfo.si_code != 0x80"
    " || (*(unsigned short*)$pc != 0x310f && (*(unsigned*)$pc & 0xffffff) != 0xf9010f))"
)
