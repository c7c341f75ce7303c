// In each compaction round, the owner of a deque creates tasks and runs them while other workers
// steal. A task sorts a memtable and merges it into a run. Each must execute exactly once.
#include <algorithm>
#include <iterator>
#include <vector>

#include "replication/work_stealing_deque.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

struct CompactionTask {
  std::vector<uint64_t> memtable;
  std::vector<uint64_t> output_run;
  int execution_count = 0;

  void compact_memtable(const std::vector<uint64_t>& base_run) {
    std::sort(memtable.begin(), memtable.end());
    output_run.reserve(memtable.size() + base_run.size());
    std::merge(memtable.begin(), memtable.end(), base_run.begin(), base_run.end(),
               std::back_inserter(output_run));
    ++execution_count;
  }
};

}  // namespace

int main(int argc, char** argv) {
  size_t round_count = 1;
  size_t worker_count = 2;
  size_t task_count = 2;
  size_t keys_per_task = 16;
  parse_options(argc, argv,
                {{"--rounds", &round_count},
                 {"--workers", &worker_count},
                 {"--tasks", &task_count},
                 {"--task-keys", &keys_per_task}});

  std::vector<uint64_t> base_run = generate_keys(task_count, keys_per_task / 4);
  std::sort(base_run.begin(), base_run.end());

  WorkStealingDeque<CompactionTask> deque(task_count);
  for (size_t round = 0; round < round_count; ++round) {
    const size_t first_id = task_count * round / round_count;
    std::vector<CompactionTask> tasks(task_count * (round + 1) / round_count - first_id);
    run_threads(worker_count, [&](size_t worker) {
      if (worker != 0) {
        while (CompactionTask* task = deque.steal_task()) task->compact_memtable(base_run);
        return;
      }
      for (size_t index = 0; index < tasks.size(); ++index) {
        tasks[index].memtable = generate_keys(first_id + index, keys_per_task);
        const bool is_pushed = deque.push_task(&tasks[index]);
        assert(is_pushed);
      }
      while (CompactionTask* task = deque.pop_task()) task->compact_memtable(base_run);
    });

    for (const CompactionTask& task : tasks) {
      assert(task.execution_count == 1);
      assert(task.output_run.size() == keys_per_task + base_run.size());
      assert(std::is_sorted(task.output_run.begin(), task.output_run.end()));
    }
  }
}
