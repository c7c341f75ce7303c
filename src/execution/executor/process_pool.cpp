#include "execution/executor/process_pool.h"

#include <poll.h>

#include <algorithm>

#include "base/subprocess.h"

namespace heddle {

ProcessPool& ProcessPool::get_instance() {
  // Never destroyed, because another thread may use it while the main thread exits.
  static ProcessPool* const kPool = new ProcessPool;
  return *kPool;
}

void ProcessPool::end_processes(const std::string& code_directory) {
  std::list<IdleProcess> ended_processes;  // They end after the mutex is unlocked.
  const std::lock_guard lock(mutex_);
  for (auto next = processes_.begin(); next != processes_.end();) {
    const auto process = next++;
    if (process->code_directory == code_directory)
      ended_processes.splice(ended_processes.end(), processes_, process);
  }
}

void ProcessPool::add_process(IdleProcess process) {
  constexpr size_t kModeCountPerExecutor = 4;
  std::optional<IdleProcess> oldest;  // It ends after the mutex is unlocked.
  const std::lock_guard lock(mutex_);
  processes_.push_back(std::move(process));
  if (processes_.size() <= kModeCountPerExecutor * get_available_core_count()) return;
  oldest = std::move(processes_.front());
  processes_.pop_front();
}

std::optional<IdleProcess> ProcessPool::take_process(const std::string& start_key) {
  while (std::optional<IdleProcess> process = remove_process(start_key)) {
    // An idle process sends nothing, so any event is its end.
    pollfd source{process->socket.get(), POLLIN};
    if (poll(&source, 1, 0) == 0) return process;
  }
  return std::nullopt;
}

std::optional<IdleProcess> ProcessPool::remove_process(const std::string& start_key) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(processes_, start_key, &IdleProcess::start_key);
  if (found == processes_.end()) return std::nullopt;
  IdleProcess process = std::move(*found);
  processes_.erase(found);
  return process;
}

}  // namespace heddle
