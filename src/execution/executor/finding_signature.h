#pragma once

#include <string>

#include "execution/executor/symbolizer.h"

namespace heddle {

// Returns a hash of what identifies `finding` apart from line numbers: its kind, the files and
// functions of its location, and the asserted expression or the global variable, if any.
std::string compute_finding_signature(const Finding& finding, const runtime_api::RawFinding& raw,
                                      Symbolizer& symbolizer);

}  // namespace heddle
