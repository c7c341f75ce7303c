#pragma once

#include <functional>
#include <string>

#include "base/json.h"

namespace heddle {

// Returns serialize_json of `document` with an indentation of 2, where the array of
// `build_program(index)` replaces the null of its key "programs". A tree of 100,000 programs would
// take seconds and a gigabyte, so they are built and serialized one by one, on all cores.
std::string serialize_with_programs(const Json& document, size_t program_count,
                                    const std::function<Json(size_t index)>& build_program);

}  // namespace heddle
