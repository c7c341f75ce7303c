# A kernel model in the guest

## Problem

A file write sent every schedule to `replay`, at half the native speed, and the worker had to restore
the scratch directory after each one. Pipes, sockets and epoll were refused, because a thread is a fiber
and a blocking call would stop them all. `chmod` succeeded without effect, and the sandbox's denial of a
system file appeared as the test's failed assertion.

## Options

| Option | Why not |
|---|---|
| Real descriptors, made non-blocking and polled by the scheduler | The state is outside the snapshot, so nothing is memoized. Ports and buffer sizes differ between workers. |
| A model in the host, under the undo log | Every copy to or from a buffer needs its own path through versioned memory and the race detector. |
| A model in the guest | Chosen. Snapshots, memoization and the checks of buffers apply unchanged. |

Only the third was built. The host's part is one primitive of about 40 lines.

## Decisions

- **A segment boundary after each call.** An append reads the file's size, which depends on the order of all
  earlier appends. Without the boundary, the computation after the call would have that size as an input.
  The model also clears the stack that it used.
- **No shared counters.** An inode number is the inode's address in its creator's arena, a thread has its own range of
  ephemeral ports, and a directory lists in the order of name hashes. Descriptor numbers are the exception: they stay
  lowest-first, because the reuse of a closed number is the bug that users look for.
- **File times.** The first plan was to assign a modification time when `stat` first asks for it, which costs
  nothing per write. It fails a test that writes, sleeps and then removes old files. Reading the clock
  would advance it and leak the order of calls. The model reads the time without advancing it, in ticks of 4 ms.
- **A clock per write on pipes and sockets.** With one clock per pipe, a read of the first byte would be ordered
  after later writes too. Files first had one clock each, which hid races; see
  file-order-and-faults.md.
- **Mappings are copies.** Returning a pointer into the file's storage is simpler, but then `munmap` has no
  effect and a use after it is invisible. Copies cannot alias, so overlapping writable mappings use a real
  memory file and are replayed.

## What the comparison with Linux found

The first five seeds passed. About 1,500 were run in all. Errors in the model:

- `readv` of 0 bytes on an epoll instance is `EINVAL`, not 0.
- `connect` and `listen` on a Unix socket cause no edge-triggered event. A failed TCP `connect`, a UDP send and
  the close of a datagram peer with unread data do.
- A `shutdown` before `connect` stays in effect, and one after a refused non-blocking `connect` makes the
  next `connect` fail with `EINVAL`.

Five kinds of sequence differed where POSIX leaves the result open, and the generator now avoids them, with a comment at each:
the error number of `FIONREAD` on epoll, output edges after a failed datagram, an unread empty `SOCK_SEQPACKET`
packet, `listen` after a failed `connect` or `shutdown`, and the choice between two applicable errors of `rename`.

The test of the disk quota ran for 196 s after the change: `fallocate` no longer uses memory, so the
program reached the endless loop in which it used to wait for the periodic measurement.

## What libuv's tests found

The first run blocked every test that creates a loop, because libuv probes `/proc/version_signature`. The run
also gave false bugs that no test of the project had shown: barrier waits returned spuriously, because they
shared their code with condition waits; affinities and nice values were accepted but not read back; and the
virtual date, in 2023, was earlier than a test's lower bound.

## The capacity of a TCP connection

The model took the send buffer plus half of the receive buffer. Linux 7.3 on loopback takes far less if the receive buffer is
small, since each packet holds a quarter of it and costs 832 more bytes. The model now charges that cost.

| Send buffer | Receive buffer | Linux at once | Linux after 0.7 s | Model before | Model now |
|---|---|---|---|---|---|
| 4,608 | 2,304 | 4,032 | 5,184 | 5,760 | 3,456 |
| 131,072 | 2,304 | 55,872 | 57,024 | 132,224 | 55,296 |
| 32,768 | 8,192 | 28,672 | 30,720 | 36,864 | 28,672 |
