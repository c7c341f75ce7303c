// The caller's buffers in unformatted input and output. The kernel model checks those of its calls.

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// Returns `size`, which is -1 after an error.
ssize_t check_filled_buffer(char* buffer, ssize_t size) {
  if (size > 0) check_array_write(buffer, size);
  return size;
}

}  // namespace

#define HEDDLE_STREAM_FUNCTIONS(suffix)                                                          \
  HEDDLE_WRAPPER(size_t, fread##suffix, char* buffer, size_t size, size_t count, void* stream) { \
    const size_t read_count =                                                                    \
        HEDDLE_LIBC(fread##suffix)(buffer, size, count, check_input_stream(stream));             \
    check_array_write(buffer, (read_count * size));                                              \
    return read_count;                                                                           \
  }                                                                                              \
  HEDDLE_WRAPPER(size_t, fwrite##suffix, const char* buffer, size_t size, size_t count,          \
                 void* stream) {                                                                 \
    check_array_read(buffer, (count * size));                                                    \
    return HEDDLE_LIBC(fwrite##suffix)(buffer, size, count, check_stream(stream));               \
  }                                                                                              \
  HEDDLE_WRAPPER(char*, fgets##suffix, char* buffer, int capacity, void* stream) {               \
    return check_string_write(                                                                   \
        HEDDLE_LIBC(fgets##suffix)(buffer, capacity, check_input_stream(stream)));               \
  }                                                                                              \
  HEDDLE_WRAPPER(int, fputs##suffix, const char* text, void* stream) {                           \
    return HEDDLE_LIBC(fputs##suffix)(check_string_read(text), check_stream(stream));            \
  }

HEDDLE_STREAM_FUNCTIONS()
HEDDLE_STREAM_FUNCTIONS(_unlocked)

#define HEDDLE_STREAM_OPERATION(Result, name, check_use) \
  HEDDLE_WRAPPER(Result, name, void* stream) { return HEDDLE_LIBC(name)(check_use(stream)); }
#define HEDDLE_CHARACTER_OUTPUT(name)                          \
  HEDDLE_WRAPPER(int, name, int character, void* stream) {     \
    return HEDDLE_LIBC(name)(character, check_stream(stream)); \
  }

HEDDLE_STREAM_OPERATION(int, fgetc, check_input_stream)
HEDDLE_STREAM_OPERATION(int, getc, check_input_stream)
HEDDLE_STREAM_OPERATION(int, fgetc_unlocked, check_input_stream)
HEDDLE_STREAM_OPERATION(int, getc_unlocked, check_input_stream)
HEDDLE_STREAM_OPERATION(int, fgetwc, check_input_stream)
HEDDLE_STREAM_OPERATION(int, getwc, check_input_stream)
HEDDLE_STREAM_OPERATION(void*, readdir, check_input_stream)
HEDDLE_STREAM_OPERATION(void*, readdir64, check_input_stream)
HEDDLE_STREAM_OPERATION(int, fflush, check_stream)
HEDDLE_CHARACTER_OUTPUT(fputc)
HEDDLE_CHARACTER_OUTPUT(putc)

HEDDLE_WRAPPER(int, fclose, char* stream) { return HEDDLE_LIBC(fclose)(check_array_write(stream)); }

HEDDLE_WRAPPER(int, puts, const char* text) { return HEDDLE_LIBC(puts)(check_string_read(text)); }

HEDDLE_WRAPPER(void, perror, const char* text) { HEDDLE_LIBC(perror)(check_string_read(text)); }

HEDDLE_WRAPPER(int, fputws, const wchar_t* text, void* stream) {
  return HEDDLE_LIBC(fputws)(check_string_read(text), check_stream(stream));
}

HEDDLE_WRAPPER(wchar_t*, fgetws, wchar_t* buffer, int capacity, void* stream) {
  return check_string_write(HEDDLE_LIBC(fgetws)(buffer, capacity, check_input_stream(stream)));
}

// Optimized code calls this instead of getline.
HEDDLE_WRAPPER(ssize_t, __getdelim, char** line, size_t* capacity, int delimiter, void* stream) {
  const size_t old_capacity = capacity != nullptr ? *check_array_read(capacity) : 0;
  const ssize_t length = HEDDLE_LIBC(__getdelim)(check_array_read(line), capacity, delimiter,
                                                 check_input_stream(stream));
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

HEDDLE_WRAPPER(char*, getcwd, char* buffer, size_t capacity) {
  return check_string_write(HEDDLE_LIBC(getcwd)(buffer, capacity));
}

}  // namespace heddle::runtime
