// Open file descriptions, and the table that maps descriptors to them.
#pragma once

#include <fcntl.h>
#include <sys/epoll.h>

#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/core/user_memory.h"

namespace heddle::runtime {

inline constexpr uint32_t kInputEvents = EPOLLIN | EPOLLRDNORM;
inline constexpr uint32_t kOutputEvents = EPOLLOUT | EPOLLWRNORM;
inline constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;  // Reported without a request.
inline constexpr uint32_t kAllEvents = 0xffff;

struct EpollItem;
struct Inode;

enum class FileKind : uint8_t {
  kPath,
  kFile,
  kDirectory,
  kDevice,
  kOutput,
  kPipe,
  kEventCounter,
  kTimer,
  kEpoll,
  kSocket,
  kRing,  // Of io_uring.
};

struct OpenFile {
  OpenFile(FileKind kind, Inode* inode, int flags) : inode(inode), flags(flags), kind(kind) {}

  // These two never block. They return -EAGAIN if the transfer should continue after a change,
  // another error, 0, or the call's result if that is not the size transferred.
  virtual int64_t read_bytes(Transfer& /*transfer*/) { return -EINVAL; }
  virtual int64_t write_bytes(Transfer& /*transfer*/) { return -EINVAL; }
  virtual int64_t count_readable_bytes() { return -ENOTTY; }
  virtual uint64_t count_unsent_bytes() const { return 0; }

  virtual uint32_t get_events() { return kInputEvents | kOutputEvents; }
  // Orders the thread after the calls that caused `events`.
  virtual void acquire_events(uint32_t /*events*/) {}
  // Applies the passage of time. Returns when that next causes an event.
  virtual uint64_t advance_timers() { return kNeverNs; }

  // Called when the last reference is dropped.
  virtual void finish_close() {}

  bool is_readable() const {
    return (flags & O_ACCMODE) == O_RDONLY || (flags & O_ACCMODE) == O_RDWR;
  }
  bool is_writable() const {
    return (flags & O_ACCMODE) == O_WRONLY || (flags & O_ACCMODE) == O_RDWR;
  }
  bool can_synchronize() const { return kind == FileKind::kFile || kind == FileKind::kDirectory; }
  bool is_seekable() const { return kind <= FileKind::kDevice; }

  // Wakes the threads and the epoll instances that wait for one of `events`.
  void notify_waiters(uint32_t events);
  void drop_reference();

  // Blocks until the next notification of input, or of output if `is_output`. Returns 0, or the
  // error of the call on `descriptor`. `deadline_ns` must be 0 for a call's first wait.
  int wait_for_change(int descriptor, bool is_output, uint64_t& deadline_ns);

  Inode* const inode;
  int flags;
  const FileKind kind;
  OrderingClock duplicate_clock;  // Of the closes before the last one.
  uint32_t reference_count = 0;   // Descriptors, mappings and blocked calls.
  int64_t offset = 0;
  EpollItem* watchers = nullptr;
  // Those for input, then those for output.
  std::array<uint64_t, 2> timeouts_ns{kNeverNs, kNeverNs};
  std::array<ThreadSet, 2> waiters{};
};

// Keeps a file open during a call that may block, even if another thread closes its descriptor.
class FileReference {
 public:
  explicit FileReference(OpenFile& file) : file_(file) {
    ++file.reference_count;
    KernelThread& thread = get_kernel_thread();
    if (thread.held_file_count < thread.held_files.size())
      thread.held_files[thread.held_file_count] = &file;
    ++thread.held_file_count;
  }
  FileReference(const FileReference&) = delete;
  ~FileReference() {
    KernelThread& thread = get_kernel_thread();
    if (thread.held_file_count != 0)
      --thread.held_file_count;  // It is 0 after a fork in a handler.
    file_.drop_reference();
  }

 private:
  OpenFile& file_;
};

// These return null if `descriptor` is not open. The first also rejects one opened with O_PATH.
OpenFile* find_file(int descriptor);
OpenFile* find_file_or_path(int descriptor);
const OpenFile* find_file_of_process(ProcessId process, int descriptor);

// Returns the lowest free descriptor, now referring to `file`, or -EMFILE. Of `flags`, only
// O_CLOEXEC matters. Calls on the descriptor are steps if `is_scheduled`.
int install_file(OpenFile* file, int flags, bool is_scheduled = true);
int close_descriptor(int descriptor);
// Returns a copy of the current process's table for a child.
DescriptorTable* copy_descriptors();
// For the end of the current process. Returns whether calls on one of them were steps.
bool close_all_descriptors();
// Closes those of the current process that have FD_CLOEXEC.
void close_descriptors_on_exec();
// For the host, before the program starts.
void replace_standard_input(OpenFile& file);
// Installs two files and stores their descriptors in the program's array. Returns 0 or an error.
int install_file_pair(OpenFile* first, OpenFile* second, int flags, int* descriptors);

// Reports a data race if the call is unordered with the closing of `descriptor`. It must precede
// the call's effects, since a thread that observes one may close the descriptor.
void check_descriptor_use(int descriptor, bool is_stream_write = false);

// Makes the step of a call on `descriptor`, if it has one, and checks the use.
void begin_descriptor_step(int descriptor, bool is_stream_write = false);

std::string_view get_file_kind_name(FileKind kind);
// Starts the thread's message with the name of the current call.
void begin_wait_description();
// Adds text such as "descriptor 3 (pipe)" to it.
void describe_descriptor(int descriptor, const OpenFile& file);

// Returns 0 if `file`, which may be null, permits the transfer at `offset`, or else an error.
int check_direction(const OpenFile* file, int64_t offset, bool is_write);

// Reads or writes, and blocks if the file and the transfer permit that. Returns the call's result.
int64_t run_transfer(int descriptor, OpenFile& file, Transfer& transfer, bool is_write);

// The parts of epoll.cpp that every file needs.
void notify_watchers(OpenFile& file, uint32_t events);
void remove_watchers(OpenFile& file);

// `file` must be of FileKind::kEventCounter.
void increment_event_counter(OpenFile& file);

// F_GETPIPE_SZ and F_SETPIPE_SZ.
int64_t control_pipe_size(OpenFile& file, int command, uint32_t size);

// `call` is the pending call of a thread of the current process, which has been killed. Linux
// checks for a fatal signal between the pages of a write to a file, so a deviation writes the first
// one.
void offer_partial_write(const SystemCall& call);

}  // namespace heddle::runtime
