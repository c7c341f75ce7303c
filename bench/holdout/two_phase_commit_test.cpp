// Coordinators reserve capacity for volumes on three replicas with two-phase commit. A participant
// logs each reservation before it votes, and rejects one that exceeds its capacity. Recovery from
// the log files must yield exactly the transactions that the coordinators committed.
// Usage: two_phase_commit_test PARTICIPANTS COORDINATORS TRANSACTIONS ROWS_PER_TRANSACTION
#include <unistd.h>

#include <cassert>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "blocking_queue.h"

namespace {

constexpr int kReplicaCount = 3;
constexpr int kTransactionCapacity = 4;
constexpr uint32_t kVolumeCount = 6000;

enum class Action : uint32_t { kPrepare, kCommit, kAbort };

struct Row {
  uint32_t volume_id;
  uint32_t block_count;
};

struct RecordHeader {
  Action action;
  int transaction_id;
  size_t row_count;
};

struct Request {
  Action action;
  int transaction_id;
  std::vector<Row> rows;
  BlockingQueue<bool>* replies;
};

using UsageTable = std::map<uint32_t, uint64_t>;

std::vector<Row> generate_rows(int transaction_id, int row_count) {
  std::mt19937 random(transaction_id);
  std::vector<Row> rows(row_count);
  for (Row& row : rows) {
    row.volume_id = random() % kVolumeCount;
    row.block_count = 1 + random() % 256;
  }
  return rows;
}

void apply_rows(const std::vector<Row>& rows, UsageTable& usage) {
  for (const Row& row : rows) usage[row.volume_id] += row.block_count;
}

struct ReplicaState {
  void apply_record(Action action, int transaction_id, const std::vector<Row>& rows) {
    if (action == Action::kPrepare) {
      prepared[transaction_id] = rows;
      ++reservation_count;
      return;
    }
    if (action == Action::kCommit) apply_rows(prepared.at(transaction_id), usage);
    if (prepared.erase(transaction_id) == 1 && action == Action::kAbort) --reservation_count;
  }

  std::map<int, std::vector<Row>> prepared;
  UsageTable usage;
  int reservation_count = 0;
};

class Participant {
 public:
  Participant() {
    char path[] = "/tmp/two_phase_commit_XXXXXX";
    log_descriptor_ = mkstemp(path);
    assert(log_descriptor_ >= 0);
    unlink(path);
  }
  ~Participant() { close(log_descriptor_); }

  void serve_requests() {
    while (const auto request = requests.pop()) {
      const bool accepted =
          request->action != Action::kPrepare || state_.reservation_count < kTransactionCapacity;
      if (accepted) {
        append_record(*request);
        state_.apply_record(request->action, request->transaction_id, request->rows);
      }
      request->replies->push(accepted);
    }
  }

  void verify_recovery(const UsageTable& expected) const {
    ReplicaState recovered;
    lseek(log_descriptor_, 0, SEEK_SET);
    RecordHeader header{};
    while (read(log_descriptor_, &header, sizeof header) == sizeof header) {
      std::vector<Row> rows(header.row_count);
      const auto bytes = std::as_writable_bytes(std::span(rows));
      const ssize_t size = rows.empty() ? 0 : read(log_descriptor_, bytes.data(), bytes.size());
      assert(size == std::ssize(bytes));
      recovered.apply_record(header.action, header.transaction_id, rows);
    }
    assert(recovered.prepared.empty());
    assert(recovered.usage == expected && state_.usage == expected);
  }

  BlockingQueue<Request> requests;

 private:
  void append_record(const Request& request) const {
    const RecordHeader header{request.action, request.transaction_id, request.rows.size()};
    std::string record(reinterpret_cast<const char*>(&header), sizeof header);
    for (const Row& row : request.rows) {
      record.append(reinterpret_cast<const char*>(&row), sizeof row);
    }
    const ssize_t size = write(log_descriptor_, record.data(), record.size());
    const int sync_result = fdatasync(log_descriptor_);
    assert(size == std::ssize(record) && sync_result == 0);
  }

  int log_descriptor_;
  ReplicaState state_;
};

// Sends request to the replicas of its transaction, and returns whether all of them accepted it.
bool broadcast_request(std::vector<Participant>& participants, const Request& request) {
  for (int replica = 0; replica < kReplicaCount; ++replica) {
    participants[(request.transaction_id + replica) % participants.size()].requests.push(request);
  }
  bool accepted = true;
  for (int replica = 0; replica < kReplicaCount; ++replica) accepted &= *request.replies->pop();
  return accepted;
}

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 5);
  const int participant_count = std::stoi(argv[1]);
  const int coordinator_count = std::stoi(argv[2]);
  const int transaction_count = std::stoi(argv[3]);
  const int row_count = std::stoi(argv[4]);

  std::vector<Participant> participants(participant_count);
  std::vector<std::thread> servers;
  for (auto& participant : participants) {
    servers.emplace_back(&Participant::serve_requests, &participant);
  }
  std::vector<Action> decisions(transaction_count);
  std::vector<std::thread> coordinators;
  for (int coordinator = 0; coordinator < coordinator_count; ++coordinator) {
    coordinators.emplace_back([&, coordinator] {
      BlockingQueue<bool> replies;
      for (int id = coordinator; id < transaction_count; id += coordinator_count) {
        const Request prepare{Action::kPrepare, id, generate_rows(id, row_count), &replies};
        decisions[id] = broadcast_request(participants, prepare) ? Action::kCommit : Action::kAbort;
        const bool acknowledged =
            broadcast_request(participants, {decisions[id], id, {}, &replies});
        assert(acknowledged);
      }
    });
  }
  for (std::thread& coordinator : coordinators) coordinator.join();
  for (auto& participant : participants) participant.requests.close();
  for (std::thread& server : servers) server.join();

  std::vector<UsageTable> expected(participant_count);
  int commit_count = 0;
  for (int id = 0; id < transaction_count; ++id) {
    if (decisions[id] != Action::kCommit) continue;
    ++commit_count;
    const std::vector<Row> rows = generate_rows(id, row_count);
    for (int replica = 0; replica < kReplicaCount; ++replica) {
      apply_rows(rows, expected[(id + replica) % participant_count]);
    }
  }
  assert(commit_count > 0);
  for (int index = 0; index < participant_count; ++index) {
    participants[index].verify_recovery(expected[index]);
  }
}
