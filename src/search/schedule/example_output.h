// The stored output of a bug's example: the explanations of its deviations, then what the program
// wrote. Explanations take a run with stacks, so only the examples have them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct ExampleOutput {
  // Precedes each explanation. It sorts first, so a tally prefers an output with explanations.
  static constexpr std::string_view kMarker{"\0deviation ", 11};

  std::vector<std::string> deviations;  // Each is one line.
  std::string program_output;

  std::string encode_output() const {
    std::string bytes;
    for (const std::string& line : deviations) bytes.append(kMarker).append(line).push_back('\n');
    return bytes + program_output;
  }

  static ExampleOutput decode_output(std::string_view bytes) {
    ExampleOutput output;
    while (bytes.starts_with(kMarker) && bytes.find('\n') != std::string_view::npos) {
      bytes.remove_prefix(kMarker.size());
      bytes.remove_prefix(output.deviations.emplace_back(bytes.substr(0, bytes.find('\n'))).size() +
                          1);
    }
    output.program_output = bytes;
    return output;
  }
};

}  // namespace heddle
