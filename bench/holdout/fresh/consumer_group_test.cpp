// Producers append to the partitions of a topic, and a group of consumers counts the words of its
// messages. A consumer claims a partition, and commits its offset together with its counts. One
// consumer leaves the group without its last commit. Each message must still count exactly once.
#include <algorithm>
#include <sstream>
#include <unordered_map>

#include "support.h"

using WordCounts = std::unordered_map<std::string, size_t>;

struct Claim {
  size_t partition = 0;
  size_t first_offset = 0;
  std::vector<std::string> messages;
};

class Broker {
 public:
  Broker(size_t partition_count, size_t producer_count)
      : partitions_(partition_count), producer_count_(producer_count) {}

  void append_messages(size_t partition, const std::vector<std::string>& messages) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string>& log = partitions_[partition].log;
    log.insert(log.end(), messages.begin(), messages.end());
    has_changed_.notify_all();
  }

  void disconnect_producer() {
    const std::lock_guard lock(mutex_);
    --producer_count_;
    has_changed_.notify_all();
  }

  // Claims the partition with the highest lag. Returns nullopt once all messages are committed.
  std::optional<Claim> claim_partition(size_t max_message_count) {
    std::unique_lock lock(mutex_);
    while (true) {
      const auto best = std::ranges::max_element(partitions_, {}, [](const Partition& partition) {
        return partition.is_claimed ? 0 : partition.get_lag();
      });
      if (!best->is_claimed && best->get_lag() > 0) {
        best->is_claimed = true;
        Claim claim{static_cast<size_t>(best - partitions_.begin()), best->committed_offset, {}};
        for (size_t index = 0; index < std::min(best->get_lag(), max_message_count); ++index) {
          claim.messages.push_back(best->log[claim.first_offset + index]);
        }
        return claim;
      }
      if (producer_count_ == 0 && std::ranges::none_of(partitions_, &Partition::is_claimed)) {
        return std::nullopt;
      }
      has_changed_.wait(lock);
    }
  }

  void commit_claim(const Claim& claim, const WordCounts& counts) {
    const std::lock_guard lock(mutex_);
    Partition& partition = partitions_[claim.partition];
    assert(partition.is_claimed && partition.committed_offset == claim.first_offset);
    partition.committed_offset += claim.messages.size();
    partition.is_claimed = false;
    for (const auto& [word, count] : counts) totals_[word] += count;
    has_changed_.notify_all();
  }

  void abandon_claim(const Claim& claim) {
    const std::lock_guard lock(mutex_);
    partitions_[claim.partition].is_claimed = false;
    has_changed_.notify_all();
  }

  WordCounts get_totals() {
    const std::lock_guard lock(mutex_);
    return totals_;
  }

 private:
  struct Partition {
    std::vector<std::string> log;
    size_t committed_offset = 0;
    bool is_claimed = false;

    size_t get_lag() const { return log.size() - committed_offset; }
  };

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::vector<Partition> partitions_;
  size_t producer_count_;
  WordCounts totals_;
};

static void count_words(const std::vector<std::string>& messages, WordCounts& counts) {
  for (const std::string& message : messages) {
    std::istringstream stream(message);
    for (std::string word; stream >> word;) ++counts[word];
  }
}

int main(int argc, char** argv) {
  constexpr size_t kProducerCount = 2;
  constexpr size_t kCommitCountBeforeLeaving = 5;
  const auto arguments = parse_arguments<4>(argc, argv, "CONSUMERS PARTITIONS BATCHES MESSAGES");
  const size_t consumer_count = arguments[0];
  const size_t partition_count = arguments[1];
  const size_t message_count = arguments[3];
  assert(consumer_count > 1);

  Broker broker(partition_count, kProducerCount);
  std::vector<std::vector<std::string>> batches(arguments[2]);
  const auto produce_batches = [&](size_t producer) {
    std::mt19937_64 random(producer);
    for (size_t index = producer; index < batches.size(); index += kProducerCount) {
      while (batches[index].size() < message_count) {
        batches[index].push_back(generate_text(random, 8));
      }
      broker.append_messages(random() % partition_count, batches[index]);
    }
    broker.disconnect_producer();
  };
  const auto consume_messages = [&](size_t consumer) {
    size_t commit_count = 0;
    while (const auto claim = broker.claim_partition(message_count)) {
      WordCounts counts;
      count_words(claim->messages, counts);
      if (consumer == 0 && commit_count == kCommitCountBeforeLeaving) {
        broker.abandon_claim(*claim);
        return;
      }
      broker.commit_claim(*claim, counts);
      ++commit_count;
    }
  };
  run_threads(kProducerCount + consumer_count, [&](size_t index) {
    index < kProducerCount ? produce_batches(index) : consume_messages(index - kProducerCount);
  });

  WordCounts expected_totals;
  for (const auto& batch : batches) count_words(batch, expected_totals);
  assert(broker.get_totals() == expected_totals);
}
