#include <gtest/gtest.h>

#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "execution/executor/binary_reader.h"
#include "execution/executor/factory.h"
#include "execution/executor/image_cache.h"
#include "execution/executor/memoization_policy.h"
#include "execution/executor/step_history.h"
#include "execution/program/elf_file.h"
#include "execution/program/shared_libraries.h"
#include "search/explorer/estimator.h"

namespace heddle {
namespace {

const std::vector<Prefix> kPrefixes = {{}, {{6, 1}}, {{5, 1}}, {{4, 1}}};
constexpr size_t kFaultIndex = 2;
constexpr uint32_t kTimeBudgetMs = 600'000;

Program make_scripted_program(const std::string& fault) {
  Program program{{.arguments = {fault}}};
  if (fault == "protocol_version_4") program.manifest.environment["PROTOCOL_VERSION"] = "4";
  const auto add_file = [&](const std::string& name, const std::filesystem::path& path) {
    ProgramFile file{name, compute_content_hash(read_file(path))};
    program.paths_by_hash[file.hash] = path;
    return file;
  };
  program.manifest.executable = add_file("scripted_runtime", RUNTIME_PATH);
  for (const SharedLibrary& library :
       list_shared_libraries({RUNTIME_PATH, ElfFile(RUNTIME_PATH).get_interpreter(), "."})) {
    program.manifest.libraries.push_back(add_file(library.name, library.path));
  }
  return program;
}

class ExecutorTest : public testing::TestWithParam<ExecutorKind> {
 protected:
  void start_executor(const std::string& fault) {
    executor_ = create_executor(make_scripted_program(fault), GetParam(), directory_.get_path());
  }

  void execute_all(const std::string& fault, std::span<const Prefix> prefixes = kPrefixes) {
    start_executor(fault);
    while (executions_.size() < prefixes.size()) {
      const auto batch =
          executor_->execute_schedules(prefixes.subspan(executions_.size()), kTimeBudgetMs);
      executions_.insert(executions_.end(), batch.begin(), batch.end());
    }
  }

  // Returns a letter per execution: diverged, blocked, memoized or replayed.
  std::string summarize_executions() const {
    std::string summary;
    for (const Execution& execution : executions_) {
      const Record& record = execution.record;
      summary += record.divergence      ? 'd'
                 : record.blocked_cause ? 'b'
                 : execution.is_reused  ? 'm'
                                        : 'r';
    }
    return summary;
  }

  void expect_recovery_from_failure(const std::string& fault) {
    EXPECT_THROW(execute_all(fault), Error);
    EXPECT_LE(executions_.size(), kFaultIndex);
    EXPECT_EQ(executor_->execute_schedules({&kPrefixes.back(), 1}, 0).at(0).record,
              Record{kPrefixes.back()});
  }

