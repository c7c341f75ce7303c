// The caller's buffers in unformatted input and output. The kernel model checks those of its calls.

#include <unistd.h>

#include <cstdio>

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/libc/shell_commands.h"
#include "runtime/guest/libc/streams.h"
#include "runtime/guest/sanitizer/leak_interface.h"

namespace heddle::runtime {
namespace {

// Returns `size`, which is -1 after an error.
ssize_t check_filled_buffer(char* buffer, ssize_t size) {
  if (size > 0) check_array_write(buffer, size);
  return size;
}

UnlockedStreamCall begin_unlocked_input_call(void* stream) {
  record_hidden_change();
  return UnlockedStreamCall(stream, true);
}

// readdir may overwrite the entry that an earlier call on `directory` has returned.
void* check_directory_read(void* directory) {
  record_hidden_change();
  return check_array_write(static_cast<char*>(directory));
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters include type names.

#define HEDDLE_STREAM_OPERATION(Result, name, check_use) \
  HEDDLE_WRAPPER(Result, name, void* stream) { return HEDDLE_LIBC(name)(check_use(stream)); }
#define HEDDLE_CHARACTER_OPERATION(name, check_use)         \
  HEDDLE_WRAPPER(int, name, int character, void* stream) {  \
    return HEDDLE_LIBC(name)(character, check_use(stream)); \
  }
#define HEDDLE_LINE_FUNCTIONS(Character, input_name, output_name, check_input, check_use)      \
  HEDDLE_WRAPPER(Character*, input_name, Character* buffer, int capacity, void* stream) {      \
    return check_string_write(HEDDLE_LIBC(input_name)(buffer, capacity, check_input(stream))); \
  }                                                                                            \
  HEDDLE_WRAPPER(int, output_name, const Character* text, void* stream) {                      \
    return HEDDLE_LIBC(output_name)(check_string_read(text), check_use(stream));               \
  }

// The functions that also have a form without the stream's lock.
#define HEDDLE_STREAM_FUNCTIONS(suffix, check_input, check_use, check_query)                     \
  HEDDLE_WRAPPER(size_t, fread##suffix, char* buffer, size_t size, size_t count, void* stream) { \
    const size_t read_count =                                                                    \
        HEDDLE_LIBC(fread##suffix)(buffer, size, count, check_input(stream));                    \
    check_array_write(buffer, (read_count * size));                                              \
    return read_count;                                                                           \
  }                                                                                              \
  HEDDLE_WRAPPER(size_t, fwrite##suffix, const char* buffer, size_t size, size_t count,          \
                 void* stream) {                                                                 \
    check_array_read(buffer, (count * size));                                                    \
    return HEDDLE_LIBC(fwrite##suffix)(buffer, size, count, check_use(stream));                  \
  }                                                                                              \
  HEDDLE_LINE_FUNCTIONS(char, fgets##suffix, fputs##suffix, check_input, check_use)              \
  HEDDLE_LINE_FUNCTIONS(wchar_t, fgetws##suffix, fputws##suffix, check_input, check_use)         \
  HEDDLE_STREAM_OPERATION(int, fgetc##suffix, check_input)                                       \
  HEDDLE_STREAM_OPERATION(int, getc##suffix, check_input)                                        \
  HEDDLE_STREAM_OPERATION(int, fgetwc##suffix, check_input)                                      \
  HEDDLE_STREAM_OPERATION(int, getwc##suffix, check_input)                                       \
  HEDDLE_STREAM_OPERATION(int, fflush##suffix, check_use)                                        \
  HEDDLE_STREAM_OPERATION(void, clearerr##suffix, check_use)                                     \
  HEDDLE_STREAM_OPERATION(int, feof##suffix, check_query)                                        \
  HEDDLE_STREAM_OPERATION(int, ferror##suffix, check_query)                                      \
  HEDDLE_STREAM_OPERATION(int, fileno##suffix, check_stream)                                     \
  HEDDLE_CHARACTER_OPERATION(fputc##suffix, check_use)                                           \
  HEDDLE_CHARACTER_OPERATION(putc##suffix, check_use)                                            \
  HEDDLE_CHARACTER_OPERATION(fputwc##suffix, check_use)                                          \
  HEDDLE_CHARACTER_OPERATION(putwc##suffix, check_use)

// The functions that _FILE_OFFSET_BITS renames. A narrow stream uses only the offset of an fpos_t.
#define HEDDLE_OFFSET_FUNCTIONS(suffix)                                                      \
  HEDDLE_WRAPPER(int, fseeko##suffix, void* stream, off_t offset, int origin) {              \
    return HEDDLE_LIBC(fseeko##suffix)(StreamCall(stream), offset, origin);                  \
  }                                                                                          \
  HEDDLE_WRAPPER(int, fgetpos##suffix, void* stream, off_t* position) {                      \
    return HEDDLE_LIBC(fgetpos##suffix)(StreamCall(stream), check_array_write(position));    \
  }                                                                                          \
  HEDDLE_WRAPPER(int, fsetpos##suffix, void* stream, const off_t* position) {                \
    return HEDDLE_LIBC(fsetpos##suffix)(StreamCall(stream), check_array_read(position));     \
  }                                                                                          \
  HEDDLE_WRAPPER(void*, freopen##suffix, const char* path, const char* mode, void* stream) { \
    const CancellationBlocker blocker(has_uncancellable_mode(mode));                         \
    const CancellationScope scope;                                                           \
    return HEDDLE_LIBC(freopen##suffix)(check_string_read(path), check_string_read(mode),    \
                                        StreamCall(stream));                                 \
  }                                                                                          \
  HEDDLE_STREAM_OPERATION(off_t, ftello##suffix, StreamCall)

// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_STREAM_FUNCTIONS(, begin_input_call, StreamCall, StreamCall)
HEDDLE_STREAM_FUNCTIONS(_unlocked, begin_unlocked_input_call, UnlockedStreamCall, check_stream)
HEDDLE_OFFSET_FUNCTIONS()
HEDDLE_OFFSET_FUNCTIONS(64)
HEDDLE_STREAM_OPERATION(int, getw, begin_input_call)
HEDDLE_STREAM_OPERATION(void*, readdir, check_directory_read)
HEDDLE_STREAM_OPERATION(void*, readdir64, check_directory_read)
HEDDLE_STREAM_OPERATION(long, ftell, StreamCall)
HEDDLE_STREAM_OPERATION(void, rewind, StreamCall)
HEDDLE_CHARACTER_OPERATION(putw, StreamCall)
HEDDLE_CHARACTER_OPERATION(ungetc, begin_input_call)
HEDDLE_CHARACTER_OPERATION(ungetwc, begin_input_call)

// The inline getc_unlocked and putc_unlocked of optimized code call these at the end of the buffer.
HEDDLE_STREAM_OPERATION(int, __uflow, begin_unlocked_input_call)
HEDDLE_WRAPPER(int, __overflow, void* stream, int character) {
  const CancellationBlocker blocker(is_uncancellable_stream(stream));
  return HEDDLE_LIBC(__overflow)(stream, character);
}

HEDDLE_REPLACEMENT(int, fseek, void* stream, long offset, int origin) {
  return wrap_fseeko(stream, offset, origin);
}

// glibc's exit detaches the buffers from their streams before the leak check.
HEDDLE_WRAPPER(int, setvbuf, void* stream, char* buffer, int mode, size_t size) {
  ignore_heap_block(buffer);
  return HEDDLE_LIBC(setvbuf)(StreamCall(stream), buffer, mode, size);
}

HEDDLE_WRAPPER(void, setbuffer, void* stream, char* buffer, size_t size) {
  ignore_heap_block(buffer);
  HEDDLE_LIBC(setbuffer)(StreamCall(stream), buffer, size);
}

HEDDLE_REPLACEMENT(void, setbuf, void* stream, char* buffer) {
  wrap_setbuffer(stream, buffer, BUFSIZ);
}

HEDDLE_WRAPPER(int, fclose, FILE* stream) {
  check_array_write(reinterpret_cast<char*>(stream));
  if (stream != nullptr && stream->_IO_write_ptr > stream->_IO_write_base)
    check_supplied_buffer(stream);
  const CancellationBlocker blocker(is_uncancellable_stream(stream));
  return close_stream(stream, HEDDLE_LIBC(fclose));
}

HEDDLE_WRAPPER(int, puts, const char* text) { return HEDDLE_LIBC(puts)(check_string_read(text)); }

HEDDLE_WRAPPER(void, perror, const char* text) { HEDDLE_LIBC(perror)(check_string_read(text)); }

// Optimized code calls this instead of getline.
HEDDLE_WRAPPER(ssize_t, __getdelim, char** line, size_t* capacity, int delimiter, void* stream) {
  const size_t old_capacity = capacity != nullptr ? *check_array_read(capacity) : 0;
  const ssize_t length = HEDDLE_LIBC(__getdelim)(check_array_read(line), capacity, delimiter,
                                                 begin_input_call(stream));
  if (length < 0 || capacity == nullptr) return length;
  if (*capacity != old_capacity) {
    check_array_write(line);
    check_array_write(capacity);
  }
  check_array_write(*line, length + 1);
  return length;
}

HEDDLE_REPLACEMENT(ssize_t, getdelim, char** line, size_t* capacity, int delimiter, void* stream) {
  return wrap___getdelim(line, capacity, delimiter, stream);
}

HEDDLE_REPLACEMENT(ssize_t, getline, char** line, size_t* capacity, void* stream) {
  return wrap___getdelim(line, capacity, '\n', stream);
}

HEDDLE_WRAPPER(ssize_t, getrandom, char* buffer, size_t size, unsigned flags) {
  return check_filled_buffer(buffer, HEDDLE_LIBC(getrandom)(buffer, size, flags));
}

// libc's versions bypass the runtime's read and write, which check their buffers.
HEDDLE_REPLACEMENT(int, eventfd_read, int descriptor, uint64_t* value) {
  return read(descriptor, value, sizeof *value) == sizeof *value ? 0 : -1;
}

HEDDLE_REPLACEMENT(int, eventfd_write, int descriptor, uint64_t value) {
  return write(descriptor, &value, sizeof value) == sizeof value ? 0 : -1;
}

HEDDLE_WRAPPER(char*, getcwd, char* buffer, size_t capacity) {
  return check_string_write(HEDDLE_LIBC(getcwd)(buffer, capacity));
}

}  // namespace heddle::runtime
