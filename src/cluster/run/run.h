// A run as the catalog holds it: what was submitted, and its lifecycle state.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "search/schedule/settings.h"
#include "search/schedule/tree.h"

namespace heddle {

inline constexpr size_t kMaxProgramsPerRun = 100'000;
inline constexpr uint32_t kMaxRunBound = 1'000;
inline constexpr uint32_t kMaxRunPriority = 1'000;

// The parameters of a PCT search.
struct SampleSpec {
  uint32_t sample_count = 10'000;  // Per program.
  uint32_t depth = 5;
  uint64_t first_seed = 0;  // Of sample 0. sample_seed.h converts it from and to --seed.

  bool operator==(const SampleSpec&) const = default;
};

struct ProgramSpec {
  std::string name;
  TreeLimits limits;
  std::string manifest_id;  // The artifact ID of its manifest.
  // Copied from the manifest, for reports.
  ScheduleSettings settings;
  std::vector<std::string> uninstrumented_functions;
  bool is_skipped = false;  // A test case that skips itself.
  std::string reused_from;  // The ID of the run whose chunks were copied, or empty.
  std::string program_id;   // Empty if it equals manifest_id.
  // As compute_configuration_id returns it. Empty in a run of rules version 4 or earlier.
  std::string configuration_id;
  // As in Program. The counts are 0 in a run of rules version 5 or earlier.
  bool has_assertions = false;
  uint32_t source_file_count = 0;
  uint32_t ndebug_file_count = 0;
  std::string manifest_patch;  // For apply_manifest_patch; empty if the manifest is complete.

  const std::string& get_program_id() const {
    return program_id.empty() ? manifest_id : program_id;
  }
  bool operator==(const ProgramSpec&) const = default;
};

struct RunOptions {
  std::string label;                   // For listings, such as the suite's file name.
  std::optional<int64_t> deadline_ms;  // From the submission or the last resume.
  uint32_t priority = 1;               // Runs share the workers in proportion to their priorities.
  uint32_t max_slots = 0;              // The limit of --jobs on worker cores; 0 for none.
  bool fail_fast = false;
  bool use_replay_executor = false;
  std::optional<SampleSpec> sample;  // If set, the run samples schedules and covers nothing.
  std::string baseline_run_id;       // Empty without a baseline.
  std::string baseline_result_id;    // An artifact, as encode_baseline returns it.

  bool operator==(const RunOptions&) const = default;
};

// The values of these enumerations are stored.
enum class RunPhase : uint8_t {
  kExploring = 0,
  kStopping = 1,  // Workers flush their results, then the run is sealed.
  kSealed = 2,
  kDeleting = 3,  // Stored only by format version 1.
};
enum class StopReason : uint8_t { kNone = 0, kDeadline = 1, kCancelled = 2, kFailFast = 3 };

enum class RunStatus { kRunning, kComplete, kIncomplete };

struct ThroughputSample {
  int64_t unix_time_ms = 0;
  uint64_t schedule_count = 0;  // Cumulative.
};

// The totals of the last sealed generation.
struct RunSeal {
  std::string result_id;  // The artifact that holds the RunResult.
  int64_t finish_unix_time_ms = 0;
  bool is_complete = false;
  uint64_t schedule_count = 0;  // Explored or sampled.
  uint64_t bug_count = 0;
  uint64_t divergence_count = 0;
  uint64_t chunk_count = 0;
  bool reached_loop_limit = false;  // In any program.
  // The lowest max_loop_iterations of those programs. Empty in a run of rules version 4 or earlier.
  std::optional<uint32_t> lowest_loop_limit;
};

// The programs of a run that were submitted with equal limits.
struct LimitGroup {
  TreeLimits submitted_limits;
  TreeLimits limits;  // A resume can raise them.
  uint32_t program_count = 0;
  std::string first_name;
  uint32_t max_switch_step = 0;  // As in ScheduleSettings.
};

// Replaces a long list of programs in the catalog; see program_list.h.
struct ProgramListReference {
  std::string artifact_id;
  std::vector<LimitGroup> groups;
};

struct RunInfo {
  std::string run_id;
  RunOptions options;
  std::vector<ProgramSpec> programs;
  uint32_t semantics_version = kSemanticsVersion;  // Of the release that submitted the run.

  RunPhase phase = RunPhase::kExploring;
  StopReason stop_reason = StopReason::kNone;
  uint32_t generation = 1;  // A resume or a late conflicting record starts the next one.
  int64_t submit_unix_time_ms = 0;
  int64_t start_unix_time_ms = 0;  // Of the submission or the last resume.
  RunSeal seal;                    // If is_sealed(). While stopping, result_id is the status.
  std::vector<ThroughputSample> throughput;
  // If set, encode_run omits `programs`, and load_programs restores them.
  std::optional<ProgramListReference> program_list;
  // The workers that trials have shown to compute wrong records, and whose chunks still count.
  std::vector<std::string> faulty_workers;
  std::vector<std::string> excluded_workers;  // Their chunks do not count, and they get no work.
  // The storage groups besides the first that may have its chunks, ascending. A group is added
  // before any chunk goes to it, and is never removed.
  std::vector<uint32_t> storage_groups;
  // Of the submitter's certificate. Empty on one machine, and for a run of release e407710.
  std::string owner_name;
  std::string team_name;

  bool is_sealed() const { return phase >= RunPhase::kSealed; }
  RunStatus get_status() const {
    if (!is_sealed()) return RunStatus::kRunning;
    return seal.is_complete ? RunStatus::kComplete : RunStatus::kIncomplete;
  }
};

// Returns "running", "complete" or "incomplete".
std::string_view get_status_name(RunStatus status);

// Whether `text` has 1 to 64 characters, all lowercase letters, digits or hyphens.
bool is_run_id(std::string_view text);

// These two do not need load_programs.
std::vector<LimitGroup> list_limit_groups(const RunInfo& run);
size_t count_programs(const RunInfo& run);

// Throws kInvalidInput if `run` is malformed or exceeds a limit.
void validate_run(const RunInfo& run);

// Throws kInvalidInput, with the remedy, unless this release can execute the programs of `run`.
void check_semantics_version(const RunInfo& run);

// Returns the index of the program `name`; an empty `name` selects the only program. Throws
// kInvalidInput with the valid names.
uint32_t find_program_index(const RunInfo& run, const std::string& name);

// The limits of each program, for RunVerifier.
std::vector<TreeLimits> list_tree_limits(const RunInfo& run);

// The error for an answer that depends on the absence of chunks, without a caught-up majority.
// `group_fault` is as in RunVerifier::get_group_fault.
Error make_catch_up_error(const std::string& group_fault = "");

// The versioned binary form. decode_run throws kCorruptData.
std::string encode_run(const RunInfo& run);
RunInfo decode_run(std::string_view bytes);

}  // namespace heddle