  TemporaryDirectory directory_;
  std::unique_ptr<Executor> executor_;
  std::vector<Execution> executions_;
};

class ReplayExecutorTest : public ExecutorTest {};
class AutoExecutorTest : public ExecutorTest {};

INSTANTIATE_TEST_SUITE_P(Both, ExecutorTest,
                         testing::Values(ExecutorKind::kAuto, ExecutorKind::kReplay));
INSTANTIATE_TEST_SUITE_P(Replay, ReplayExecutorTest, testing::Values(ExecutorKind::kReplay));
INSTANTIATE_TEST_SUITE_P(Auto, AutoExecutorTest, testing::Values(ExecutorKind::kAuto));

TEST_P(ExecutorTest, BugHasPortableTextAndOutput) {
  execute_all("assertion");
  const std::vector<Finding> expected = {{Outcome::kAssertion, "queue.c:12", "size \\xff== 2"}};
  std::vector<Finding> findings = executions_[kFaultIndex].record.findings;
  EXPECT_NE(findings.at(0).signature, "");
  findings[0].signature.clear();
  EXPECT_EQ(findings, expected);
  EXPECT_EQ(executions_[kFaultIndex].output, "size is 1");
}

// The Configuration of version 4 has no has_race_rules.
TEST_P(ExecutorTest, RuntimeWithAnotherMessageLayoutIsRefused) {
  try {
    execute_all("protocol_version_4");
    ADD_FAILURE() << "the executor has accepted the runtime";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kPermissionDenied);
    EXPECT_NE(std::string(error.what()).find("rebuild it"), std::string::npos) << error.what();
  }
}

TEST_P(ExecutorTest, ExecutionBeforeAnEstimateIsNoBestExample) {
  start_executor("many_assertions");
  executor_->execute_schedules({&kPrefixes[1], 1}, 0);
  executor_->execute_schedules({&kPrefixes[3], 1}, 0);
  estimate_tree(*executor_, {}, {.time_budget_ms = 1});
  EXPECT_EQ(executor_->execute_schedules({&kPrefixes[2], 1}, 0).at(0).output, "size is 1");
}

TEST_P(ExecutorTest, FailedExplanationOfADeviationIsNoResult) {
  const Prefix prefix = parse_prefix("5:stale0");
  EXPECT_THROW(execute_all("many_assertions", {&prefix, 1}), Error);
}

TEST_P(ExecutorTest, NondeterministicRootDivergesAtTheFirstDifferingStep) {
  execute_all("nondeterministic_root", std::vector<Prefix>(2));
  ASSERT_EQ(summarize_executions(), "dd");
  EXPECT_EQ(executions_[0].record.divergence->step, 2U);
}

TEST_P(ExecutorTest, RefusalBecomesABlockedRecord) {
  execute_all("refused");
  EXPECT_EQ(executions_[kFaultIndex].record.blocked_cause, "fork is not supported");
}

TEST_P(ExecutorTest, NoScheduleChangesTheDirectory) {
  execute_all("creates_file");
  for (const Execution& execution : executions_) {
    EXPECT_EQ(execution.record, Record{execution.record.prefix});
  }
  executor_.reset();
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
}

TEST_P(ExecutorTest, ReportedFailureIsNoRecord) { expect_recovery_from_failure("failed"); }
TEST_P(ExecutorTest, ProcessDeathIsNoRecord) { expect_recovery_from_failure("dies"); }
TEST_P(ExecutorTest, InvalidResponseIsNoRecord) { expect_recovery_from_failure("invalid_span"); }

TEST_P(ExecutorTest, CancellationEndsTheCurrentAndLaterCalls) {
  start_executor("blocks");
  executor_->execute_schedules({&kPrefixes.front(), 1}, 0);
  const std::jthread canceller([&] { executor_->cancel_execution(); });
  EXPECT_THROW(executor_->execute_schedules({&kPrefixes[kFaultIndex], 1}, 0), Error);
  EXPECT_THROW(executor_->execute_schedules({&kPrefixes.front(), 1}, 0), Error);
}

TEST_P(ExecutorTest, ProgramsOfOneBinaryShareItsImageAndItsProcesses) {
  const auto image_cache = std::make_shared<ImageCache>(directory_.get_path(), "");
  const auto run_root = [&](const std::string& fault) {
    const auto executor = create_executor(make_scripted_program(fault), GetParam(), image_cache);
    return executor->execute_schedules({&kPrefixes.front(), 1}, 0).front().record;
  };
  EXPECT_EQ(run_root("count_sessions").fingerprint, 1U);
  EXPECT_EQ(run_root("none").fingerprint, 0U);
  EXPECT_EQ(run_root("count_sessions").fingerprint, 3U);
}

TEST_P(ExecutorTest, ADamagedImageIsNotReused) {
  const auto image_cache = std::make_shared<ImageCache>(directory_.get_path(), "");
  const Program program = make_scripted_program("none");
  const ImageCache::Entry first = image_cache->get_image(program);
  EXPECT_EQ(image_cache->get_image(program).image.get_directory(), first.image.get_directory());
  std::filesystem::remove(first.image.get_directory() / first.image.get_executable_name());
  EXPECT_NE(image_cache->get_image(program).image.get_directory(), first.image.get_directory());
  EXPECT_THROW(image_cache->verify_image(first, VerificationDepth::kChangedFiles), Error);
}

TEST_P(ExecutorTest, RefusesAFileThatChangedAfterLoading) {
  Program program = make_scripted_program("none");
  const std::filesystem::path copy = directory_.get_path() / "copy";
  write_file_atomically(copy, read_file(RUNTIME_PATH) + "changed");
  program.paths_by_hash[program.manifest.executable.hash] = copy;
  executor_ = create_executor(program, GetParam(), directory_.get_path());
  EXPECT_THROW(executor_->execute_schedules(kPrefixes, 0), Error);
}

TEST_P(ReplayExecutorTest, ChildMustRepeatItsParentBeforeTheSwitch) {
  execute_all("differs_from_parent");
  ASSERT_EQ(summarize_executions(), "rrdr");
  EXPECT_EQ(executions_[kFaultIndex].record.divergence->step, 4U);
}

TEST_P(ReplayExecutorTest, ChildMayDifferFromTheSwitchOn) {
  execute_all("differs_after_switch");
  EXPECT_EQ(summarize_executions(), "rrrr");
}

TEST_P(ReplayExecutorTest, BlockedProcessIsKilled) { expect_recovery_from_failure("blocks"); }

TEST_P(AutoExecutorTest, ReplaysOnlyTheScheduleThatNeedsIt) {
  execute_all("needs_replay");
  EXPECT_EQ(summarize_executions(), "rmrm");
}

TEST_P(AutoExecutorTest, RestartsADeadMemoizer) {
  execute_all("memoizer_dies");
  EXPECT_EQ(summarize_executions(), "rrrm");
}

TEST_P(AutoExecutorTest, DiscardsAMemoizerWithADifferentRoot) {
  execute_all("inexact_memoizer");
  EXPECT_EQ(summarize_executions(), "rrrr");
}

TEST_P(AutoExecutorTest, DiscardsAMemoizerWithDifferentInitialMemory) {
  execute_all("different_memory");
  EXPECT_EQ(summarize_executions(), "rrrr");
}

TEST_P(AutoExecutorTest, BugThatDoesNotReplayIsADivergence) {
  execute_all("memoized_assertion");
  EXPECT_EQ(summarize_executions(), "rmdr");
}

TEST_P(AutoExecutorTest, StopsMemoizingWhenAllSchedulesNeedReplay) {
  execute_all("always_needs_replay", std::vector<Prefix>(36, kPrefixes.back()));
  const auto later =
      executor_->execute_schedules(std::vector<Prefix>(4, kPrefixes.back()), kTimeBudgetMs);
  EXPECT_FALSE(later.at(3).is_reused);
}

TEST(MemoizationCostsTest, ReplayWinsOnlyAfterTheWarmUp) {
  MemoizationCosts costs{
      .memoized_count = 10, .memoizing_cpu_seconds = 2, .replay_cpu_seconds = 0.1};
  EXPECT_FALSE(costs.is_replay_faster());
  costs.memoized_count = 100;
  costs.memoizing_cpu_seconds = 20;
  EXPECT_TRUE(costs.is_replay_faster());
  costs.memoized_count = 1000;
  EXPECT_FALSE(costs.is_replay_faster());
}

TEST(MemoizationCostsTest, ChecksTakeTwoPercentOfTheCpuTime) {
  MemoizationCosts costs{.memoizing_cpu_seconds = 101, .replay_cpu_seconds = 0.1};
  while (costs.is_check_due()) ++costs.check_count;
  EXPECT_EQ(costs.check_count, 20U);
}

TEST(StepHistoryTest, EvictsLeavesBeforeAncestors) {
  const std::vector<runtime_api::Step> steps(100);
  std::vector<runtime_api::Step> other_steps = steps;
  other_steps[95].value = 1;
  StepHistory history(4 * steps.size() * sizeof(runtime_api::Step));
  history.add_steps({}, steps);
  for (uint32_t step = 90; step > 10; --step) {
    history.add_steps({{step, 1}}, steps);
  }
  EXPECT_FALSE(history.find_mismatch({{90, 1}}, other_steps));
  EXPECT_TRUE(history.find_mismatch({{11, 1}}, other_steps));
  EXPECT_EQ(history.find_mismatch({{99, 1}}, other_steps).value().index, 95U);
}

TEST(BinaryReaderTest, ACrashOfItsProcessFailsOnlyOneQuery) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "truncated", read_file(RUNTIME_PATH).substr(0, 100));
  BinaryReader reader({directory.get_path(), RUNTIME_PATH});
  try {
    reader.find_frames(directory.get_path() / "truncated", 0);
    ADD_FAILURE() << "the query has succeeded";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kPermissionDenied) << error.what();
  }
  EXPECT_EQ(reader.read_section(RUNTIME_PATH, ".interp").c_str(),
            ElfFile(RUNTIME_PATH).get_interpreter());
}

}  // namespace
}  // namespace heddle
