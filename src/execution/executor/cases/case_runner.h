// Runs the root schedules of commands in the sandbox, for a submission.
#pragma once

#include <list>
#include <mutex>
#include <string>
#include <vector>

#include "execution/executor/image_cache.h"
#include "execution/executor/test_process.h"

namespace heddle {

// Thread-safe.
class CaseRunner {
 public:
  runtime_api::ScheduleResult run_root_schedule(Program program);
  // As runtime_api::Substitution describes. Calls for equal programs share the start.
  runtime_api::ScheduleResult run_substituted_root(Program program,
                                                   runtime_api::Substitution substitution);
  // Returns the output of `program` with further `arguments`. Throws kInvalidInput if it fails in
  // another way than by its exit code, which is the number of cases for Catch2.
  std::string read_listing(const Program& program, const std::vector<std::string>& arguments,
                           bool checks_exit_code = false);

 private:
  struct Session {
    Session(ImageCache& image_cache, Program program);

    const ImageCache::Entry entry;
    TestProcess process{entry.image, runtime_api::Mode::kReplay};
    std::string key;  // The encoded manifest, if the session has a shared start.
  };

  const TemporaryDirectory directory_;
  ImageCache image_cache_{directory_.get_path(), ""};
  std::mutex mutex_;
  std::list<Session> idle_sessions_;  // With a shared start. The last one was used last.
};

}  // namespace heddle
