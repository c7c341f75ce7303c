#pragma once

#include "runtime_api/frameworks/traits.h"

namespace heddle::runtime_api {

inline constexpr TestFrameworkTraits kGoogleTestTraits{
    .name = "GoogleTest",
    .signature = "[ RUN      ]",
    .library_prefixes = {{"libgtest", "libgmock"}},
    .mangled_namespace = "7testing",
    .archive_symbol_prefix = "_ZN7testing8UnitTest",
    .entry_functions = {{"8UnitTest3Run", "8UnitTest11GetInstance", "8UnitTestD", "12UnitTestImpl",
                         "InitGoogle", "MakeAndRegisterTestInfo"}},
    .case_functions = {{"4Test3Run", "TestBody", "CreateTest", "DeleteSelf", "IfSupportedINS_4Test",
                        "SetUp", "TearDown"}},
    .capture_functions = {{"14CapturedStream", "CaptureStream", "CaptureStd", "GetCapturedSt"}},
    .failure_separators = {{": Failure\n"}},
    .exception_phrase = "C++ exception ",
    .failure_terminators = {{"[  FAILED  ]"}}};

}  // namespace heddle::runtime_api
