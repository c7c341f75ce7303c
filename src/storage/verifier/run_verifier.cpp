#include "storage/verifier/run_verifier.h"

#include <list>

#include "storage/ledger/chunk_feed.h"
#include "storage/ledger/summary_codec.h"
#include "storage/verifier/bug_outputs.h"
#include "storage/verifier/chunk_stream.h"
#include "storage/verifier/result_builder.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentOverlaps = 16;
constexpr size_t kMaxConcurrentResults = 16;
// Segments also wait for the storage nodes, so a small machine runs more than it has cores.
constexpr uint32_t kMinConcurrentSegments = 8;
// A live result waits this long for the audits that it starts.
constexpr int64_t kLiveAuditWaitMs = 500;
constexpr size_t kMaxConcurrentChunkSetUploads = 8;
constexpr size_t kMaxRunOutputBytes = size_t{256} << 20;

size_t get_segment_concurrency(const EventLoop& loop) {
  return std::max(kMinConcurrentSegments, loop.get_core_count());
}

void limit_run_outputs(RunResult& result) {
  std::vector<BugOutput> outputs;
  for (ProgramResult& program : result.programs) {
    for (auto* groups : {&program.bugs, &program.sampled_bugs, &program.timing_assumptions}) {
      for (BugGroup& group : *groups) outputs.push_back({&group, group.output});
    }
  }
  assign_bug_outputs(outputs, kMaxRunOutputBytes);
}

}  // namespace

class RunVerifier::State {
 public:
  State(LedgerClient& ledger, std::string run_id, const std::vector<TreeLimits>& limits,
        uint64_t audit_segment_bytes)
      : ledger_(ledger),
        run_id_(std::move(run_id)),
        programs_(limits.begin(), limits.end()),
        feed_(ledger, run_id_, [this] { add_new_chunks(); }),
        calls_(ledger.get_loop(), 1),
        overlap_queue_(ledger.get_loop(), kMaxConcurrentOverlaps),
        result_queue_(ledger.get_loop(), kMaxConcurrentResults),
        audit_queue_(ledger.get_loop(), get_segment_concurrency(ledger.get_loop())),
        segment_queue_(ledger.get_loop(), get_segment_concurrency(ledger.get_loop())),
        upload_queue_(ledger.get_loop(), kMaxConcurrentChunkSetUploads),
        audit_context_{ledger, scope_, run_id_, segment_queue_, audit_segment_bytes},
        scope_(ledger.get_loop()) {
    builders_.reserve(programs_.size());
    for (uint32_t index = 0; index < programs_.size(); ++index) {
      builders_.emplace_back(audit_context_, programs_[index],
                             [this, index](PassId pass, const RecordConflict& conflict) {
                               if (observer_.on_conflict)
                                 observer_.on_conflict(index, pass, conflict);
                             });
    }
  }

  ChunkFeed& get_feed() { return feed_; }
  const ProgramCoverage& get_program(uint32_t index) const { return programs_.at(index); }

  void exclude_workers(std::vector<std::string> names) { excluded_workers_ = std::move(names); }
  void set_observer(VerifierObserver observer) { observer_ = std::move(observer); }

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

  void mark_finished(std::vector<uint32_t> program_indexes) {
    calls_.add_operation(
        [this, indexes = std::move(program_indexes)](const EventLoop::Task& release) {
          for (const uint32_t index : indexes) programs_.at(index).mark_finished();
          release();
        });
  }

  void refresh_chunks(const Callback<bool>& on_done) {
    feed_.refresh_entries([this, on_done](const Result<bool>& listing) {
      if (const Result<> added = add_new_chunks(); !added.is_ok())
        return on_done(added.get_error());
      resolve_overlaps(chain_callback(on_done, [=](std::monostate) { on_done(listing); }));
    });
  }

  void build_live_result(const Callback<RunResult>& on_result) {
    const auto result = std::make_shared<RunResult>();
    result->programs.resize(programs_.size());
    result->timing = timing_.build_timing();
    const int64_t deadline_ms = scope_.get_time_ms() + kLiveAuditWaitMs;
    const auto changed_indexes = std::make_shared<std::vector<size_t>>();
    const auto build_program = [=, this](size_t position, const Callback<>& on_done) {
      const size_t index = (*changed_indexes)[position];
      builders_[index].build_live_result(deadline_ms,
                                         store_program_result(result->programs[index], on_done));
    };
    const Callback<> on_built = chain_callback(on_result, [=](std::monostate) {
      limit_run_outputs(*result);
      on_result(std::move(*result));
    });
    resolve_overlaps(chain_callback(on_result, [=, this](std::monostate) {
      for (size_t index = 0; index < programs_.size(); ++index) {
        if (const ProgramResult* unchanged = builders_[index].find_live_result()) {
          result->programs[index] = *unchanged;
        } else {
          changed_indexes->push_back(index);
        }
      }
      run_operations(result_queue_, changed_indexes->size(), build_program, on_built);
    }));
  }

