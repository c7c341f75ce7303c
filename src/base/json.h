// Conversions for the JSON formats. This header is expensive to compile.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

namespace heddle {

using Json = nlohmann::ordered_json;

// An object from members with distinct keys. The constructor of Json would build an array for each
// member, search for each key, and copy all members whenever the object grows.
struct JsonObject {
  struct Member {
    const char* key;
    mutable Json value;  // It is moved out of the initializer list.
  };

  JsonObject(std::initializer_list<Member> members) {
    auto& object = json.get_ref<Json::object_t&>();
    object.reserve(members.size() + kSpareMemberCount);
    for (const Member& member : members) object.emplace_back(member.key, std::move(member.value));
  }

  static constexpr size_t kSpareMemberCount = 3;
  Json json = Json::object();
};

template <typename Value>
Json convert_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

inline Json convert_to_seconds(std::optional<int64_t> duration_ms) {
  return duration_ms ? Json(static_cast<double>(*duration_ms) / 1e3) : Json();
}

// Program output may be invalid UTF-8, which becomes U+FFFD.
inline std::string serialize_json(const Json& json, int indentation) {
  return json.dump(indentation, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

template <typename Element, typename Convert>
Json build_json_array(const std::vector<Element>& elements, Convert convert) {
  Json array = Json::array();
  for (const Element& element : elements) array.push_back(convert(element));
  return array;
}

}  // namespace heddle
