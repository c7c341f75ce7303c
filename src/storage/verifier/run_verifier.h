// The verifier: the only code that declares a program complete. docs/contributors/verifier.md has
// the argument.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "search/schedule/key_range.h"
#include "search/schedule/pass.h"
#include "search/schedule/tree.h"
#include "storage/ledger/ledger_client.h"
#include "storage/verifier/program_result.h"

namespace heddle {

// The verified state of one pass of one program. The free ranges are the gaps of `covered`, without
// `blocked` unless those are to be retried.
struct PassCoverage {
  RangeSet covered;  // Needs no more work. It includes the subtrees of diverged records.
  RangeSet blocked;  // In the subtree of a blocked record, and not in `covered`.
  uint64_t schedule_count = 0;
};

// How far the passes of one program have got by prefix length.
struct LengthProgress {
  std::optional<uint32_t> completed_switches;
  uint64_t completed_count = 0;            // The schedules with at most that many prefix entries.
  uint64_t next_length_count = 0;          // All schedules with one entry more.
  uint64_t next_length_covered_count = 0;  // A lower bound on those of them that are covered.
  uint64_t schedule_count = 0;             // A lower bound on all covered schedules.
};

struct SealedResult {
  std::string artifact_id;  // Of encode_run_result(result). The seal stores it.
  RunResult result;
};

enum class ListingKind : uint8_t { kSchedules, kUnexplored };

struct ListingRequest {
  ListingKind kind = ListingKind::kSchedules;
  uint32_t program_index = 0;
  // Writes one JSON object per line, with `program_name` and, for a schedule, its whole record.
  bool is_json = false;
  std::string program_name;
  // From RunResult::chunk_set_ids; needs no refresh. If empty, the refreshed chunks are listed.
  std::string chunk_set_id;
  // Receives whole output lines in key order, off the loop, one call at a time. It may block.
  // Returning false ends the listing early and successfully.
  std::function<bool(std::string_view lines)> write_lines;
  // For kUnexplored: one line per run of consecutive siblings with one state.
  bool lists_ranges = false;
};

struct ChunkSummary;
struct RecordConflict;

// Both functions run during a refresh, and on_conflict also at the end of an audit.
struct VerifierObserver {
  std::function<void(const ChunkSummary&)> on_chunk;
  std::function<void(uint32_t program_index, PassId, const RecordConflict&)> on_conflict;
};

// A segment also reads about 20 chunks for its first key, and takes about half a second.
inline constexpr uint64_t kAuditSegmentBytes = uint64_t{32} << 20;

// Follows one run's chunks. Keep it alive: each refresh reads only the summaries of new chunks.
// Asynchronous calls take effect in call order, but none waits for the audit of an earlier one.
// Callbacks never run before the call returns or after destruction. A callback may destroy the
// verifier. `ledger` must outlive it.
class RunVerifier {
 public:
  // `limits` has one element per program. Raised limits need a new verifier, which counts the
  // chunks of the lower ones too.
  RunVerifier(LedgerClient& ledger, std::string run_id, std::vector<TreeLimits> limits,
              uint64_t audit_segment_bytes = kAuditSegmentBytes);
  ~RunVerifier();

  // Call these two before the first refresh. The chunks of the excluded workers count for nothing.
  void exclude_workers(std::vector<std::string> worker_names);
  void set_observer(VerifierObserver observer);

  // Sets the groups that the run's record lists, for the refreshes that start afterwards.
  void set_storage_groups(GroupNumbers numbers);

  // Takes in the chunks that are on a majority. The value tells whether a caught-up majority of
  // each group answered, so that every chunk acknowledged before the call is included. If it is
  // false, the coverage is good for assigning work, but no result may be sealed.
  void refresh_chunks(Callback<bool> on_done);
  // If the last refresh has not read one of the further groups, the cause; else "".
  const std::string& get_group_fault() const;

  // The coverage summary. The samples of a sampling run are in pass 0.
  const PassCoverage& get_coverage(uint32_t program_index, PassId pass) const;
  const LengthProgress& get_length_progress(uint32_t program_index) const;
  bool has_blocked_record(uint32_t program_index) const;
  bool has_bug() const;
  bool has_sampled_bug() const;  // has_bug omits the bugs of interleaved samples.
  // Returns the indexes of the programs whose summary has changed since the last call.
  std::set<uint32_t> take_changed_programs();
  uint64_t get_chunk_count() const;

  // The result for live status. Its schedule counts are exact, except that they can include the
  // subtrees of divergences that it does not list. For an unfinished program, the other counts are
  // provisional. A program that needs a long audit keeps its
  // previous findings, and stays unfinished, until that has ended in the background.
  void build_live_result(Callback<RunResult> on_result);

  // The exact result of the refreshed chunks. It streams the chunks of each incomplete program.
  void build_exact_result(Callback<RunResult> on_result);

  // Notes that the workers' attempts at every unexplored key of these programs are used up. A
  // prefix below a schedule that they could not replay is then blocked, and no longer pending.
  void mark_finished(std::vector<uint32_t> program_indexes);

  // Stores the exact result and its chunk sets as artifacts, for the seal's catalog record.
  // Later calls do not wait for the uploads.
  void prepare_seal(Callback<SealedResult> on_sealed);

  // Streams the output of `heddle schedules` or `heddle unexplored`.
  void stream_listing(ListingRequest request, Callback<> on_done);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace heddle
