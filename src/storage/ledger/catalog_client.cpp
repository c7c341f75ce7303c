#include "storage/ledger/catalog_client.h"

#include <algorithm>

#include "storage/ledger/replica_groups.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

// A record of this key has no value. Storing it is the promise.
constexpr const char* kPromiseKey = "promise";
// An uncommitted record is usually a write in progress, which a new epoch would interrupt. These
// retries take about 0.4 s.
constexpr uint32_t kRetryCountBeforeTakeover = 4;

Error make_contention_error() {
  return {ErrorCode::kUnavailable, "another coordinator is changing a run"};
}

CatalogValues get_first_page(const CatalogValues& values) {
  size_t byte_count = 0;
  auto end = values.begin();
  for (; end != values.end() && byte_count < kCatalogPageBytes; ++end) {
    byte_count += end->first.size() + end->second.size();
  }
  return {values.begin(), end};
}

}  // namespace

CatalogClient::CatalogClient(LedgerClient& ledger, CatalogFeed::CommitHandler on_commit,
                             EventLoop::Task on_write)
    : replicas_(ledger.groups_->get_replicas(kFirstGroupNumber)),
      feed_(replicas_, std::move(on_commit)),
      on_write_(std::move(on_write)),
      updates_(ledger.get_loop(), 1),
      scope_(ledger.get_loop()) {}

bool CatalogClient::has_current_values(const std::string& prefix, uint64_t refresh_number) const {
  return std::ranges::all_of(feed_.list_uncommitted_values(prefix), [&](const auto& entry) {
    return entry.first == kPromiseKey || feed_.is_absent_from_majority(entry.first, refresh_number);
  });
}

// A read writes only if it must, since a majority with full disks accepts no write.
void CatalogClient::read_values(const std::string& prefix, const Callback<>& on_done) {
  const uint64_t refresh_number = feed_.get_next_refresh_number();
  const auto finish_or_rewrite = [=, this] {
    if (has_current_values(prefix, refresh_number)) return on_done(std::monostate());
    queue_operation({.prefix = prefix, .on_done = on_done, .read_refresh_number = refresh_number});
  };
  const auto on_refresh = [=, this](std::monostate) {
    if (has_current_values(prefix, refresh_number)) return on_done(std::monostate());
    // The answers of the remaining nodes may suffice.
    scope_.post_task(replicas_.choose_retry_delay_ms(0), finish_or_rewrite);
  };
  feed_.refresh_records({}, chain_callback(on_done, on_refresh));
}

void CatalogClient::update_values(const std::string& prefix, Updater update, Callback<> on_done) {
  queue_operation({prefix, std::move(update), std::move(on_done)});
}

void CatalogClient::rewrite_copied_values(Callback<> on_done) {
  const auto list_values = [this] {
    CatalogValues values = feed_.list_copied_values();
    values.erase(kPromiseKey);
    return values;
  };
  if (list_values().empty()) return on_done(std::monostate());
  update_values("", list_values, std::move(on_done));
}

void CatalogClient::queue_operation(Operation request) {
  const auto operation = std::make_shared<Operation>(std::move(request));
  operation->deadline_ms = scope_.get_time_ms() + replicas_.timeout_ms;
  updates_.add_operation(
      [this, operation, on_done = operation->on_done](const EventLoop::Task& release) {
        operation->on_done = [release, on_done](const Result<>& result) {
          release();
          on_done(result);
        };
        if (scope_.get_time_ms() < operation->deadline_ms) return start_attempt(operation);
        operation->on_done(
            Error(ErrorCode::kUnavailable, "earlier changes still wait for the storage nodes"));
      });
}

void CatalogClient::start_attempt(const OperationHandle& operation) {
  feed_.refresh_records({}, chain_callback(operation->on_done, [this, operation](std::monostate) {
                          continue_attempt(operation);
                        }));
}

// An uncommitted record may have been reported by its writer, or may never be seen again. So it is
// written anew in this client's epoch before anything depends on it.
void CatalogClient::continue_attempt(const OperationHandle& operation) {
  if (operation->read_refresh_number &&
      has_current_values(operation->prefix, *operation->read_refresh_number)) {
    return operation->on_done(std::monostate());
  }
  const bool has_epoch = epoch_ == feed_.get_highest_epoch();
  CatalogValues values = feed_.list_uncommitted_values(operation->prefix);
  const bool is_rewrite = !values.empty();
  if (is_rewrite && !has_epoch && operation->retry_count < kRetryCountBeforeTakeover) {
    return retry_operation(operation, make_contention_error());
  }
  if (!is_rewrite) {
    const Result<> computed = capture_result([&] { values = operation->update(); });
    if (values.empty()) return operation->on_done(computed);
  }
  const CatalogValues page = get_first_page(values);
  const bool is_last_step = has_epoch && !is_rewrite && page.size() == values.size();
  const Callback<> on_step = [this, operation, is_last_step](const Result<>& result) {
    if (!result.is_ok()) {
      epoch_.reset();
      return retry_operation(operation, result.get_error());
    }
    is_last_step ? operation->on_done(result) : continue_attempt(operation);
  };
  has_epoch ? write_values(page, *epoch_, on_step) : acquire_epoch(on_step);
}

void CatalogClient::retry_operation(const OperationHandle& operation, const Error& cause) {
  if (scope_.get_time_ms() >= operation->deadline_ms) {
    return operation->on_done(Error(ErrorCode::kUnavailable, cause.what()));
  }
  scope_.post_task(replicas_.choose_retry_delay_ms(operation->retry_count++),
                   [this, operation] { start_attempt(operation); });
}

// Only nodes that have promised are read: any other could still accept a record of a lower epoch.
void CatalogClient::acquire_epoch(const Callback<>& on_done) {
  const WriterEpoch epoch{feed_.get_highest_epoch().number + 1,
                          scope_.get_loop().generate_random_number()};
  const Callback<> on_read = chain_callback(on_done, [this, epoch, on_done](std::monostate) {
    if (epoch != feed_.get_highest_epoch()) return on_done(make_contention_error());
    epoch_ = epoch;
    on_done(std::monostate());
  });
  write_values({{kPromiseKey, std::string()}}, epoch,
               chain_callback(on_done, [this, epoch, on_read](std::monostate) {
                 feed_.refresh_records(epoch, on_read);
               }));
}

void CatalogClient::write_values(const CatalogValues& values, WriterEpoch epoch,
                                 const Callback<>& on_done) {
  const RecordVersion version{epoch, ++last_write_number_};
  v1::PutCatalogRequest request;
  for (const auto& [key, value] : values) {
    v1::CatalogRecord& record = *request.add_records();
    record.set_key(key);
    record.set_value(value);
    record.set_epoch_number(epoch.number);
    record.set_writer_id(epoch.writer_id);
    record.set_write_number(version.write_number);
  }
  write_to_quorum(replicas_, {storage_methods::kPutCatalog.path, request.SerializeAsString()},
                  scope_.bind_callback(chain_callback(on_done, [=, this](std::monostate) {
                    feed_.record_commit(values, version);
                    if (!values.contains(kPromiseKey)) on_write_();
                    on_done(std::monostate());
                  })));
}

}  // namespace heddle
