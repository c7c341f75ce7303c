#pragma once

#include <vector>

#include "search/chunk/bug_group.h"

namespace heddle {

// An exception's text may depend on the schedule, so the `groups` that differ only in that text
// become one. A text may also be all that tells two errors apart, so the merged group keeps each
// signature, and its message lists each further text with a prefix. `groups` must be ordered by
// kind and location.
void merge_exception_groups(std::vector<BugGroup>& groups);

// Whether the two would form one group if they were in one list.
bool is_same_bug(const BugGroup& left, const BugGroup& right);

}  // namespace heddle
