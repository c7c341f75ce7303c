// Copies structs to and from the messages of proto/stored.proto. To store a new field, add it to
// the message and to the struct's HEDDLE_MAP_STRUCT. Data that lacks a field reads as zero or
// empty.
#pragma once

#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "proto/stored.pb.h"
#include "search/chunk/bug_group.h"
#include "search/schedule/activity.h"
#include "search/schedule/binary_codec.h"
#include "search/schedule/fallback_reason.h"
#include "search/schedule/key_range.h"

namespace heddle {

// A specialization has `static void copy_fields(auto& native, auto& proto)`, which copies from the
// argument that is const.
template <typename Struct>
struct MessageMapping;

template <typename Native, typename Proto>
void copy_to_proto(const Native& native, Proto& proto) {
  if constexpr (std::is_same_v<Native, Prefix>) {
    proto = encode_key(native);
  } else if constexpr (std::is_scalar_v<Native> || std::is_same_v<Native, std::string>) {
    proto = static_cast<Proto>(native);
  } else if constexpr (requires { native.size(); }) {
    for (const auto& element : native) copy_to_proto(element, *proto.Add());
  } else {
    MessageMapping<Native>::copy_fields(native, proto);
  }
}

// Throws kCorruptData if a value does not fit its type.
template <typename Native, typename Proto>
void copy_from_proto(Native& native, const Proto& proto) {
  if constexpr (std::is_same_v<Native, Prefix>) {
    native = proto.empty() ? Prefix() : decode_key(proto);
  } else if constexpr (std::is_same_v<Native, Proto>) {
    native = proto;
  } else if constexpr (std::is_scalar_v<Native>) {
    native = decode_fields<Native>(encode_fields(proto));  // This checks the range.
  } else if constexpr (requires { typename Native::mapped_type; }) {
    native.clear();
    for (const auto& element : proto) {
      std::pair<typename Native::key_type, typename Native::mapped_type> entry;
      copy_from_proto(entry, element);
      native.insert(std::move(entry));
    }
  } else if constexpr (requires { native.size(); }) {
    native.clear();
    native.reserve(proto.size());
    for (const auto& element : proto) copy_from_proto(native.emplace_back(), element);
  } else {
    MessageMapping<Native>::copy_fields(native, proto);
  }
}

template <typename Field>
concept OptionalField = requires(Field field) {
  field.has_value();
};

// In copy_fields: copies between `expression` and the field `name` of `proto`.
#define HEDDLE_MAP_FIELD(expression, name)                                       \
  [](auto& field, auto& parent) {                                                \
    using Field = std::remove_cvref_t<decltype(field)>;                          \
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(parent)>>) { \
      const auto set_field = [](const auto& source, auto& target) {              \
        if constexpr (std::is_scalar_v<std::remove_cvref_t<decltype(source)>>) { \
          target.set_##name(static_cast<decltype(target.name())>(source));       \
        } else {                                                                 \
          copy_to_proto(source, *target.mutable_##name());                       \
        }                                                                        \
      };                                                                         \
      if constexpr (OptionalField<Field>) {                                      \
        if (field) set_field(*field, parent);                                    \
      } else {                                                                   \
        set_field(field, parent);                                                \
      }                                                                          \
    } else if constexpr (OptionalField<Field>) {                                 \
      field.reset();                                                             \
      if (parent.has_##name()) copy_from_proto(field.emplace(), parent.name());  \
    } else {                                                                     \
      copy_from_proto(field, parent.name());                                     \
    }                                                                            \
  }(expression, proto);

// Applies HEDDLE_MAP_FIELD to at most 40 members.
#define HEDDLE_MAP_PARENTHESES ()
#define HEDDLE_MAP_RESCAN_1(...) __VA_ARGS__
#define HEDDLE_MAP_RESCAN_4(...) \
  HEDDLE_MAP_RESCAN_1(HEDDLE_MAP_RESCAN_1(HEDDLE_MAP_RESCAN_1(__VA_ARGS__)))
#define HEDDLE_MAP_RESCAN_13(...) \
  HEDDLE_MAP_RESCAN_4(HEDDLE_MAP_RESCAN_4(HEDDLE_MAP_RESCAN_4(__VA_ARGS__)))
#define HEDDLE_MAP_RESCAN_40(...) \
  HEDDLE_MAP_RESCAN_13(HEDDLE_MAP_RESCAN_13(HEDDLE_MAP_RESCAN_13(__VA_ARGS__)))
#define HEDDLE_MAP_NEXT_MEMBERS() HEDDLE_MAP_MEMBERS
#define HEDDLE_MAP_MEMBERS(name, ...) \
  HEDDLE_MAP_FIELD(native.name, name) \
  __VA_OPT__(HEDDLE_MAP_NEXT_MEMBERS HEDDLE_MAP_PARENTHESES(__VA_ARGS__))

// Maps each listed member of `Struct` to the message field of the same name. The binding stops
// compiling if the list omits a member.
#define HEDDLE_MAP_STRUCT(Struct, ...)                      \
  template <>                                               \
  struct MessageMapping<Struct> {                           \
    static void copy_fields(auto& native, auto& proto) {    \
      { [[maybe_unused]] auto& [__VA_ARGS__] = native; }    \
      HEDDLE_MAP_RESCAN_40(HEDDLE_MAP_MEMBERS(__VA_ARGS__)) \
    }                                                       \
  }

template <typename Key, typename Value>
struct MessageMapping<std::pair<Key, Value>> {
  static void copy_fields(auto& native, auto& proto) {
    HEDDLE_MAP_FIELD(native.first, key)
    HEDDLE_MAP_FIELD(native.second, value)
  }
};

HEDDLE_MAP_STRUCT(ActivityTimes, times_us);
HEDDLE_MAP_STRUCT(Divergence, step, expected, actual);
HEDDLE_MAP_STRUCT(FallbackReason, cause, location);
HEDDLE_MAP_STRUCT(BugGroup, kind, location, schedule_count, prefix, preemption_count, fingerprint,
                  message, output, signature);

// The positional layout in summaries and results of format version 1. It never changes.
void visit_fields(BugGroup& bug, auto& visit) {
  visit(bug.kind, bug.location, bug.schedule_count, bug.prefix, bug.preemption_count,
        bug.fingerprint, bug.message, bug.output);
}

// Returns `header`, followed by `value` as a serialized Message.
template <typename Message>
std::string encode_message(std::string_view header, const auto& value) {
  google::protobuf::Arena arena;
  Message& message = *google::protobuf::Arena::CreateMessage<Message>(&arena);
  copy_to_proto(value, message);
  std::string bytes(header);
  message.AppendToString(&bytes);
  return bytes;
}

// Overwrites every member of `value`. Throws kCorruptData.
template <typename Message>
void decode_message(std::string_view bytes, auto& value) {
  google::protobuf::Arena arena;
  Message& message = *google::protobuf::Arena::CreateMessage<Message>(&arena);
  require_valid(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
                "a stored message cannot be parsed");
  copy_from_proto(value, message);
}

}  // namespace heddle
