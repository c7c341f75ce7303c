// What the runtime and the loader of programs know of each test framework. How a binary lists and
// selects its cases is in execution/executor/cases/case_adapter.h.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace heddle::runtime_api {

struct TestFrameworkTraits {
  // The lists end at their first empty element.
  template <size_t kSize>
  using Texts = std::array<std::string_view, kSize>;

  std::string_view name;
  std::string_view signature;  // A constant that occurs in each binary with the framework.
  Texts<2> library_prefixes;   // Of the file names of its shared libraries.
  std::string_view mangled_namespace;
  // Parts of the mangled names of the functions through which the program starts or ends it.
  Texts<6> entry_functions;
  // Parts of the mangled names of the framework's functions that run a case, a fixture or global
  // set-up. The program's own code may be inlined into those.
  Texts<7> case_functions;

  bool is_own_library(std::string_view file_name) const {
    return std::ranges::any_of(library_prefixes, [&](std::string_view prefix) {
      return !prefix.empty() && file_name.starts_with(prefix);
    });
  }
};

inline constexpr TestFrameworkTraits kGoogleTestTraits{
    .name = "GoogleTest",
    .signature = "[ RUN      ]",
    .library_prefixes = {"libgtest", "libgmock"},
    .mangled_namespace = "7testing",
    .entry_functions = {"8UnitTest3Run", "8UnitTest11GetInstance", "8UnitTestD", "12UnitTestImpl",
                        "InitGoogle", "MakeAndRegisterTestInfo"},
    .case_functions = {"4Test3Run", "TestBody", "CreateTest", "DeleteSelf", "IfSupportedINS_4Test",
                       "SetUp", "TearDown"}};

inline constexpr TestFrameworkTraits kCatch2Traits{.name = "Catch2",
                                                   .signature = "Catch",
                                                   .library_prefixes = {"libCatch2"},
                                                   .mangled_namespace = "5Catch",
                                                   .entry_functions = {"7Session", "7AutoReg"},
                                                   .case_functions = {"invoke"}};

inline constexpr TestFrameworkTraits kDoctestTraits{.name = "doctest",
                                                    .signature = "[doctest]",
                                                    .mangled_namespace = "7doctest",
                                                    .entry_functions = {"7Context", "7regTest"}};

inline constexpr std::array kTestFrameworks{&kGoogleTestTraits, &kCatch2Traits, &kDoctestTraits};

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
