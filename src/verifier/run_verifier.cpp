#include "verifier/run_verifier.h"

#include <list>

#include "ledger/chunk_feed.h"
#include "schedule/binary_codec.h"
#include "verifier/chunk_stream.h"
#include "verifier/program_coverage.h"

namespace heddle {
namespace {

// Large, because each task waits behind the other work of a busy loop.
constexpr size_t kSummariesPerTask = 16384;
constexpr size_t kMaxConcurrentOverlaps = 16;
constexpr size_t kMaxConcurrentAudits = 16;
// The live result of a diverged program is recomputed at most this often, relative to its cost.
constexpr int64_t kAuditReuseFactor = 10;

// Without a divergence, both results are lower bounds of the explored schedules.
void raise_counts(const ProgramResult& previous, ProgramResult& result) {
  std::vector<uint64_t>& counts = result.schedule_counts_by_preemptions;
  const std::vector<uint64_t>& previous_counts = previous.schedule_counts_by_preemptions;
  for (size_t pass = 0; pass < std::min(counts.size(), previous_counts.size()); ++pass) {
    if (previous_counts[pass] <= counts[pass]) continue;
    result.schedule_count += previous_counts[pass] - counts[pass];
    counts[pass] = previous_counts[pass];
  }
}

}  // namespace

class RunVerifier::State {
 public:
  State(LedgerClient& ledger, std::string run_id, const std::vector<TreeLimits>& limits)
      : ledger_(ledger),
        run_id_(std::move(run_id)),
        programs_(limits.begin(), limits.end()),
        audits_(limits.size()),
        feed_(ledger, run_id_),
        calls_(ledger.get_loop(), 1),
        overlap_queue_(ledger.get_loop(), kMaxConcurrentOverlaps),
        audit_queue_(ledger.get_loop(), kMaxConcurrentAudits),
        scope_(ledger.get_loop()) {}

  const ProgramCoverage& get_program(uint32_t index) const { return programs_.at(index); }

  template <typename Value>
  void enqueue_call(std::function<void(State&, Callback<Value>)> call, Callback<Value> on_result) {
    calls_.add_operation([this, call = std::move(call),
                          on_result = std::move(on_result)](const EventLoop::Task& release) {
      call(*this, [=, this](Result<Value> result) {
        // In a task of its own, `on_result` can destroy the verifier.
        scope_.post_task(0, [release, on_result, result = std::move(result)]() mutable {
          release();
          on_result(std::move(result));
        });
      });
    });
  }

  void refresh_chunks(const Callback<bool>& on_done) {
    feed_.refresh_entries([this, on_done](const Result<bool>& listing) {
      add_new_chunks([listing, on_done](const Result<>& result) {
        result.is_ok() ? on_done(listing) : on_done(result.get_error());
      });
    });
  }

  template <bool kIsExact>
  void build_result(const Callback<RunResult>& on_result) {
    resolve_overlaps([this, on_result](const Result<>& resolution) {
      if (!resolution.is_ok()) return on_result(resolution.get_error());
      const auto result = std::make_shared<RunResult>();
      result->programs.resize(programs_.size());
      const auto build_program = [this, result](size_t index, const Callback<>& on_done) {
        build_program_result(index, kIsExact, result->programs[index], on_done);
      };
      run_operations(audit_queue_, programs_.size(), build_program, [=](const Result<>& status) {
        status.is_ok() ? on_result(std::move(*result)) : on_result(status.get_error());
      });
    });
  }

  void set_previous_seal(std::string artifact_id) { previous_seal_id_ = std::move(artifact_id); }

  void build_live_result(const Callback<RunResult>& on_result) {
    if (previous_seal_id_.empty()) return build_result<false>(on_result);
    const auto load_result = [this, on_result](Result<std::string> bytes) {
      const Result<> loaded = capture_result(
          [&] { previous_results_ = decode_run_result(bytes.get_value()).programs; });
      if (!loaded.is_ok()) return on_result(loaded.get_error());
      previous_seal_id_.clear();
      build_result<false>(on_result);
    };
    ledger_.get_artifact(previous_seal_id_, scope_.bind_callback(load_result));
  }