  // The exact result of the chunks at one moment. Later calls proceed while its audits run.
  struct ExactResult {
    RunResult result;
    std::vector<std::pair<size_t, ResultBuilder::DeferredResult>> audits;  // By program index.
    std::vector<ChunkSet::Version> chunk_set_versions;
  };
  using ExactResultPointer = std::shared_ptr<ExactResult>;

  void prepare_exact_result(const Callback<ExactResultPointer>& on_prepared) {
    const auto exact = std::make_shared<ExactResult>();
    exact->result.programs.resize(programs_.size());
    exact->result.timing = timing_.build_timing();
    exact->chunk_set_versions.resize(programs_.size());
    const auto prepare_program = [=, this](size_t index, const Callback<>& on_done) {
      on_done(capture_result([&] {
        exact->chunk_set_versions[index] = programs_[index].get_chunk_set().get_version();
        auto prepared = builders_[index].prepare_exact_result();
        if (auto* result = std::get_if<ProgramResult>(&prepared)) {
          exact->result.programs[index] = std::move(*result);
        } else {
          exact->audits.emplace_back(index, std::get<ResultBuilder::DeferredResult>(prepared));
        }
      }));
    };
    visit_programs(prepare_program,
                   chain_callback(on_prepared, [=](std::monostate) { on_prepared(exact); }));
  }

  void build_exact_result(const Callback<ExactResultPointer>& on_result) {
    const auto run_audits = [=, this](const ExactResultPointer& exact) {
      const auto run_audit = [exact](size_t index, const Callback<>& on_done) {
        const auto& [program_index, build_result] = exact->audits[index];
        build_result(store_program_result(exact->result.programs[program_index], on_done));
      };
      run_operations(
          audit_queue_, exact->audits.size(), run_audit, [=, this](const Result<>& audited) {
            limit_run_outputs(exact->result);
            // In a task of its own, `on_result` can destroy the verifier.
            scope_.post_task(
                0, [=] { audited.is_ok() ? on_result(exact) : on_result(audited.get_error()); });
          });
    };
    enqueue_call<ExactResultPointer>(&State::prepare_exact_result,
                                     chain_callback<ExactResultPointer>(on_result, run_audits));
  }

  void store_seal(const Callback<SealedResult>& on_sealed, const ExactResultPointer& contents) {
    contents->result.chunk_set_ids.resize(programs_.size());
    const auto store_chunk_set = [this, contents](size_t index, const Callback<>& on_done) {
      const auto on_id = chain_callback<std::string>(on_done, [=](std::string id) {
        contents->result.chunk_set_ids[index] = std::move(id);
        on_done(std::monostate());
      });
      std::string bytes =
          programs_[index].get_chunk_set().copy_bytes(contents->chunk_set_versions[index]);
      if (bytes.size() <= kMaxInlineChunkSetBytes) return on_id(std::move(bytes));
      store_artifact(std::move(bytes), on_id);
    };
    const auto store_result = [=, this](std::monostate) {
      store_artifact(encode_run_result(contents->result),
                     chain_callback<std::string>(on_sealed, [=](const std::string& id) {
                       on_sealed(SealedResult{id, std::move(contents->result)});
                     }));
    };
    run_operations(upload_queue_, programs_.size(), store_chunk_set,
                   chain_callback(on_sealed, store_result));
  }

  uint64_t get_chunk_count() const { return chunk_count_; }
  bool has_bug() const { return has_bug_; }
  bool has_sampled_bug() const { return has_sampled_bug_; }
  std::set<uint32_t> take_changed_programs() { return std::exchange(changed_indexes_, {}); }

