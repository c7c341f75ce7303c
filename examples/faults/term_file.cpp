// A node replaces the file with its term by a rename. After a crash, the file must be whole, and
// hold at least the last term that was acknowledged on the standard output. An argument seeds a
// bug.
#include <fcntl.h>
#include <unistd.h>

#include <cassert>

#include "checks.h"

namespace {

void check_term() {
  int acknowledged_term = 0;
  while (std::scanf("%d", &acknowledged_term) == 1) continue;
  int term = 0;
  const int descriptor = open("term", O_RDONLY);
  assert(descriptor < 0 || read(descriptor, &term, sizeof term) == sizeof term);
  assert(term >= acknowledged_term);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const auto has_flag = [&](const char* name) {
    return has_argument(argument_count, arguments, name);
  };
  if (has_flag("--recover")) {
    check_term();
    return 0;
  }
  for (const int term : {1, 2}) {
    const int descriptor = open("term.new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    exit_on_failure(write(descriptor, &term, sizeof term) == sizeof term);
    if (!has_flag("--skip-file-sync")) exit_on_failure(fsync(descriptor) == 0);
    const bool is_renamed = rename("term.new", "term") == 0;
    if (!has_flag("--ignore-failed-rename")) exit_on_failure(is_renamed);
    exit_on_failure(fsync(open(".", O_RDONLY)) == 0);
    std::printf("%d\n", term);
  }
}