  void prepare_seal(const Callback<SealedResult>& on_sealed) {
    build_result<true>([this, on_sealed](Result<RunResult> exact) {
      if (!exact.is_ok()) return on_sealed(exact.get_error());
      const auto result = std::make_shared<RunResult>(std::move(exact.get_value()));
      result->chunk_set_ids.resize(programs_.size());
      const auto store_chunk_set = [this, result](size_t index, const Callback<>& on_done) {
        store_artifact(programs_[index].get_chunk_set().get_bytes(), [=](Result<std::string> id) {
          if (!id.is_ok()) return on_done(id.get_error());
          result->chunk_set_ids[index] = id.get_value();
          on_done(std::monostate());
        });
      };
      run_operations(audit_queue_, programs_.size(), store_chunk_set,
                     [=, this](const Result<>& status) {
                       if (!status.is_ok()) return on_sealed(status.get_error());
                       store_artifact(encode_run_result(*result), [=](Result<std::string> id) {
                         if (!id.is_ok()) return on_sealed(id.get_error());
                         on_sealed(SealedResult{id.get_value(), std::move(*result)});
                       });
                     });
    });
  }

  void stream_listing(const ListingRequest& request, const Callback<>& on_done) {
    if (request.program_index >= programs_.size()) {
      return on_done(Error(ErrorCode::kNotFound, "the run has no program with index " +
                                                     std::to_string(request.program_index)));
    }
    const ProgramCoverage& program = programs_[request.program_index];
    const auto list_chunk_set = [=, this, &program](Result<std::string> bytes) {
      if (!bytes.is_ok()) return on_done(bytes.get_error());
      audit_chunk_set(ledger_.get_replicas(), scope_,
                      {run_id_, program.get_limits(), std::move(bytes.get_value()), request},
                      [on_done](const Result<AuditResult>& audit) {
                        audit.is_ok() ? on_done(std::monostate()) : on_done(audit.get_error());
                      });
    };
    if (request.chunk_set_id.empty()) return list_chunk_set(program.get_chunk_set().get_bytes());
    ledger_.get_artifact(request.chunk_set_id, scope_.bind_callback(list_chunk_set));
  }

 private:
  struct CachedAudit {
    AuditResult result;
    size_t chunk_set_size = 0;
    int64_t reusable_until_ms = 0;
  };

  void store_artifact(std::string bytes, Callback<std::string> on_id) {
    ledger_.put_artifact(run_id_, std::move(bytes), scope_.bind_callback(std::move(on_id)));
  }

  void add_new_chunks(const Callback<>& on_done) {
    std::deque<ChunkEntry>& entries = feed_.get_new_entries();
    try {
      for (size_t count = 0; count < kSummariesPerTask && !entries.empty(); ++count) {
        add_chunk(entries.front());
        entries.pop_front();
      }
    } catch (const Error& error) {
      return on_done(error);
    }
    if (entries.empty()) return resolve_overlaps(on_done);
    scope_.post_task(0, [this, on_done] { add_new_chunks(on_done); });
  }

  void add_chunk(const ChunkEntry& entry) {
    const auto summary = decode_fields<ChunkSummary>(entry.summary);
    const uint32_t program_index = summary.header.scope.program_index;
    if (program_index >= programs_.size()) return;
    if (auto overlap = programs_[program_index].add_chunk(entry.id, summary)) {
      overlaps_.push_back(std::move(*overlap));
    }
  }

  // An overlap whose chunks cannot be read stays in overlaps_ for the next call.
  void resolve_overlaps(const Callback<>& on_done) {
    const auto next = std::make_shared<std::list<Overlap>::iterator>(overlaps_.begin());
    run_operations(
        overlap_queue_, overlaps_.size(),
        [this, next](size_t, const Callback<>& on_read) { read_overlap((*next)++, on_read); },
        [this, on_done](const Result<>& result) {
          if (result.is_ok()) std::ranges::for_each(programs_, &ProgramCoverage::check_passes);
          on_done(result);
        });
  }

  void read_overlap(std::list<Overlap>::iterator overlap, const Callback<>& on_done) {
    const auto apply_resolution = [=, this](Result<OverlapResolution> resolution) {
      if (!resolution.is_ok()) return on_done(resolution.get_error());
      programs_[overlap->scope.program_index].apply_overlap(*overlap, resolution.get_value());
      overlaps_.erase(overlap);
      on_done(std::monostate());
    };
    fetch_objects(ledger_.get_replicas(), run_id_, overlap->chunk_ids,
                  scope_.bind_callback([=, this](Result<std::vector<FetchedObject>> chunks) {
                    if (!chunks.is_ok()) return on_done(chunks.get_error());
                    scope_.run_blocking_task<OverlapResolution>(
                        [overlap = *overlap, chunks = std::move(chunks.get_value())] {
                          return resolve_overlap(overlap, chunks);
                        },
                        apply_resolution);
                  }));
  }

