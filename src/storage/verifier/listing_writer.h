#pragma once

#include <string>

#include "storage/verifier/run_verifier.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

// Formats the lines of a listing and passes them to ListingRequest::write_lines in large pieces.
class ListingWriter {
 public:
  explicit ListingWriter(ListingRequest request);

  // Whether the consumer has ended the listing.
  bool is_closed() const { return is_closed_; }
  bool lists_unexplored() const { return request_.kind == ListingKind::kUnexplored && !is_closed_; }

  // Does nothing in a listing of unexplored prefixes.
  void write_schedule(const EncodedRecord& record);
  void write_unexplored(const Prefix& prefix, UnexploredState state);
  void flush_lines();

 private:
  void finish_line();

  const ListingRequest request_;
  const std::string program_name_json_;
  std::string lines_;
  bool is_closed_ = false;
};

}  // namespace heddle
