// The location by which a failure that ends a schedule is grouped. Unrelated checks often fail
// through one helper function or with one exit code, so the failing line alone is not enough.
#pragma once

#include <span>
#include <string>

#include "execution/program/frame.h"
#include "runtime_api/messages.h"

namespace heddle {

// `frames` is the stack of the finding's only site. The result is:
// - for abort, exit or an assertion in a helper, the line and two callers: "check.h:9, log.c:40";
// - for a return from main, the exit code and main's last line of output without its numbers;
// - otherwise the line of the assertion, the framework's failed check or the fault.
std::string format_failure_location(const runtime_api::RawFinding& finding,
                                    std::span<const Frame> frames);

}  // namespace heddle
