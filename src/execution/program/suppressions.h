// Suppression files and patterns, in ThreadSanitizer's format.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "execution/program/frame.h"

namespace heddle {

// Whether `pattern` occurs in `text`. `*` matches any characters, a leading `^` the start of `text`
// and a trailing `$` its end. Nothing matches an empty `text`.
bool matches_pattern(std::string_view pattern, std::string_view text);

// Whether `pattern` matches the function, file or module of `frame`.
bool matches_frame(std::string_view pattern, const Frame& frame);

// Whether `pattern` matches a frame of the program.
bool matches_stack(std::string_view pattern, std::span<const Frame> stack);

// Such a rule makes a check that fails after more than max_stall a timing assumption.
inline constexpr std::string_view kTimingRule = "timing:";
// A call whose stack matches such a rule gets no fault.
inline constexpr std::string_view kFaultRule = "fault:";
// As in LeakSanitizer, it matches the stack of the allocation.
inline constexpr std::string_view kLeakRule = "leak:";
// It matches the stack of an uninitialized read.
inline constexpr std::string_view kUninitializedRule = "uninitialized:";

inline constexpr std::string_view kRaceRule = "race:";
inline constexpr std::string_view kTopFrameRaceRule = "race_top:";
// Reports list this attribute like a rule.
inline constexpr std::string_view kUnsanitizedRule = "no_sanitize(\"thread\")";

// Returns the distinct "TYPE:PATTERN" rules of `text`, sorted. Throws kInvalidInput with
// `file_name` and the line number.
std::vector<std::string> parse_suppressions(std::string_view text, std::string_view file_name);

// Whether `rule` has a type that applies to races.
bool is_race_rule(std::string_view rule);

// Whether `rule` suppresses a finding of its type in which one site has the frames `stack`
// and touches the global variable `variable_name`, which may be empty.
bool matches_suppression(std::string_view rule, std::span<const Frame> stack,
                         std::string_view variable_name);

}  // namespace heddle
