#pragma once

#include <optional>
#include <string>

#include "storage/verifier/run_verifier.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

// Consecutive children of `parent`, from `first` to `last`.
struct SiblingRange {
  Prefix parent;
  PrefixEntry first;
  PrefixEntry last;
  uint64_t prefix_count = 0;
  UnexploredState state = UnexploredState::kPending;
};

// Formats the lines of a listing and passes them to ListingRequest::write_lines in large pieces.
class ListingWriter {
 public:
  explicit ListingWriter(ListingRequest request);

  // Whether the consumer has ended the listing.
  bool is_closed() const { return is_closed_; }
  bool lists_unexplored() const { return request_.kind == ListingKind::kUnexplored && !is_closed_; }
  bool lists_ranges() const { return lists_unexplored() && request_.lists_ranges; }

  // In a listing of unexplored prefixes, it only ends the current range.
  void write_schedule(const EncodedRecord& record);
  void write_unexplored(const Prefix& prefix, UnexploredState state);
  // Requires lists_ranges(). It extends the current range if it can.
  void add_sibling_range(SiblingRange range);
  void finish_listing();

 private:
  void write_current_range();
  void write_range(std::string_view first, std::string_view last, uint64_t prefix_count,
                   UnexploredState state);
  void flush_lines();
  void finish_line();

  const ListingRequest request_;
  const std::string program_name_json_;
  std::optional<SiblingRange> current_range_;
  std::string lines_;
  bool is_closed_ = false;
};

}  // namespace heddle
