# Following the manual on an installed system

## Problem

The tests unpack the packages and start nodes as child processes. Nothing had used dpkg, a real systemd or the unit's
account, where ownership and the unit's restrictions matter.

## Method

Debian 12's systemd ran as process 1 in private mount, PID, network and cgroup namespaces, on an overlay of the root file
system. The Debian package was installed there, and 3 etcd members, 3 storage nodes, a coordinator and a worker ran as units
of one host. It is not part of the tests, because it needs root and a control group of its own.

| Step of the manual | Result |
|---|---|
| Install, reinstall under running nodes, remove; `systemd-analyze verify` | Work. Removal leaves the nodes running, which the manual now says. |
| Restart after SIGKILL; none after a configuration error | Work. |
| Each client command, `replay --gdb`, metrics through curl, `drain`, `cluster rotate` | Work. |
| Add a worker | Failed: its key belonged to root, because only the first installation had a `chown` step. The unit now does it at each start. |
| Replace an etcd member's disk; back up etcd | Work. The manual had no restore; the new steps were run. |
| Dashboard with TLS and a PKCS #12 client certificate, through curl | Works. With an RSA certificate and an ECDSA key it started too, since OpenSSL keeps a slot per algorithm. That is now refused. |
| The tarball with the CMake example; `scripts/demo.sh`; `cluster up` | Work. |
| 26 variants of a suite file, in encoding, line ends, spacing and typing errors | 19 give the same report, 6 are refused with the line and the cause, and the one without `name` gets the default. |

Not checked: several hosts under systemd, a run under the tarball's unit, a Prometheus server, and a browser's certificate import.
