#include "support/simulated_environment.h"

namespace heddle {

std::map<std::string, uint64_t> MemoryFileStore::list_file_sizes() {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [name, bytes] : files) sizes[name] = bytes.size();
  return sizes;
}

std::string MemoryFileStore::read_file(const std::string& name) {
  if (!files.contains(name)) throw Error(ErrorCode::kInvalidInput, "there is no file " + name);
  return files.at(name);
}

uint64_t MemoryFileStore::get_available_bytes() {
  uint64_t used_bytes = 0;
  for (const auto& [name, bytes] : files) used_bytes += bytes.size();
  return is_full ? 0 : capacity_bytes - used_bytes;
}

void MemoryFileStore::write_file(const std::string& name, std::string_view bytes) {
  if (bytes.size() > get_available_bytes()) {
    throw Error(ErrorCode::kUnavailable, "No space left on device");
  }
  files[name] = bytes;
}

std::unique_ptr<Executor> SimulatedEnvironment::create_executor(const Manifest& manifest,
                                                                bool /*use_replay_executor*/) {
  const size_t program_index = std::stoul(manifest.arguments.at(0));
  SimulatedProgram program = programs_.at(program_index);
  program.model.fingerprint_salt ^= fingerprint_salt;
  const auto on_schedule = [this, program, &usage = usage_by_program[program_index],
                            is_started = false, subtree = PrefixEntry(),
                            previous_subtree = PrefixEntry()](const Prefix& prefix) mutable {
    int64_t time_us =
        program.schedule_time_us / 2 + simulation_.draw_integer(0, program.schedule_time_us);
    if (!std::exchange(is_started, true)) {
      time_us += program.startup_time_us;
      ++started_executor_count;
      ++usage.started_executor_count;
    }
    if (!prefix.empty()) {
      if (prefix.front() != subtree) previous_subtree = std::exchange(subtree, prefix.front());
      if (previous_subtree != PrefixEntry{subtree.step + 1, subtree.choice}) {
        time_us += program.cache_miss_time_us;
      }
    }
    usage.busy_time_us += time_us;
    simulation_.consume_time(static_cast<int64_t>(static_cast<double>(time_us) * slowdown));
    if (is_out_of_memory || (is_unrunnable && is_unrunnable(prefix))) {
      throw Error(ErrorCode::kUnavailable, "out of memory");
    }
    ++executed_count;
  };
  auto executor = std::make_unique<SyntheticExecutor>(program.model, on_schedule);
  executor->change_execution = change_execution;
  return executor;
}

}  // namespace heddle