  void stream_listing(const ListingRequest& request, const Callback<>& on_done) {
    if (request.program_index >= programs_.size()) {
      return on_done(Error(ErrorCode::kNotFound, "the run has no program with index " +
                                                     std::to_string(request.program_index)));
    }
    const ProgramCoverage& program = programs_[request.program_index];
    const auto list_chunks = [=, this, &program](Result<std::string> bytes) {
      if (!bytes.is_ok()) return on_done(bytes.get_error());
      list_chunk_set(ledger_, scope_,
                     {.run_id = run_id_, .limits = program.get_limits(), .listing = request},
                     std::move(bytes.get_value()), on_done);
    };
    if (request.chunk_set_id.empty()) return list_chunks(program.get_chunk_set().get_bytes());
    fetch_chunk_set(ledger_, request.chunk_set_id, scope_.bind_callback(list_chunks));
  }

 private:
  // `target` must outlive the callback.
  static Callback<ProgramResult> store_program_result(ProgramResult& target,
                                                      const Callback<>& on_done) {
    return chain_callback<ProgramResult>(on_done, [&target, on_done](ProgramResult result) {
      target = std::move(result);
      on_done(std::monostate());
    });
  }

  // Runs `operation` for each program index, once the coverage is consistent.
  void visit_programs(const std::function<void(size_t, Callback<>)>& operation,
                      const Callback<>& on_done) {
    resolve_overlaps(chain_callback(on_done, [=, this](std::monostate) {
      run_operations(result_queue_, programs_.size(), operation, on_done);
    }));
  }

  void store_artifact(std::string bytes, Callback<std::string> on_id) {
    ledger_.put_artifact(run_id_, std::move(bytes), scope_.bind_callback(std::move(on_id)));
  }

  // An entry that fails stays in the feed, so the next call fails too.
  Result<> add_new_chunks() {
    return capture_result([this] {
      ChunkSummary summary;  // Reused for the capacity of its vectors.
      for (std::deque<ChunkEntry>& entries = feed_.get_new_entries(); !entries.empty();
           entries.pop_front()) {
        decode_summary(entries.front().summary, summary);
        add_chunk(ObjectId(entries.front().id), summary);
      }
    });
  }

  void add_chunk(const ObjectId& id, const ChunkSummary& summary) {
    const uint32_t program_index = summary.header.scope.program_index;
    const ChunkTiming& timing = summary.header.statistics.timing;
    const auto is_excluded = [this](const std::string& name) {
      return std::ranges::count(excluded_workers_, name) > 0;
    };
    if (program_index >= programs_.size() || is_excluded(timing.worker_name) ||
        std::ranges::any_of(timing.ancestor_worker_names, is_excluded)) {
      return;
    }
    ++chunk_count_;
    if (observer_.on_chunk) observer_.on_chunk(summary);
    // The chunks of a reused program were copied from another run.
    if (summary.header.scope.run_id == run_id_) timing_.add_chunk(summary.header);
    if (auto overlap = programs_[program_index].add_chunk(id, summary)) {
      overlaps_.push_back(std::move(*overlap));
    }
    unchecked_indexes_.insert(program_index);
    has_bug_ |= programs_[program_index].has_bug();
    has_sampled_bug_ |= programs_[program_index].has_sampled_bug();
  }

  // An overlap whose chunks cannot be read stays in overlaps_ for the next call.
  void resolve_overlaps(const Callback<>& on_done) {
    const auto next = std::make_shared<std::list<Overlap>::iterator>(overlaps_.begin());
    run_operations(
        overlap_queue_, overlaps_.size(),
        [this, next](size_t, const Callback<>& on_read) { read_overlap((*next)++, on_read); },
        [this, on_done](const Result<>& result) {
          if (result.is_ok()) check_changed_programs();
          on_done(result);
        });
  }

  void check_changed_programs() {
    for (const uint32_t index : unchecked_indexes_) {
      programs_[index].check_passes();
      builders_[index].discard_live_result();
      for (const auto& [pass, conflict] : programs_[index].take_conflicts()) {
        if (observer_.on_conflict) observer_.on_conflict(index, pass, conflict);
      }
    }
    changed_indexes_.merge(std::exchange(unchecked_indexes_, {}));
  }

