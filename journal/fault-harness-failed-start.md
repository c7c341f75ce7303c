# The fault harness rejected a node whose disk failed while it started

`random --seconds 1800 --workers 4 --heavy-load` on commit f264df3 stopped after 12 minutes with "storage-1 exited with code 4". The node had been started
on a wiped disk, and `fail_disks` failed that disk 120 ms later. The node could not write its cluster mark, named that cause and exited with 4, after
which systemd starts it again. It cannot serve without the mark, so the harness's rule that no node exits was wrong for this case.

The harness now accepts an exit only if the code is 4, the node's disk has no power, and the process has logged an I/O error but not "node started". Any other exit still fails
the run, also one on a full disk. A review of the change asked for the check of the error and for a check just before each disk fails. The seed, the faults, their timing and the workload are unchanged.

The same command then passed on commits f264df3 and d87c889.
