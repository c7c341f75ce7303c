#include "runtime/guest/libc/format_strings.h"

#include <cstdlib>
#include <span>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// Arguments are numbered from 1, and 0 stands for none.
struct Conversion {
  size_t argument_number = 0;
  size_t precision_argument_number = 0;
  size_t limit = kNoLengthLimit;  // The precision of printf or the width of scanf.
  size_t integer_size = sizeof(int);
  bool is_long_double = false;
  bool is_allocating = false;
  int specifier = 0;

  bool is_wide() const {
    return integer_size == sizeof(long) || specifier == 'S' || specifier == 'C';
  }
};

bool is_one_of(int character, const char* set) {
  while (*set != 0 && *set != character) ++set;
  return *set != 0;
}

bool is_floating_point(const Conversion& conversion) {
  return is_one_of(conversion.specifier, "aAeEfFgG");
}

// Parsing ends at an unknown conversion, since the types of later arguments are unknown then.
template <typename Character>
class FormatParser {
 public:
  explicit FormatParser(const Character* format) : next_(format) {}

  bool parse_print_conversion(Conversion& conversion) {
    if (!start_conversion(conversion)) return false;
    while (skip_one_of("-+ #0'I")) {
    }
    if (skip_one_of("*")) take_argument(parse_position());
    parse_number();
    if (skip_one_of(".")) {
      if (skip_one_of("*")) conversion.precision_argument_number = take_argument(parse_position());
      conversion.limit = parse_number();
    }
    return finish_conversion(conversion, true, "%m");
  }

  bool parse_scan_conversion(Conversion& conversion) {
    if (!start_conversion(conversion)) return false;
    bool is_assigned = true;
    while (skip_one_of("*'I")) is_assigned &= next_[-1] != '*';
    if (const size_t width = parse_number()) conversion.limit = width;
    conversion.is_allocating = skip_one_of("m");
    if (!finish_conversion(conversion, is_assigned, "%[")) return false;
    if (conversion.specifier != '[') return true;
    skip_one_of("^");
    skip_one_of("]");
    return skip_past(']');
  }

 private:
  bool start_conversion(Conversion& conversion) {
    if (!skip_past('%')) return false;
    conversion = {.argument_number = parse_position()};
    return true;
  }

  bool finish_conversion(Conversion& conversion, bool has_argument, const char* other_specifiers) {
    while (skip_one_of("h")) conversion.integer_size /= 2;
    if (skip_one_of("w")) {
      const bool is_fast_type = skip_one_of("f");
      conversion.integer_size = parse_number() / CHAR_BIT;
      if (is_fast_type && conversion.integer_size > 1) conversion.integer_size = sizeof(long);
    }
    while (skip_one_of("lLqjzZt")) {
      conversion.is_long_double =
          conversion.integer_size == sizeof(long) || is_one_of(next_[-1], "Lq");
      conversion.integer_size = sizeof(long);
    }
    if (!skip_one_of("diuxsXobBpncCSaAeEfFgG") && !skip_one_of(other_specifiers)) return false;
    conversion.specifier = static_cast<uint8_t>(next_[-1]);
    conversion.argument_number = has_argument && !is_one_of(conversion.specifier, "%m")
                                     ? take_argument(conversion.argument_number)
                                     : 0;
    return true;
  }

  bool skip_one_of(const char* set) {
    const bool is_found = is_one_of(*next_, set);
    next_ += is_found ? 1 : 0;
    return is_found;
  }

  bool skip_past(char character) {
    while (*next_ != 0) {
      if (*next_++ == character) return true;
    }
    return false;
  }

  size_t parse_number() {
    size_t number = 0;
    while (*next_ >= '0' && *next_ <= '9') number = 10 * number + (*next_++ - '0');
    return number;
  }

  // Parses "N$", or returns 0.
  size_t parse_position() {
    const Character* start = next_;
    const size_t number = parse_number();
    if (skip_one_of("$")) return number;
    next_ = start;
    return 0;
  }

  size_t take_argument(size_t position) { return position != 0 ? position : ++argument_count_; }

  const Character* next_;
  size_t argument_count_ = 0;
};

void* get_scan_argument(va_list arguments, size_t number) {
  va_list copy;
  va_copy(copy, arguments);
  void* pointer = nullptr;
  for (; number != 0; --number) pointer = va_arg(copy, void*);
  va_end(copy);
  return pointer;
}

