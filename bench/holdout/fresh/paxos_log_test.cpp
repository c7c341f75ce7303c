// Competing proposers append batches of commands to a log by Paxos, one instance per slot. Each
// applies the chosen batches to its own replica of a session table. Every batch must be chosen
// once, and all replicas must be equal.
#include <latch>
#include <map>
#include <set>
#include <unordered_map>

#include "support.h"

constexpr size_t kAcceptorCount = 3;
constexpr size_t kQuorumSize = kAcceptorCount / 2 + 1;

struct Vote {
  uint64_t ballot = 0;
  std::string batch;
};

class Acceptor {
 public:
  // Returns the last vote for `slot`, or nullopt if it has promised a higher ballot.
  std::optional<Vote> prepare_ballot(size_t slot, uint64_t ballot) {
    const std::lock_guard lock(mutex_);
    Instance& instance = instances_[slot];
    if (ballot < instance.promised_ballot) return std::nullopt;
    instance.promised_ballot = ballot;
    return instance.vote;
  }

  bool accept_vote(size_t slot, const Vote& vote) {
    const std::lock_guard lock(mutex_);
    Instance& instance = instances_[slot];
    if (vote.ballot < instance.promised_ballot) return false;
    instance = {vote.ballot, vote};
    return true;
  }

 private:
  struct Instance {
    uint64_t promised_ballot = 0;
    Vote vote;
  };

  std::mutex mutex_;
  std::map<size_t, Instance> instances_;
};

class Replica {
 public:
  Replica(std::array<Acceptor, kAcceptorCount>& acceptors, size_t index)
      : acceptors_(acceptors), index_(index) {}

  // Proposes `batch` for the next slot, applies the chosen one, and returns whether they are equal.
  bool decide_slot(const std::string& batch) {
    constexpr uint64_t kMaxProposerCount = 64;
    std::optional<std::string> chosen;
    for (uint64_t round = 1; !chosen; ++round) {
      chosen = run_ballot({round * kMaxProposerCount + index_, batch});
    }
    apply_batch(*chosen);
    return *chosen == batch;
  }

  size_t get_slot_count() const { return batch_ids_.size(); }
  const std::unordered_map<std::string, std::string>& get_sessions() const { return sessions_; }

 private:
  std::optional<std::string> run_ballot(Vote vote) {
    const size_t slot = get_slot_count();
    uint64_t highest_ballot = 0;
    size_t promise_count = 0;
    for (size_t offset = 0; offset < kAcceptorCount && promise_count < kQuorumSize; ++offset) {
      Acceptor& acceptor = acceptors_[(index_ + offset) % kAcceptorCount];
      std::optional<Vote> earlier = acceptor.prepare_ballot(slot, vote.ballot);
      if (!earlier) continue;
      ++promise_count;
      if (earlier->ballot <= highest_ballot) continue;
      highest_ballot = earlier->ballot;
      vote.batch = std::move(earlier->batch);
    }
    if (promise_count < kQuorumSize) return std::nullopt;
    size_t vote_count = 0;
    for (Acceptor& acceptor : acceptors_) vote_count += acceptor.accept_vote(slot, vote) ? 1 : 0;
    if (vote_count < kQuorumSize) return std::nullopt;
    return std::move(vote.batch);
  }

  void apply_batch(std::string_view bytes) {
    const bool is_new = batch_ids_.insert(take_number(bytes)).second;
    assert(is_new);
    while (!bytes.empty()) {
      const std::string name(take_field(bytes));
      const std::string_view document = take_field(bytes);
      if (document.empty()) {
        sessions_.erase(name);
      } else {
        sessions_[name] = document;
      }
    }
  }

  std::array<Acceptor, kAcceptorCount>& acceptors_;
  const size_t index_;
  std::set<uint64_t> batch_ids_;
  std::unordered_map<std::string, std::string> sessions_;
};

std::string encode_batch(uint64_t batch_id, size_t command_count) {
  std::mt19937 random(batch_id);
  std::string bytes;
  append_number(bytes, batch_id);
  for (size_t index = 0; index < command_count; ++index) {
    append_field(bytes, "session-" + std::to_string(random() % (8 * command_count)));
    append_field(bytes, random() % 5 == 0 ? "" : generate_document(random(), 4));
  }
  return bytes;
}

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<3>(argc, argv, "PROPOSERS BATCHES COMMANDS");
  const size_t proposer_count = arguments[0];
  const size_t batch_count = arguments[1];
  std::array<Acceptor, kAcceptorCount> acceptors;
  std::deque<Replica> replicas;
  for (size_t index = 0; index < proposer_count; ++index) replicas.emplace_back(acceptors, index);

  std::latch proposals_done(static_cast<ptrdiff_t>(proposer_count));
  start_threads(proposer_count, [&](size_t proposer) {
    Replica& replica = replicas[proposer];
    for (size_t index = 0; index < batch_count; ++index) {
      const std::string batch = encode_batch(proposer * batch_count + index, arguments[2]);
      while (!replica.decide_slot(batch)) {
      }
    }
    proposals_done.arrive_and_wait();
    // All slots are chosen now, so an empty proposal only learns the value.
    while (replica.get_slot_count() < proposer_count * batch_count) {
      const bool is_own = replica.decide_slot("");
      assert(!is_own);
    }
  });

  for (const Replica& replica : replicas) {
    assert(replica.get_slot_count() == proposer_count * batch_count);
    assert(replica.get_sessions() == replicas.front().get_sessions());
  }
}
