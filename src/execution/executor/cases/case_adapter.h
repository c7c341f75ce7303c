// How the binary of a test framework lists its cases, and how a command selects one of them.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "execution/executor/cases/case_runner.h"

namespace heddle {

struct TestCase {
  std::string name;  // Such as "QueueTest.PushAndPop".
  Program program;
  bool is_skipped = false;  // The case skips itself in the root schedule.
};

// An adapter serves one program. Its methods throw kInvalidInput, and verify_case is thread-safe.
class CaseAdapter {
 public:
  virtual ~CaseAdapter() = default;

  // Returns the names of the enabled cases that the program's arguments select. Call it first.
  virtual std::vector<std::string> list_cases() = 0;
  // Returns the case `index` of that list. Throws if its program would not run exactly that case.
  virtual TestCase verify_case(size_t index) const = 0;
  // False if verify_case may change the name.
  virtual bool has_final_names() const { return true; }
};

// `runner` must outlive the adapter.
std::unique_ptr<CaseAdapter> create_google_test_adapter(Program program, CaseRunner& runner);
std::unique_ptr<CaseAdapter> create_catch2_adapter(Program program, CaseRunner& runner);
std::unique_ptr<CaseAdapter> create_doctest_adapter(Program program, CaseRunner& runner);

inline constexpr std::string_view kCasePlaceholder = "{case}";

// For any framework. With `list_arguments`, the program prints a case per line. With
// `case_arguments`, in which the case replaces each kCasePlaceholder, it runs that case.
std::unique_ptr<CaseAdapter> create_listing_adapter(Program program, CaseRunner& runner,
                                                    std::vector<std::string> list_arguments,
                                                    std::vector<std::string> case_arguments);

// Returns the adapter of the framework whose texts the binaries of `program` contain. Returns null
// if there is none, or if its arguments may already select a case.
std::unique_ptr<CaseAdapter> detect_case_adapter(const Program& program, CaseRunner& runner);

}  // namespace heddle
