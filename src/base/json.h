// Conversions for the JSON formats. This header is expensive to compile.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

namespace heddle {

using Json = nlohmann::ordered_json;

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
