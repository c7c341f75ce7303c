// The system calls of Linux AIO. They return a negated error number.
#pragma once

#include <errno.h>
#include <linux/aio_abi.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <unistd.h>

static inline long negate_error(long result) { return result < 0 ? -errno : result; }

static inline long set_up_context(unsigned event_count, aio_context_t* context) {
  return negate_error(syscall(SYS_io_setup, event_count, context));
}

static inline long destroy_context(aio_context_t context) {
  return negate_error(syscall(SYS_io_destroy, context));
}

static inline long submit_request(aio_context_t context, struct iocb* request) {
  return negate_error(syscall(SYS_io_submit, context, 1L, &request));
}

static inline long get_events(aio_context_t context, long min_count, long max_count,
                              struct io_event* events, const struct timespec* timeout) {
  return negate_error(syscall(SYS_io_getevents, context, min_count, max_count, events, timeout));
}

static inline struct iocb make_request(int opcode, int descriptor, const void* buffer, size_t size,
                                       long offset) {
  return (struct iocb){.aio_lio_opcode = opcode,
                       .aio_fildes = descriptor,
                       .aio_buf = (uintptr_t)buffer,
                       .aio_nbytes = size,
                       .aio_offset = offset};
}
