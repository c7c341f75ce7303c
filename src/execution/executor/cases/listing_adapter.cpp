#include <set>

#include "execution/executor/cases/case_listing.h"

namespace heddle {
namespace {

// Ignores blank lines, indentation, repetitions, and a heading: a line that ends in a colon and
// precedes a more indented one, or that is the only line.
Lines parse_case_listing(const Lines& lines) {
  constexpr const char* kSpaces = " \t\r";
  Lines names;
  std::set<std::string> known_names;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    const size_t begin = line->find_first_not_of(kSpaces);
    if (begin == std::string::npos) continue;
    std::string name = line->substr(begin, line->find_last_not_of(kSpaces) + 1 - begin);
    const bool is_heading =
        name.ends_with(':') &&
        (line + 1 != lines.end() ? line[1].find_first_not_of(kSpaces) > begin : lines.size() == 1);
    if (!is_heading && known_names.insert(name).second) names.push_back(std::move(name));
  }
  return names;
}

std::string replace_case_placeholders(std::string argument, const std::string& name) {
  for (size_t index = 0; (index = argument.find(kCasePlaceholder, index)) != std::string::npos;
       index += name.size()) {
    argument.replace(index, kCasePlaceholder.size(), name);
  }
  return argument;
}

class ListingAdapter final : public CaseAdapter {
 public:
  ListingAdapter(Program program, CaseRunner& runner, Lines list_arguments, Lines case_arguments)
      : program_(std::move(program)),
        runner_(runner),
        list_arguments_(std::move(list_arguments)),
        case_arguments_(std::move(case_arguments)) {}

  Lines list_cases() override {
    const std::string listing =
        runner_.read_listing(program_, list_arguments_, /*checks_exit_code=*/true);
    if (listing.find('\0') != std::string::npos)
      reject_binary(program_, "lists a case with a NUL character");
    return names_ = parse_case_listing(split_lines(listing));
  }

  TestCase verify_case(size_t index) const override {
    TestCase test_case{names_[index], program_};
    for (const std::string& argument : case_arguments_) {
      test_case.program.manifest.arguments.push_back(
          replace_case_placeholders(argument, test_case.name));
    }
    return test_case;
  }

 private:
  const Program program_;
  CaseRunner& runner_;
  const Lines list_arguments_;
  const Lines case_arguments_;
  Lines names_;
};

}  // namespace

std::unique_ptr<CaseAdapter> create_listing_adapter(Program program, CaseRunner& runner,
                                                    Lines list_arguments, Lines case_arguments) {
  return std::make_unique<ListingAdapter>(std::move(program), runner, std::move(list_arguments),
                                          std::move(case_arguments));
}

}  // namespace heddle
