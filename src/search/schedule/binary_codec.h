// The canonical binary encoding of stored values. Records are compared and chunks are named by the
// hash of their bytes, which Protobuf does not keep stable.
//
// Integers, booleans and enumerations are LEB128 varints. Strings, vectors and maps have a size
// first, and an optional has a boolean first. A struct lists its fields in a member visit_fields,
// or in a free function visit_fields(value, visit).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/error.h"
#include "search/schedule/record.h"

namespace heddle {

void visit_fields(PrefixEntry& value, auto& visit) { visit(value.step, value.choice); }
void visit_fields(Finding& value, auto& visit) { visit(value.kind, value.location, value.message); }
void visit_fields(Divergence& value, auto& visit) {
  visit(value.step, value.expected, value.actual);
}
template <typename First, typename Second>
void visit_fields(std::pair<First, Second>& value, auto& visit) {
  visit(value.first, value.second);
}
void visit_fields(auto& value, auto& visit) requires requires { value.visit_fields(visit); }
{ value.visit_fields(visit); }

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_corrupt_data(const char* cause) {
  throw Error(ErrorCode::kCorruptData, std::string("malformed data: ") + cause);
}

// Throws kCorruptData with `cause` unless `condition` holds.
inline void require_valid(bool condition, const char* cause) {
  if (!condition) throw_corrupt_data(cause);
}

inline constexpr size_t kMaxVarintBytes = 10;

// Returns the end of the written bytes.
inline char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

class BinaryWriter {
 public:
  explicit BinaryWriter(std::string& output) : output_(output) {}
  void operator()(const auto&... fields) { (write_field(fields), ...); }

 private:
  template <typename Field>
  void write_field(const Field& field) {
    if constexpr (std::is_integral_v<Field> || std::is_enum_v<Field>) {
      std::array<char, kMaxVarintBytes> buffer;
      const char* end = write_varint(buffer.data(), static_cast<uint64_t>(field));
      for (const char* byte = buffer.data(); byte != end; ++byte) output_.push_back(*byte);
    } else if constexpr (std::is_convertible_v<Field, std::string_view>) {
      write_field(field.size());
      output_.append(field);
    } else if constexpr (requires { field.has_value(); }) {
      write_field(field.has_value());
      if (field) write_field(*field);
    } else if constexpr (requires { field.size(); }) {
      write_field(field.size());
      for (const auto& element : field) write_field(element);
    } else {
      visit_fields(const_cast<Field&>(field), *this);
    }
  }

  std::string& output_;
};

// Every method throws kCorruptData on malformed input.
class BinaryReader {
 public:
  explicit BinaryReader(std::string_view input = {}) : input_(input) {}
  void operator()(auto&... fields) { (read_field(fields), ...); }

  bool empty() const { return input_.empty(); }
  std::string_view get_remainder() const { return input_; }

  uint8_t read_byte() { return static_cast<uint8_t>(read_bytes(1)[0]); }

  std::string_view read_bytes(uint64_t size) {
    require_valid(size <= input_.size(), "the input is truncated");
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  uint64_t read_varint() {
    uint64_t value = read_byte();
    if (value < 0x80) [[likely]]
      return value;
    value &= 0x7f;
    for (int shift = 7; shift < 64; shift += 7) {
      const uint64_t byte = read_byte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw_corrupt_data("a varint exceeds 64 bits");
  }

 private:
  template <typename Field>
  void read_field(Field& field) {
    if constexpr (std::is_integral_v<Field> || std::is_enum_v<Field>) {
      const uint64_t value = read_varint();
      field = static_cast<Field>(value);
      require_valid(static_cast<uint64_t>(field) == value, "an integer is out of range");
      if constexpr (std::is_same_v<Field, Outcome>) {
        require_valid(field <= kLastOutcome, "an outcome is unknown");
      }
    } else if constexpr (std::is_convertible_v<Field, std::string_view>) {
      field = read_bytes(read_varint());
    } else if constexpr (requires { field.has_value(); }) {
      field.reset();
      if (read_varint() != 0) read_field(field.emplace());
    } else if constexpr (requires { field.size(); }) {
      field.clear();
      for (uint64_t count = read_varint(); count > 0; --count) read_element(field);
    } else {
      visit_fields(field, *this);
    }
  }

  template <typename Container>
  void read_element(Container& container) {
    allocated_bytes_ += sizeof(typename Container::value_type);
    require_valid(allocated_bytes_ <= kMaxAllocatedBytes, "the decoded value is too large");
    if constexpr (requires { typename Container::mapped_type; }) {
      typename Container::key_type key{};
      read_field(key);
      read_field(container[key]);
    } else {
      read_field(container.emplace_back());
    }
  }

  static constexpr size_t kMaxAllocatedBytes = size_t{256} << 20;

  std::string_view input_;
  size_t allocated_bytes_ = 0;
};

std::string encode_fields(const auto&... fields) {
  std::string bytes;
  BinaryWriter{bytes}(fields...);
  return bytes;
}

// Decodes one value that fills `bytes`.
template <typename Value>
Value decode_fields(std::string_view bytes) {
  Value value{};
  BinaryReader reader(bytes);
  reader(value);
  require_valid(reader.empty(), "the input has trailing bytes");
  return value;
}

}  // namespace heddle
