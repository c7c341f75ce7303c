# The model of io_uring

**Problem.** Storage engines use io_uring where they used Linux AIO. Unlike AIO, it shares memory with the program, which may find a completion without any system call.

| Question | Chosen | Rejected |
|---|---|---|
| Who posts a completion | A thread of the kernel model, with an atomic increment of the tail. Spin detection, stale reads and happens-before then need nothing new. | Only inside `io_uring_enter`: a program that waits on an eventfd or polls the ring would hang. |
| Requests that wait | One job per ring retries them all, like the kernel's task work. | A thread each: a server has more than 255 of them. |
| Buffered reads and writes | On workers, in any order, as documented. | Inline, as for AIO: Linux does that only for some file systems. |
| Debian's `liburing.so` | It reads the tail with a plain move. The hooks that libstdc++ already has add a step and the edge before its five functions that do so, and the library is not monitored. | Exporting those names from the runtime: a static liburing would no longer be linked in. Monitoring: each schedule would be blocked. |
| libuv | Its probe still fails. With a ring it would need `IORING_OP_EPOLL_CTL`. | |

A race between two threads inside `liburing.so` itself is missed; most of its functions are inline, and those are checked.

## Comparison with Linux 7.3

Random chains of one to four linked requests, on files, a pipe, stream and datagram sockets and a bad descriptor, with fixed files and buffers: 200 seeds of 30 chains give equal results and buffers.
A chain runs one request at a time, so its results do not depend on timing. Assertions that hold on both cover cancellation, counted timeouts, drains, overflow and `SQPOLL`.

The comparison found one wrong guess: a failed `fsync` does cancel its link. Two versions of the generator hung on the real kernel, both on a request that follows an asynchronous one in its chain:
one with linked timeouts of 200 µs, and one with `RWF_NOWAIT` on an empty datagram socket. The causes were not established. The descriptors now always have data.

Not compared: the order of completions of independent requests, and the result of cancelling a request on a file, which is always `EALREADY` in the model.