  void build_program_result(size_t index, bool is_exact, ProgramResult& result,
                            const Callback<>& on_done) {
    const ProgramCoverage& program = programs_[index];
    try {
      result = program.make_result(program.count_schedules(), program.merge_tallies());
    } catch (const Error& error) {
      return on_done(error);
    }
    const bool needs_audit = program.has_divergence() ||
                             (result.is_complete ? program.has_uncompared_records() : is_exact);
    if (!needs_audit) {
      if (!result.is_complete && index < previous_results_.size()) {
        raise_counts(previous_results_[index], result);
      }
      return on_done(std::monostate());
    }
    update_audit(index, is_exact, [=, this, &program, &result](const Result<>& status) {
      const AuditResult& audit = audits_[index].result;
      if (status.is_ok()) result = program.make_result(audit.counts, audit.tally);
      on_done(status);
    });
  }

  void update_audit(size_t index, bool is_exact, const Callback<>& on_done) {
    const ProgramCoverage& program = programs_[index];
    const std::string& chunk_set_bytes = program.get_chunk_set().get_bytes();
    ReplicaSet& replicas = ledger_.get_replicas();
    const int64_t start_ms = replicas.get_time_ms();
    CachedAudit& cached = audits_[index];
    const bool is_recent =
        cached.result.counts.divergence_count > 0 && start_ms < cached.reusable_until_ms;
    if (cached.chunk_set_size == chunk_set_bytes.size() || (is_recent && !is_exact)) {
      return on_done(std::monostate());
    }
    audit_chunk_set(
        replicas, scope_, {run_id_, program.get_limits(), chunk_set_bytes},
        [=, &cached, &replicas, size = chunk_set_bytes.size()](Result<AuditResult> audit) {
          if (!audit.is_ok()) return on_done(audit.get_error());
          const int64_t end_ms = replicas.get_time_ms();
          cached = {std::move(audit.get_value()), size,
                    end_ms + kAuditReuseFactor * (end_ms - start_ms)};
          on_done(std::monostate());
        });
  }

  LedgerClient& ledger_;
  const std::string run_id_;
  std::vector<ProgramCoverage> programs_;
  std::vector<CachedAudit> audits_;
  std::string previous_seal_id_;  // Empty once previous_results_ is loaded.
  std::vector<ProgramResult> previous_results_;
  std::list<Overlap> overlaps_;
  ChunkFeed feed_;
  OperationQueue calls_;
  OperationQueue overlap_queue_;
  OperationQueue audit_queue_;
  TaskScope scope_;
};

RunVerifier::RunVerifier(LedgerClient& ledger, std::string run_id, std::vector<TreeLimits> limits)
    : state_(std::make_unique<State>(ledger, std::move(run_id), limits)) {}

RunVerifier::~RunVerifier() = default;

void RunVerifier::refresh_chunks(Callback<bool> on_done) {
  state_->enqueue_call<bool>(&State::refresh_chunks, std::move(on_done));
}

const PassCoverage& RunVerifier::get_coverage(uint32_t program_index, uint32_t pass) const {
  return state_->get_program(program_index).get_coverage(pass);
}

bool RunVerifier::has_bug(uint32_t program_index) const {
  return state_->get_program(program_index).has_bug();
}

bool RunVerifier::has_divergence(uint32_t program_index) const {
  return state_->get_program(program_index).has_divergence();
}

void RunVerifier::set_previous_seal(std::string artifact_id) {
  state_->set_previous_seal(std::move(artifact_id));
}

void RunVerifier::build_live_result(Callback<RunResult> on_result) {
  state_->enqueue_call<RunResult>(&State::build_live_result, std::move(on_result));
}

void RunVerifier::build_exact_result(Callback<RunResult> on_result) {
  state_->enqueue_call<RunResult>(&State::build_result<true>, std::move(on_result));
}

void RunVerifier::prepare_seal(Callback<SealedResult> on_sealed) {
  state_->enqueue_call<SealedResult>(&State::prepare_seal, std::move(on_sealed));
}

void RunVerifier::stream_listing(ListingRequest request, Callback<> on_done) {
  state_->enqueue_call<std::monostate>(
      [request = std::move(request)](State& state, const Callback<>& on_listed) {
        state.stream_listing(request, on_listed);
      },
      std::move(on_done));
}

}  // namespace heddle
