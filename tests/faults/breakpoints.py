"""Pauses a node at an exact point of its code, with gdb."""

import signal
import subprocess
from contextlib import contextmanager

from support.client import COMMAND_TIMEOUT_SECONDS


@contextmanager
def pause_at_functions(cluster, node_name, *function_names):
    """Pauses the node once it has entered each of `function_names` in turn, until the block ends.

    Yields a function that waits for the pause.
    """
    process_id = cluster.get_process_id(node_name)
    gdb_commands = ["set auto-solib-add off", "handle SIGPIPE nostop", f"attach {process_id}"]
    for name in function_names:
        gdb_commands += [f"tbreak -qualified heddle::{name}", "continue"]
    gdb_commands += [f"shell kill -STOP {process_id}", "detach"]
    command = ["gdb", "--batch", "--nx", "--readnever", *(f"--ex={text}" for text in gdb_commands)]
    debugger = subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, bufsize=0
    )
    assert any(line.startswith(b"Temporary breakpoint 1 at") for line in debugger.stdout)

    def wait_for_pause():
        output = debugger.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0].decode()
        assert f"Temporary breakpoint {len(function_names)}, " in output, output
        cluster.history.record_event("pause", nodes=[node_name], function=function_names[-1])

    yield wait_for_pause
    cluster.signal_node(node_name, signal.SIGCONT)