void check_scan_operand(const Conversion& conversion, void* operand) {
  if (conversion.is_allocating) operand = *check_array_write(static_cast<void**>(operand));
  if (is_one_of(conversion.specifier, "cC")) {
    const size_t count = conversion.limit != kNoLengthLimit ? conversion.limit : 1;
    heddle_check_write(operand, count * (conversion.is_wide() ? sizeof(wchar_t) : 1));
  } else if (!is_one_of(conversion.specifier, "sS[")) {
    // float and double have the sizes of int and long.
    const bool is_long_double = is_floating_point(conversion) && conversion.is_long_double;
    const size_t size = is_long_double ? sizeof(long double) : conversion.integer_size;
    heddle_check_write(operand, conversion.specifier == 'p' ? sizeof(void*) : size);
  } else if (conversion.is_wide()) {
    check_string_write(static_cast<wchar_t*>(operand));
  } else {
    check_string_write(static_cast<char*>(operand));
  }
}

// `values` has the integers and pointers by argument number.
void check_print_operand(const Conversion& conversion, const uint64_t* values) {
  const uint64_t operand = values[conversion.argument_number];
  size_t limit = conversion.limit;
  if (conversion.precision_argument_number != 0) {
    const auto precision = static_cast<int>(values[conversion.precision_argument_number]);
    limit = precision < 0 ? kNoLengthLimit : precision;
  }
  if (conversion.specifier == 'n') {
    heddle_check_write(to_pointer(operand), conversion.integer_size);
  } else if (conversion.is_wide()) {
    // The precision may count bytes of output.
    check_string_read(to_pointer<wchar_t>(operand), limit / MB_CUR_MAX);
  } else {
    check_string_read(to_pointer<char>(operand), limit);
  }
}

}  // namespace

template <typename Character>
void check_print_arguments(const Character* format, va_list arguments) {
  if (check_string_read(format) == nullptr) return;
  const auto has_operand = [](const Conversion& conversion) {
    return is_one_of(conversion.specifier, "sSn");
  };
  Conversion conversion;
  size_t count = 0;
  for (FormatParser parser(format); parser.parse_print_conversion(conversion);) {
    if (has_operand(conversion)) {
      count = std::max({count, conversion.argument_number, conversion.precision_argument_number});
    }
  }
  if (count == 0 || count > get_length(format)) return;

  // Each element is first the size of a floating-point argument or 0, and then the value.
  auto* values = static_cast<uint64_t*>(__builtin_alloca((count + 1) * sizeof(uint64_t)));
  std::fill_n(values, count + 1, 0);
  for (FormatParser parser(format); parser.parse_print_conversion(conversion);) {
    if (is_floating_point(conversion) && conversion.argument_number <= count) {
      values[conversion.argument_number] =
          conversion.is_long_double ? sizeof(long double) : sizeof(double);
    }
  }
  va_list copy;
  va_copy(copy, arguments);
  for (uint64_t& value : std::span(values + 1, count)) {
    if (value == sizeof(long double)) va_arg(copy, long double);
    if (value == sizeof(double)) va_arg(copy, double);
    value = value == 0 ? va_arg(copy, uint64_t) : 0;
  }
  va_end(copy);
  for (FormatParser parser(format); parser.parse_print_conversion(conversion);) {
    if (has_operand(conversion)) check_print_operand(conversion, values);
  }
}

template <typename Character>
void check_scan_arguments(const Character* format, va_list arguments, int assigned_count) {
  if (check_string_read(format) == nullptr) return;
  Conversion conversion;
  // Whether the call has reached a %n after the last assignment is unknown.
  for (FormatParser parser(format);
       assigned_count > 0 && parser.parse_scan_conversion(conversion);) {
    if (conversion.argument_number == 0) continue;
    check_scan_operand(conversion, get_scan_argument(arguments, conversion.argument_number));
    if (conversion.specifier != 'n') --assigned_count;
  }
}

template void check_print_arguments(const char*, va_list);
template void check_print_arguments(const wchar_t*, va_list);
template void check_scan_arguments(const char*, va_list, int);
template void check_scan_arguments(const wchar_t*, va_list, int);

}  // namespace heddle::runtime
