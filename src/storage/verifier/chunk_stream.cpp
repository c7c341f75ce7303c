#include "storage/verifier/chunk_stream.h"

#include "storage/verifier/listing_writer.h"
#include "storage/verifier/record_merger.h"

namespace heddle {
namespace {

constexpr uint64_t kBatchBytes = uint64_t{2} << 20;

class ChunkStream : public std::enable_shared_from_this<ChunkStream> {
 public:
  ChunkStream(LedgerClient& ledger, const TaskScope& scope, StreamRequest request,
              Callback<> on_done)
      : ledger_(ledger),
        scope_(scope),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {}

  void advance_stream(const Result<>& previous_result) {
    if (!previous_result.is_ok()) return on_done_(previous_result);
    if (fetch_error_) return on_done_(*fetch_error_);
    if (request_.is_closed && request_.is_closed()) return on_done_(std::monostate());
    const size_t merge_index = fetch_index_ - fetched_chunks_.size();
    const auto self = shared_from_this();
    if (merge_index == sources_.size()) {
      return scope_.run_blocking_task([self] { self->merger_.finish_merge(); },
                                      std::exchange(on_done_, nullptr));
    }
    const Callback<> on_part =
        join_callbacks(2, [self](const Result<>& result) { self->advance_stream(result); });
    scope_.run_blocking_task<std::monostate>(
        [self, merge_index, chunks = std::exchange(fetched_chunks_, {})] {
          for (size_t index = 0; index < chunks.size(); ++index) {
            self->merger_.add_source(self->sources_[merge_index + index].range, chunks[index]);
          }
          return std::monostate();
        },
        on_part);
    fetch_batch(on_part);
  }

 private:
  // A failure is reported only after the concurrent merge, which may still be writing lines.
  void fetch_batch(const Callback<>& on_done) {
    std::vector<ObjectId> ids;
    for (uint64_t byte_count = 0; fetch_index_ < sources_.size() && byte_count < kBatchBytes;
         ++fetch_index_) {
      ids.push_back(sources_[fetch_index_].chunk_id);
      byte_count += sources_[fetch_index_].size_bytes;
    }
    ledger_.get_chunks(request_.run_id, std::move(ids),
                       scope_.bind_callback([self = shared_from_this(),
                                             on_done](Result<std::vector<std::string>> chunks) {
                         if (chunks.is_ok()) {
                           self->fetched_chunks_ = std::move(chunks.get_value());
                         } else {
                           self->fetch_error_ = chunks.get_error();
                         }
                         on_done(std::monostate());
                       }),
                       /*is_bulk=*/true);
  }

  LedgerClient& ledger_;
  const TaskScope& scope_;
  const StreamRequest request_;
  Callback<> on_done_;
  RecordMerger merger_{*request_.sink};
  const std::vector<RecordSource>& sources_ = request_.sources;
  size_t fetch_index_ = 0;
  std::vector<std::string> fetched_chunks_;  // Of the sources just before fetch_index_.
  std::optional<Error> fetch_error_;
};

struct SegmentAudit {
  explicit SegmentAudit(const AuditRequest& request)
      : listing(request.listing),
        auditor(request.limits, listing ? &*listing : nullptr, request.segment.range) {
    if (request.is_finished) auditor.mark_finished();
  }

  bool is_closed() const { return listing && listing->is_closed(); }

  AuditResult finish_audit() {
    if (is_closed()) return {};
    AuditResult result = auditor.finish_audit();
    if (listing) listing->finish_listing();
    return result;
  }

  std::optional<ListingWriter> listing;
  TreeAuditor auditor;
};

}  // namespace

void stream_records(LedgerClient& ledger, const TaskScope& scope, StreamRequest request,
                    Callback<> on_done) {
  std::make_shared<ChunkStream>(ledger, scope, std::move(request), std::move(on_done))
      ->advance_stream(std::monostate());
}

void audit_segment(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                   const Callback<AuditResult>& on_result) {
  const auto audit = std::make_shared<SegmentAudit>(request);
  stream_records(ledger, scope,
                 {request.run_id,
                  std::move(request.segment.sources),
                  {audit, &audit->auditor},
                  std::bind_front(&SegmentAudit::is_closed, audit)},
                 chain_callback(on_result, [&scope, audit, on_result](std::monostate) {
                   scope.run_blocking_task<AuditResult>(
                       std::bind_front(&SegmentAudit::finish_audit, audit), on_result);
                 }));
}

void list_chunk_set(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                    std::string chunk_set_bytes, const Callback<>& on_done) {
  scope.run_blocking_task<AuditRequest>(
      [request = std::move(request), bytes = std::move(chunk_set_bytes)]() mutable {
        const ChunkSet chunk_set(std::move(bytes));
        request.is_finished = chunk_set.is_finished();
        request.segment = {{}, plan_sources(chunk_set)};
        return std::move(request);
      },
      chain_callback<AuditRequest>(on_done, [&ledger, &scope, on_done](AuditRequest planned) {
        audit_segment(ledger, scope, std::move(planned),
                      chain_callback<AuditResult>(
                          on_done, [on_done](const AuditResult&) { on_done(std::monostate()); }));
      }));
}

}  // namespace heddle
