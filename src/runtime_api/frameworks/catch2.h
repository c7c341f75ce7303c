#pragma once

#include "runtime_api/frameworks/traits.h"

namespace heddle::runtime_api {

inline constexpr TestFrameworkTraits kCatch2Traits{
    .name = "Catch2",
    .signature = "Catch",
    .library_prefixes = {{"libCatch2"}},
    .mangled_namespace = "5Catch",
    .archive_symbol_prefix = "_ZN5Catch7AutoReg",
    .entry_functions = {{"7Session", "7AutoReg"}},
    .case_functions = {{"invoke"}},
    .generated_name_prefixes = {{"CATCH2_INTERNAL_", "C_A_T_C_H_"}},
    .failure_separators = {{": FAILED:\n"}},
    .exception_phrase = "unexpected exception with message",
    .exception_headings = {{"unexpected exception with message:",
                            "unexpected exception with messages:"}},
    .failure_terminators = {{"========", "--------"}},
    .expected_failure_summary = {{"assertions: ", " failed as expected"}}};

}  // namespace heddle::runtime_api
