#pragma once

#include <string>

#include "execution/executor/failure_location.h"

namespace heddle {

// Returns a hash of what identifies `raw` apart from line numbers: its kind, the files, functions
// and source text of its location, and the asserted expression or the global variable, if any.
std::string compute_finding_signature(const runtime_api::RawFinding& raw,
                                      const FindingLocation& location, Symbolizer& symbolizer);

}  // namespace heddle
