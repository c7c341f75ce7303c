#pragma once

#include <filesystem>
#include <memory>

#include "execution/program/program.h"
#include "search/explorer/executor.h"

namespace heddle {

class ImageCache;

enum class ExecutorKind { kAuto, kReplay };

// Returns an executor that starts its test processes on first use. It creates a subdirectory of
// `work_directory` and removes it on destruction. The program's files must exist until then.
// Executors of one program share memoized segments if they have one `work_directory`.
std::unique_ptr<Executor> create_executor(const Program& program, ExecutorKind kind,
                                          const std::filesystem::path& work_directory);

// As above, but the executor takes its files and its processes from `image_cache`.
std::unique_ptr<Executor> create_executor(const Program& program, ExecutorKind kind,
                                          std::shared_ptr<ImageCache> image_cache);

// Throws kUnavailable, naming the missing CPU or kernel feature, if this machine cannot run tests.
void check_machine_support();

}  // namespace heddle
