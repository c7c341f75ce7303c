// A new Raft leader overwrites its followers' uncommitted entries from an earlier term, and commits
// the clients' batches on a majority. Every server must apply each batch at the log index that its
// client received.
#include <algorithm>
#include <deque>
#include <latch>
#include <map>
#include <string>
#include <thread>
#include <variant>
#include <vector>

#include "replicated_storage/channel.h"
#include "replicated_storage/table.h"

using namespace storage;

constexpr size_t kLeaderId = 0;
constexpr uint64_t kCurrentTerm = 3;

struct Entry {
  uint64_t term = 0;
  std::string batch;

  bool operator==(const Entry&) const = default;
};

struct Proposal {
  std::string batch;
  Channel<size_t>* committed_indexes;
};

struct AppendRequest {
  size_t previous_index;
  uint64_t previous_term;
  size_t commit_index;
  std::vector<Entry> entries;
};

struct AppendResponse {
  size_t follower_id;
  bool is_accepted;
  size_t match_index;
  size_t commit_index;
};

using Message = std::variant<Proposal, AppendRequest, AppendResponse>;
using Network = std::deque<Channel<Message>>;

class Server {
 public:
  // Index 0 of `log` is a sentinel with term 0.
  Server(size_t id, Network& network, std::vector<Entry> log)
      : id_(id),
        network_(network),
        log_(std::move(log)),
        progress_(network.size(), {.next_index = log_.size()}) {}

  const std::vector<Entry>& get_log() const { return log_; }
  const Table& get_table() const { return table_; }
  size_t get_commit_index() const { return commit_index_; }

  // Returns false once the server's channel is closed.
  bool process_message() {
    std::optional<Message> message = network_[id_].receive_message();
    if (!message) return false;
    std::visit([&](auto& content) { handle_message(content); }, *message);
    if (id_ == kLeaderId) send_entries();
    return true;
  }

 private:
  struct Progress {
    size_t next_index;
    size_t match_index = 0;
    size_t commit_index = 0;
    bool has_pending_request = false;
  };

  void handle_message(Proposal& proposal) {
    waiting_clients_[log_.size()] = proposal.committed_indexes;
    progress_[id_].match_index = log_.size();
    log_.push_back({kCurrentTerm, std::move(proposal.batch)});
  }

  void handle_message(AppendRequest& request) {
    size_t index = request.previous_index;
    const bool is_accepted = index < log_.size() && log_[index].term == request.previous_term;
    if (is_accepted) {
      for (Entry& entry : request.entries) {
        if (++index < log_.size() && log_[index].term != entry.term) log_.resize(index);
        if (index == log_.size()) log_.push_back(std::move(entry));
      }
      commit_entries(std::min(request.commit_index, index));
    }
    network_[kLeaderId].send_message(AppendResponse{id_, is_accepted, index, commit_index_});
  }

  void handle_message(const AppendResponse& response) {
    Progress& follower = progress_[response.follower_id];
    if (!response.is_accepted) {
      follower = {.next_index = follower.next_index - 1};
      return;
    }
    follower = {response.match_index + 1, response.match_index, response.commit_index};
    std::vector<size_t> match_indexes;
    for (const Progress& server : progress_) match_indexes.push_back(server.match_index);
    std::ranges::sort(match_indexes, std::greater());
    const size_t majority_index = match_indexes[match_indexes.size() / 2];
    if (log_[majority_index].term == kCurrentTerm) commit_entries(majority_index);
  }

  void send_entries() {
    for (size_t id = 0; id < progress_.size(); ++id) {
      Progress& follower = progress_[id];
      if (id == id_ || follower.has_pending_request) continue;
      if (follower.next_index == log_.size() && follower.commit_index == commit_index_) continue;
      follower.has_pending_request = true;
      const size_t previous_index = follower.next_index - 1;
      std::vector<Entry> entries(log_.begin() + follower.next_index, log_.end());
      network_[id].send_message(AppendRequest{previous_index, log_[previous_index].term,
                                              commit_index_, std::move(entries)});
    }
  }

  void commit_entries(size_t last_index) {
    while (commit_index_ < last_index) {
      apply_batch(log_[++commit_index_].batch, table_);
      if (const auto client = waiting_clients_.extract(commit_index_)) {
        client.mapped()->send_message(commit_index_);
      }
    }
  }

  const size_t id_;
  Network& network_;
  std::vector<Entry> log_;
  std::vector<Progress> progress_;
  std::map<size_t, Channel<size_t>*> waiting_clients_;
  size_t commit_index_ = 0;
  Table table_;
};

int main(int argc, char** argv) {
  size_t server_count = 3;
  size_t client_count = 2;
  size_t batch_count = 2;
  size_t batch_row_count = 10;
  size_t key_count = 20;
  parse_options(argc, argv,
                {{"--servers", &server_count},
                 {"--clients", &client_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--keys", &key_count}});
  const auto generate_batch = [&](uint64_t seed) {
    return encode_rows(generate_updates(seed, batch_row_count, key_count));
  };

  std::vector<Entry> expected_log = {{}, {2, generate_batch(batch_count)}};
  const std::vector<Entry> stale_log = {{}, {1, generate_batch(batch_count + 1)}};
  Network network(server_count);
  std::deque<Server> servers;
  for (size_t id = 0; id < server_count; ++id) {
    servers.emplace_back(id, network, id % 2 == 0 ? expected_log : stale_log);
  }
  expected_log.resize(expected_log.size() + batch_count);

  std::latch log_applied(server_count);
  std::vector<std::thread> server_threads;
  for (Server& server : servers) {
    server_threads.emplace_back([&server, &log_applied, last_index = expected_log.size() - 1] {
      while (server.get_commit_index() < last_index) server.process_message();
      log_applied.count_down();
      while (server.process_message()) continue;
    });
  }
  run_threads(client_count, [&](size_t client) {
    Channel<size_t> committed_indexes;
    size_t previous_index = 0;
    for (size_t seed = client; seed < batch_count; seed += client_count) {
      const std::string batch = generate_batch(seed);
      network[kLeaderId].send_message(Proposal{batch, &committed_indexes});
      const size_t index = committed_indexes.receive_message().value();
      assert(index > previous_index);
      previous_index = index;
      expected_log.at(index) = {kCurrentTerm, batch};
    }
  });
  log_applied.wait();
  for (Channel<Message>& channel : network) channel.close_channel();
  for (std::thread& thread : server_threads) thread.join();

  Table expected_table;
  for (const Entry& entry : expected_log) apply_batch(entry.batch, expected_table);
  for (const Server& server : servers) {
    assert(server.get_log() == expected_log);
    assert(server.get_table() == expected_table);
  }
}
