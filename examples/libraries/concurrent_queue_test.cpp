// Producers pass records to consumers through moodycamel's blocking concurrent queue, with and
// without tokens. Every record must arrive once and intact, and each consumer must receive a
// producer's records in order.
#include <concurrentqueue/blockingconcurrentqueue.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <vector>

#include "storage/rows.h"

using namespace storage;

constexpr size_t kPayloadSize = 256;
constexpr size_t kMaxBulkSize = 4;

struct Record {
  size_t producer = 0;
  size_t sequence = 0;
  std::string payload;
};

using Queue = moodycamel::BlockingConcurrentQueue<Record>;

static Record generate_record(size_t producer, size_t sequence) {
  return {producer, sequence, generate_value(generate_key(producer, sequence), kPayloadSize)};
}

// `token` is one producer token or none.
static void produce_records(Queue& queue, size_t producer, size_t record_count,
                            const auto&... token) {
  for (size_t sequence = 0; sequence < record_count; ++sequence) {
    const bool is_enqueued = queue.enqueue(token..., generate_record(producer, sequence));
    assert(is_enqueued);
  }
}

static std::vector<Record> consume_records(Queue& queue, size_t record_count, bool uses_bulk) {
  moodycamel::ConsumerToken token(queue);
  std::vector<Record> records;
  while (records.size() < record_count) {
    if (uses_bulk) {
      const size_t max_count = std::min(kMaxBulkSize, record_count - records.size());
      queue.wait_dequeue_bulk(token, std::back_inserter(records), max_count);
    } else {
      queue.wait_dequeue(records.emplace_back());
    }
  }
  return records;
}

int main(int argc, char** argv) {
  size_t pair_count = 2;
  size_t record_count = 3;
  parse_options(argc, argv, {{"--thread-pairs", &pair_count}, {"--records", &record_count}});

  Queue queue;
  std::vector<std::vector<Record>> received_records(pair_count);
  run_threads(2 * pair_count, [&](size_t thread) {
    const size_t pair = thread / 2;
    const bool uses_tokens = pair % 2 == 0;
    if (thread % 2 == 1) {
      received_records[pair] = consume_records(queue, record_count, uses_tokens);
    } else if (uses_tokens) {
      produce_records(queue, pair, record_count, moodycamel::ProducerToken(queue));
    } else {
      produce_records(queue, pair, record_count);
    }
  });

  std::vector<size_t> delivery_counts(pair_count * record_count);
  for (const std::vector<Record>& records : received_records) {
    std::vector<size_t> minimum_sequences(pair_count);
    for (const auto& [producer, sequence, payload] : records) {
      assert(sequence >= minimum_sequences.at(producer));
      assert(payload == generate_record(producer, sequence).payload);
      minimum_sequences[producer] = sequence + 1;
      ++delivery_counts.at(producer * record_count + sequence);
    }
  }
  for (const size_t count : delivery_counts) assert(count == 1);
}