  void read_overlap(std::list<Overlap>::iterator overlap, const Callback<>& on_done) {
    const auto apply_resolution = [=, this](Result<OverlapResolution> resolution) {
      if (!resolution.is_ok()) return on_done(resolution.get_error());
      programs_[overlap->scope.program_index].apply_overlap(*overlap, resolution.get_value());
      overlaps_.erase(overlap);
      on_done(std::monostate());
    };
    ledger_.get_chunks(run_id_, overlap->chunk_ids,
                       scope_.bind_callback([=, this](Result<std::vector<std::string>> chunks) {
                         if (!chunks.is_ok()) return on_done(chunks.get_error());
                         scope_.run_blocking_task<OverlapResolution>(
                             [overlap = *overlap, chunks = std::move(chunks.get_value())] {
                               return resolve_overlap(overlap, chunks);
                             },
                             apply_resolution);
                       }));
  }

  LedgerClient& ledger_;
  const std::string run_id_;
  std::vector<ProgramCoverage> programs_;
  std::vector<ResultBuilder> builders_;
  std::vector<std::string> excluded_workers_;
  VerifierObserver observer_;
  uint64_t chunk_count_ = 0;
  RunTimingBuilder timing_;
  bool has_bug_ = false;
  bool has_sampled_bug_ = false;
  std::set<uint32_t>
      unchecked_indexes_;  // The programs with chunks that check_passes has not seen.
  std::set<uint32_t> changed_indexes_;
  std::list<Overlap> overlaps_;
  ChunkFeed feed_;
  OperationQueue calls_;
  OperationQueue overlap_queue_;
  OperationQueue result_queue_;
  OperationQueue audit_queue_;
  OperationQueue segment_queue_;
  OperationQueue upload_queue_;
  const AuditContext audit_context_;
  TaskScope scope_;
};

RunVerifier::RunVerifier(LedgerClient& ledger, std::string run_id, std::vector<TreeLimits> limits,
                         uint64_t audit_segment_bytes)
    : state_(std::make_unique<State>(ledger, std::move(run_id), limits, audit_segment_bytes)) {}

RunVerifier::~RunVerifier() = default;

void RunVerifier::exclude_workers(std::vector<std::string> worker_names) {
  state_->exclude_workers(std::move(worker_names));
}

void RunVerifier::set_observer(VerifierObserver observer) {
  state_->set_observer(std::move(observer));
}

void RunVerifier::set_storage_groups(GroupNumbers numbers) {
  state_->get_feed().set_groups(std::move(numbers));
}

const std::string& RunVerifier::get_group_fault() const {
  return state_->get_feed().get_group_fault();
}

void RunVerifier::refresh_chunks(Callback<bool> on_done) {
  state_->enqueue_call<bool>(&State::refresh_chunks, std::move(on_done));
}

const PassCoverage& RunVerifier::get_coverage(uint32_t program_index, PassId pass) const {
  return state_->get_program(program_index).get_coverage(pass);
}

const LengthProgress& RunVerifier::get_length_progress(uint32_t program_index) const {
  return state_->get_program(program_index).get_length_progress();
}

bool RunVerifier::has_blocked_record(uint32_t program_index) const {
  return state_->get_program(program_index).has_blocked_record();
}

bool RunVerifier::has_bug() const { return state_->has_bug(); }

bool RunVerifier::has_sampled_bug() const { return state_->has_sampled_bug(); }

std::set<uint32_t> RunVerifier::take_changed_programs() { return state_->take_changed_programs(); }

uint64_t RunVerifier::get_chunk_count() const { return state_->get_chunk_count(); }

void RunVerifier::build_live_result(Callback<RunResult> on_result) {
  state_->enqueue_call<RunResult>(&State::build_live_result, std::move(on_result));
}

void RunVerifier::build_exact_result(Callback<RunResult> on_result) {
  state_->build_exact_result(chain_callback<State::ExactResultPointer>(
      on_result, [on_result](const auto& exact) { on_result(std::move(exact->result)); }));
}

void RunVerifier::mark_finished(std::vector<uint32_t> program_indexes) {
  state_->mark_finished(std::move(program_indexes));
}

void RunVerifier::prepare_seal(Callback<SealedResult> on_sealed) {
  auto store_seal = std::bind_front(&State::store_seal, state_.get(), on_sealed);
  state_->build_exact_result(
      chain_callback<State::ExactResultPointer>(std::move(on_sealed), std::move(store_seal)));
}

void RunVerifier::stream_listing(ListingRequest request, Callback<> on_done) {
  state_->enqueue_call<std::monostate>(
      [request = std::move(request)](State& state, const Callback<>& on_listed) {
        state.stream_listing(request, on_listed);
      },
      std::move(on_done));
}

}  // namespace heddle
