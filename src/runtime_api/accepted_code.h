// The code and the variables of one binary whose races the user accepts. Their accesses are steps.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace heddle::runtime_api {

// Each vector has the begin and end of each of its ranges, as ascending addresses in the file.
struct AcceptedCode {
  std::string library_name;  // Empty for the executable.
  // What race: rules match. They also cover the functions that this code calls.
  std::vector<uint64_t> stack_boundaries;
  std::vector<uint64_t> top_boundaries;  // What race_top: rules match.
  // The functions with no_sanitize("thread").
  std::vector<uint64_t> unsanitized_boundaries;
  std::vector<uint64_t> variable_boundaries;  // The global variables that race: rules match.

  bool operator==(const AcceptedCode&) const = default;
  void visit_fields(auto& visit) {
    visit(library_name, stack_boundaries, top_boundaries, unsanitized_boundaries,
          variable_boundaries);
  }
};

}  // namespace heddle::runtime_api
