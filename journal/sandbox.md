# Choosing the sandbox

## Problem

Workers run submitted binaries next to their own TLS keys, without root, on Debian 12's Linux 6.1 too.
The replay executor forks for every schedule, so the sandbox must cost nothing per fork.

## Options

| Option | Verdict |
|---|---|
| User, mount, PID and network namespaces | Would give each test a private `/tmp`. Unprivileged user namespaces are often disabled, and they expose more of the kernel to the test. Not built. |
| Landlock alone | Its ABI 2, in Linux 6.1, restricts neither `truncate`, sockets nor signals, and no version restricts `chmod`. |
| Landlock ABI 2 and a seccomp allow list | Chosen. One rule set serves all kernels, so a program behaves the same on each. |

## Details that were not obvious

This section and the next describe release 27a20d6. The [kernel model](kernel-model.md) has since replaced the scratch
directory and real signals, so the sandbox permits neither writes nor signals.

- A filter cannot allow "signals to myself", because forked children have unknown IDs. Signal calls go to
  a supervisor thread by seccomp notification, which permits targets in the sandbox's process group.
- `open` with `O_RDONLY | O_TRUNC` truncates a file that Landlock ABI 2 only lets a process read. The
  filter rejects that combination, and `truncate`. Denying `truncate` would have given false bugs for
  `std::filesystem::resize_file`, so the runtime performs it through a descriptor.
- `PR_SET_PDEATHSIG` fires when the parent *thread* ends. Executors are called from a thread pool, so each
  process has a thread of its own as its parent, which is also its tracer and supervisor.
- The worker refills the scratch directory with its own rights, after the test could have planted symbolic
  links there. It walks the path with `O_NOFOLLOW`.

## What it costs users

A denied access would fail a test that passes natively, which is a false bug. So the runtime maps `/tmp` to
the scratch directory, and refuses a schedule that opens a file outside the sandbox, naming the path.
