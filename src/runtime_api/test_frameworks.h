// The test frameworks that the runtime and the loader of programs know. How a binary lists and
// selects its cases is in execution/executor/cases/case_adapter.h.
#pragma once

#include "runtime_api/frameworks/catch2.h"
#include "runtime_api/frameworks/doctest.h"
#include "runtime_api/frameworks/google_test.h"

namespace heddle::runtime_api {

inline constexpr std::array kTestFrameworks{&kGoogleTestTraits, &kCatch2Traits, &kDoctestTraits};

// Whether `predicate` holds for a text in the member `list` of any framework.
template <size_t kCapacity>
bool has_framework_text(TextList<kCapacity> TestFrameworkTraits::*list, auto predicate) {
  return std::ranges::any_of(kTestFrameworks, [&](const TestFrameworkTraits* framework) {
    return std::ranges::any_of(framework->*list, predicate);
  });
}

// Returns a mangled C++ name from its outermost namespace on, or an empty view for another name.
constexpr std::string_view get_qualified_name(std::string_view name) {
  if (!name.starts_with("_Z")) return {};
  if (name.starts_with("_ZTh")) {
    name.remove_prefix(std::min(name.find('_', 1), name.size()));  // A thunk.
  }
  return name.substr(std::min(name.find_first_not_of("_ZNKVROL"), name.size()));
}

constexpr bool is_standard_library_name(std::string_view name) {
  name = get_qualified_name(name);
  return name.starts_with('S') || name.starts_with("9__gnu_cxx") ||
         name.starts_with("10__cxxabiv1");
}

}  // namespace heddle::runtime_api
