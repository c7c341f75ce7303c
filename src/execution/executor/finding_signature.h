#pragma once

#include <string>

#include "execution/executor/failure_location.h"

namespace heddle {

// Returns the signature that search/schedule/signature.h describes. Its hash covers what identifies
// `raw` apart from line numbers: its kind, the files, functions and source text of its location,
// and the asserted expression, the global variable or the exception, if any. If that is not enough
// to tell the failure from others, the hash also covers all code of the program.
std::string compute_finding_signature(const runtime_api::RawFinding& raw,
                                      const FindingLocation& location, Symbolizer& symbolizer);

}  // namespace heddle
