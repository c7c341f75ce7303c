#include "frontend/suite/suite.h"

#include <gtest/gtest.h>

#include "base/file.h"

namespace heddle {
namespace {

Suite parse_layered_suite(const SuiteOptions& overrides) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "suite.toml";
  write_file_atomically(path, R"(
    bound = 1
    deadline = "8h"
    files = ["shared.bin"]
    env = { LEVEL = "error", MODE = "fast" }

    [[program]]
    command = ["build/inherits"]

    [[program]]
    name = "overrides"
    command = ["build/test", "--threads", "4"]
    bound = 3
    max_switches = 5
    race_check = false
    files = ["own.bin"]
    env = { LEVEL = "debug" }
  )");
  return read_suite_file(path, overrides);
}

TEST(Suite, ProgramInheritsTopLevelSettings) {
  const Suite suite = parse_layered_suite({});
  EXPECT_EQ(suite.options.deadline_ms, 8 * 3'600'000);
  const SuiteProgram& program = suite.programs.at(0);
  EXPECT_EQ(program.name, "inherits");
  EXPECT_EQ(program.options.bound, 1U);
  EXPECT_EQ(program.options.max_switches, std::nullopt);
  EXPECT_EQ(program.options.race_check, true);
}

TEST(Suite, ProgramReplacesValuesAndExtendsLists) {
  const ProgramOptions options = parse_layered_suite({}).programs.at(1).options;
  EXPECT_EQ(options.bound, 3U);
  EXPECT_EQ(options.race_check, false);
  EXPECT_EQ(options.files, (std::vector<std::string>{"shared.bin", "own.bin"}));
  EXPECT_EQ(options.environment.at("LEVEL"), "debug");
  EXPECT_EQ(options.environment.at("MODE"), "fast");
}

TEST(Suite, CommandLineOverridesBothLevels) {
  const Suite suite = parse_layered_suite({.deadline_ms = 5, .program = {.bound = 0}});
  EXPECT_EQ(suite.options.deadline_ms, 5);
  EXPECT_EQ(suite.programs.at(0).options.bound, 0U);
  EXPECT_EQ(suite.programs.at(1).options.bound, 0U);
  EXPECT_EQ(suite.programs.at(1).options.max_switches, 5U);
}

}  // namespace
}  // namespace heddle
