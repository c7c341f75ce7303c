"""Makes gdb stop in the program's own code at each forced switch and at the failure."""

import gdb  # type: ignore

STOP_REASONS = {
    "heddle_on_forced_switch": "forced switch",
    "heddle_on_failure": "failure",
    "testing::internal::AssertHelper::operator=": "GoogleTest failure",
}
CRASH_SIGNALS = ("SIGBUS", "SIGFPE", "SIGILL", "SIGSEGV")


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
    number = gdb.selected_thread().num
    gdb.write(f"heddle: {reason} in thread {number - 1} (gdb thread {number})\n")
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
gdb.events.stop.connect(report_stop)
gdb.execute("handle SIGSYS nostop noprint pass", to_string=True)
# The runtime emulates rdtsc (0f 31) and rdtscp (0f 01 f9), which fault with SI_KERNEL (0x80).
gdb.execute("catch signal SIGSEGV", to_string=True)
fault_catchpoint = gdb.breakpoints()[-1]
fault_catchpoint.condition = (
    "$_siginfo.si_code != 0x80"
    " || (*(unsigned short*)$pc != 0x310f && (*(unsigned*)$pc & 0xffffff) != 0xf9010f)"
)
