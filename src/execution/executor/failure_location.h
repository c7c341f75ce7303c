// The location by which findings are grouped into bugs. Unrelated checks often fail through one
// helper function or with one exit code, and unrelated waits share a wrapper, so the innermost line
// alone is not enough.
#pragma once

#include <string>
#include <vector>

#include "execution/executor/symbolizer.h"
#include "runtime_api/messages.h"

namespace heddle {

struct FindingLocation {
  std::string text;
  std::vector<Frame> frames;      // Those that `text` names.
  std::string exception_message;  // Without its numbers. It is set if `text` is a throw site.
  std::string check_message;      // What `text` says of a check beside its line, if anything.
};

// Whether the site at `index` is a part of the location of `raw`.
bool is_grouping_site(const runtime_api::RawFinding& raw, size_t index);

// The text is:
// - for a deadlock or a hang, each thread's line and its callers: "port.h:9 from log.c:40";
// - for abort, exit or an assertion in a helper, the line and two callers: "check.h:9, log.c:40";
// - for a return from main, the exit code and the first failed check or else main's last line of
//   output, without its numbers;
// - for an exception that a framework reports, the line of the throw and two callers;
// - for a framework's other failure that has no line of its own, its message without its numbers;
// - otherwise the lines of the accesses, the assertion, the framework's failed check or the fault.
FindingLocation locate_finding(const runtime_api::RawFinding& raw, Symbolizer& symbolizer);

}  // namespace heddle
