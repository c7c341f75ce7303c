#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "search/chunk/bug_group.h"
#include "search/chunk/encoded_record.h"

namespace heddle {

// The aggregate of a set of explored records. Merging is commutative and associative.
struct Tally {
  uint64_t schedule_count = 0;
  uint64_t reused_count = 0;
  bool fairness_excluded_choice = false;
  bool has_switch_points = false;
  // By kind and location. A group whose schedule_count is 0 has only an example. The outputs
  // are not in the groups, because thousands of groups may have the same example.
  std::map<std::pair<Outcome, std::string>, BugGroup> bugs;
  std::map<std::string, uint64_t> suppression_counts;
  std::map<std::string, uint64_t> restricted_loop_counts;  // By source line.
  bool reached_loop_limit = false;
  uint64_t queried_name_mask = 0;
  std::map<Prefix, std::string> example_outputs;  // Without the empty ones.
  std::map<std::string, uint64_t> absent_path_counts;
  bool has_read_cpu_count = false;
  std::map<std::string, uint64_t> uninterleaved_race_counts;  // By location.
  bool has_batched_atomics = false;
  uint32_t restriction_mask = 0;

  // `other` must count a disjoint set of schedules.
  void merge_tally(const Tally& other);
  // `other` may count the same schedules. Takes the higher counts, which are exact if one of the
  // sets includes the other.
  void merge_overlapping_tally(const Tally& other);
  // `other` must count schedules that this tally counts twice.
  void subtract_counts(const Tally& other);
  // Takes the better bug examples of `other` and counts nothing.
  void merge_examples(const Tally& other);
};

// Adds explored records to a Tally. Consecutive equal findings are decoded once.
class TallyBuilder {
 public:
  explicit TallyBuilder(Tally& tally) : tally_(tally) {}

  void count_record(const EncodedRecord& record);
  // Considers `record` as a bug example without counting it.
  void offer_example(const EncodedRecord& record);

 private:
  void decode_details(std::string_view details);

  Tally& tally_;
  std::string details_;
  RecordFindings findings_;                                   // Decoded from details_.
  std::vector<std::pair<BugGroup*, const Finding*>> groups_;  // The distinct groups of findings_.
};

}  // namespace heddle
