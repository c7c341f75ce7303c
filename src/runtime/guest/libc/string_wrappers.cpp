// The functions of <string.h>, <strings.h> and <wchar.h> that strings.cpp does not implement.

#include <cctype>
#include <cstdlib>
#include <cwctype>
#include <functional>

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/process_variables.h"

namespace heddle::runtime {
namespace {

// A search reads `text` to the end of the match, or else to its terminator.
template <typename Character>
const Character* check_search(const Character* text, const Character* match, size_t match_length) {
  check_array_read(text, match != nullptr ? match - text + match_length : get_length(text) + 1);
  return match;
}

template <typename Character>
size_t check_scan(const Character* text, const Character* set, size_t length) {
  check_string_read(set);
  check_array_read(text, length + 1);
  return length;
}

// A comparison reads up to the first difference between the results of `fold`.
template <typename Character>
void check_comparison(const Character* left, const Character* right, size_t limit, auto fold) {
  size_t index = 0;
  while (index < limit && left[index] != 0 && fold(left[index]) == fold(right[index])) ++index;
  check_array_read(left, std::min(index + 1, limit));
  check_array_read(right, std::min(index + 1, limit));
}

int fold_case(char character) { return std::tolower(static_cast<uint8_t>(character)); }

// `rest` is where the tokenizer continues. It has overwritten a delimiter if that follows the
// token.
char* check_token(char* token, const char* rest) {
  if (check_string_read(token) == nullptr) return nullptr;
  if (char* end = token + get_length(token); end + 1 == rest) check_array_write(end);
  return token;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): Character is a type name.
#define HEDDLE_SUBSTRING_SEARCH(name, Character)                                            \
  HEDDLE_WRAPPER(const Character*, name, const Character* text, const Character* pattern) { \
    return check_search(text, HEDDLE_LIBC(name)(text, pattern),                             \
                        get_length(check_string_read(pattern)));                            \
  }
#define HEDDLE_SET_SEARCH(name, Character)                                              \
  HEDDLE_WRAPPER(const Character*, name, const Character* text, const Character* set) { \
    return check_search(text, HEDDLE_LIBC(name)(text, check_string_read(set)), 1);      \
  }
#define HEDDLE_FORWARD_SEARCH(name, Character)                                   \
  HEDDLE_WRAPPER(const Character*, name, const Character* text, int character) { \
    return check_search(text, HEDDLE_LIBC(name)(text, character), 1);            \
  }
#define HEDDLE_BACKWARD_SEARCH(name, Character)                                  \
  HEDDLE_WRAPPER(const Character*, name, const Character* text, int character) { \
    return HEDDLE_LIBC(name)(check_string_read(text), character);                \
  }
#define HEDDLE_SCAN(name, Character)                                          \
  HEDDLE_WRAPPER(size_t, name, const Character* text, const Character* set) { \
    return check_scan(text, set, HEDDLE_LIBC(name)(text, set));               \
  }
#define HEDDLE_COMPARISON(name, Character, fold)                             \
  HEDDLE_WRAPPER(int, name, const Character* left, const Character* right) { \
    check_comparison(left, right, kNoLengthLimit, fold);                     \
    return HEDDLE_LIBC(name)(left, right);                                   \
  }
#define HEDDLE_LIMITED_COMPARISON(name, Character, fold)                                   \
  HEDDLE_WRAPPER(int, name, const Character* left, const Character* right, size_t limit) { \
    check_comparison(left, right, limit, fold);                                            \
    return HEDDLE_LIBC(name)(left, right, limit);                                          \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_SUBSTRING_SEARCH(strstr, char)
HEDDLE_SUBSTRING_SEARCH(strcasestr, char)
HEDDLE_SUBSTRING_SEARCH(wcsstr, wchar_t)
HEDDLE_SET_SEARCH(strpbrk, char)
HEDDLE_SET_SEARCH(wcspbrk, wchar_t)
HEDDLE_FORWARD_SEARCH(index, char)
HEDDLE_FORWARD_SEARCH(strchrnul, char)
HEDDLE_FORWARD_SEARCH(rawmemchr, char)
HEDDLE_FORWARD_SEARCH(wcschr, wchar_t)
HEDDLE_BACKWARD_SEARCH(rindex, char)
HEDDLE_BACKWARD_SEARCH(wcsrchr, wchar_t)
HEDDLE_SCAN(strspn, char)
HEDDLE_SCAN(strcspn, char)
HEDDLE_SCAN(wcsspn, wchar_t)
HEDDLE_SCAN(wcscspn, wchar_t)
HEDDLE_COMPARISON(strcasecmp, char, fold_case)
HEDDLE_COMPARISON(strcoll, char, std::identity{})
HEDDLE_COMPARISON(strverscmp, char, std::identity{})
HEDDLE_COMPARISON(wcscmp, wchar_t, std::identity{})
HEDDLE_COMPARISON(wcscoll, wchar_t, std::identity{})
HEDDLE_COMPARISON(wcscasecmp, wchar_t, std::towlower)
HEDDLE_LIMITED_COMPARISON(strncasecmp, char, fold_case)
HEDDLE_LIMITED_COMPARISON(wcsncmp, wchar_t, std::identity{})
HEDDLE_LIMITED_COMPARISON(wcsncasecmp, wchar_t, std::towlower)

HEDDLE_WRAPPER(const char*, memmem, const char* data, size_t size, const char* pattern,
               size_t pattern_size) {
  const char* match = HEDDLE_LIBC(memmem)(data, size, pattern, pattern_size);
  check_array_read(pattern, pattern_size);
  check_array_read(data, match != nullptr ? match - data + pattern_size : size);
  return match;
}

HEDDLE_WRAPPER(const char*, memrchr, const char* data, int byte, size_t size) {
  const char* match = HEDDLE_LIBC(memrchr)(data, byte, size);
  const char* begin = match != nullptr ? match : data;
  check_array_read(begin, data + size - begin);
  return match;
}

HEDDLE_WRAPPER(char*, memccpy, char* destination, const char* source, int byte, size_t limit) {
  char* end = HEDDLE_LIBC(memccpy)(destination, source, byte, limit);
  const size_t size = end != nullptr ? end - destination : limit;
  check_array_read(source, size);
  check_array_write(destination, size);
  return end;
}

HEDDLE_WRAPPER(char*, stpncpy, char* destination, const char* source, size_t size) {
  return HEDDLE_LIBC(stpncpy)(check_array_write(destination, size), check_string_read(source, size),
                              size);
}

HEDDLE_WRAPPER(void, explicit_bzero, char* destination, size_t size) {
  HEDDLE_LIBC(explicit_bzero)(check_array_write(destination, size), size);
}

HEDDLE_WRAPPER(size_t, strxfrm, char* destination, const char* source, size_t capacity) {
  const size_t length = HEDDLE_LIBC(strxfrm)(destination, check_string_read(source), capacity);
  check_array_write(destination, std::min(length + 1, capacity));
  return length;
}

HEDDLE_WRAPPER(char*, strtok_r, char* text, const char* delimiters, char** rest) {
  char* token = HEDDLE_LIBC(strtok_r)(text, check_string_read(delimiters), check_array_write(rest));
  return check_token(token, *rest);
}

static LibcVariable<char*> strtok_rest asm("libc_strtok_state");
HEDDLE_PROCESS_VARIABLE(strtok_rest);

HEDDLE_REPLACEMENT(char*, strtok, char* text, const char* delimiters) {
  return wrap_strtok_r(text, delimiters, &strtok_rest.value);
}

HEDDLE_WRAPPER(char*, strsep, char** rest, const char* delimiters) {
  char* token = HEDDLE_LIBC(strsep)(check_array_write(rest), check_string_read(delimiters));
  return check_token(token, *rest);
}

HEDDLE_REPLACEMENT(size_t, wcsnlen, const wchar_t* text, size_t limit) {
  return get_length(check_string_read(text, limit), limit);
}

HEDDLE_REPLACEMENT(size_t, wcslen, const wchar_t* text) {
  return get_length(check_string_read(text));
}

HEDDLE_REPLACEMENT(void*, wmemmove, wchar_t* destination, const wchar_t* source, size_t count) {
  return __builtin_memmove(destination, source, count * sizeof(wchar_t));
}

HEDDLE_REPLACEMENT(void*, wmemcpy, wchar_t* destination, const wchar_t* source, size_t count) {
  return wrap_wmemmove(destination, source, count);
}

HEDDLE_WRAPPER(wchar_t*, wmemset, wchar_t* destination, wchar_t character, size_t count) {
  return HEDDLE_LIBC(wmemset)(check_array_write(destination, count), character, count);
}

HEDDLE_WRAPPER(int, wmemcmp, const wchar_t* left, const wchar_t* right, size_t count) {
  return HEDDLE_LIBC(wmemcmp)(check_array_read(left, count), check_array_read(right, count), count);
}

HEDDLE_WRAPPER(const wchar_t*, wmemchr, const wchar_t* data, wchar_t character, size_t count) {
  const wchar_t* match = HEDDLE_LIBC(wmemchr)(data, character, count);
  check_array_read(data, match != nullptr ? match - data + 1 : count);
  return match;
}

HEDDLE_WRAPPER(wchar_t*, wcscpy, wchar_t* destination, const wchar_t* source) {
  return check_string_write(HEDDLE_LIBC(wcscpy)(destination, check_string_read(source)));
}

HEDDLE_WRAPPER(wchar_t*, wcsncpy, wchar_t* destination, const wchar_t* source, size_t count) {
  return HEDDLE_LIBC(wcsncpy)(check_array_write(destination, count),
                              check_string_read(source, count), count);
}

HEDDLE_WRAPPER(wchar_t*, wcsncat, wchar_t* destination, const wchar_t* source, size_t limit) {
  wchar_t* end = destination + wrap_wcslen(destination);
  check_string_write(HEDDLE_LIBC(wcsncat)(end, check_string_read(source, limit), limit));
  return destination;
}

HEDDLE_REPLACEMENT(wchar_t*, wcscat, wchar_t* destination, const wchar_t* source) {
  return wrap_wcsncat(destination, source, kNoLengthLimit);
}

HEDDLE_WRAPPER(wchar_t*, wcsdup, const wchar_t* text) {
  return check_string_write(HEDDLE_LIBC(wcsdup)(check_string_read(text)));
}

// The source has at least one element per converted character, and the result is SIZE_MAX on an
// error.
HEDDLE_WRAPPER(size_t, mbstowcs, wchar_t* destination, const char* source, size_t capacity) {
  const size_t length = HEDDLE_LIBC(mbstowcs)(destination, source, capacity);
  check_string_read(source, destination != nullptr ? std::min(length + 1, capacity) : length + 1);
  check_array_write(destination, std::min(length + 1, capacity));
  return length;
}

HEDDLE_WRAPPER(size_t, wcstombs, char* destination, const wchar_t* source, size_t capacity) {
  const size_t length = HEDDLE_LIBC(wcstombs)(destination, source, capacity);
  check_string_read(source, destination != nullptr ? capacity / MB_CUR_MAX : kNoLengthLimit);
  check_array_write(destination, std::min(length + 1, capacity));
  return length;
}

}  // namespace heddle::runtime
