#include "storage/ledger/chunk_feed.h"

#include <fmt/core.h>

namespace heddle {
namespace {

// A refresh waits this long for a group whose last listing has failed. That listing goes on.
constexpr int64_t kFailingGroupTimeoutMs = 250;

}  // namespace

ChunkFeed::ChunkFeed(LedgerClient& ledger, std::string run_id, EventLoop::Task on_page)
    : groups_(*ledger.groups_),
      run_id_(std::move(run_id)),
      on_page_(std::move(on_page)),
      scope_(ledger.get_loop()) {}

void ChunkFeed::refresh_entries(const Callback<bool>& on_done) {
  on_refreshed_ = on_done;
  ++refresh_number_;
  group_fault_.clear();
  const GroupNumbers numbers = groups_.get_map().resolve_groups(listed_numbers_);
  std::erase_if(groups_by_number_, [&](const auto& entry) {
    return !std::ranges::binary_search(numbers, entry.first);
  });
  awaits_failing_groups_ = false;
  for (const uint32_t number : numbers) {
    if (!groups_.has_group(number)) {
      group_fault_ = fmt::format("storage group {} is not yet known", number);
      groups_.request_map();
      continue;
    }
    Group& group = groups_by_number_[number];
    if (!group.feed) {
      group.feed = std::make_unique<GroupFeed>(groups_, number, run_id_, delivered_, [this] {
        if (on_refreshed_) on_page_();
      });
    }
    awaits_failing_groups_ |= number != kFirstGroupNumber && !group.result.is_ok();
    if (!group.is_refreshing) start_group(group);
  }
  if (!awaits_failing_groups_) return;
  scope_.post_task(kFailingGroupTimeoutMs, [this, number = refresh_number_] {
    if (number != refresh_number_) return;
    awaits_failing_groups_ = false;
    finish_refresh();
  });
}

void ChunkFeed::start_group(Group& group) {
  group.is_refreshing = true;
  group.feed->refresh_entries(listed_numbers_,
                              [this, &group, number = refresh_number_](Result<bool> result) {
                                group.is_refreshing = false;
                                group.finished_refresh_number = number;
                                group.result = std::move(result);
                                // A listing that started before this refresh may lack a chunk that
                                // it must include.
                                if (on_refreshed_ && number != refresh_number_) start_group(group);
                                finish_refresh();
                              });
}

void ChunkFeed::finish_refresh() {
  const auto is_awaited = [this](const auto& entry) {
    const auto& [number, group] = entry;
    return group.finished_refresh_number != refresh_number_ &&
           (number == kFirstGroupNumber || group.result.is_ok() || awaits_failing_groups_);
  };
  if (!on_refreshed_ || std::ranges::any_of(groups_by_number_, is_awaited)) return;
  for (auto& [number, group] : groups_by_number_) {
    if (group.result.is_ok()) {
      if (group.result.get_value() || number == kFirstGroupNumber) continue;
      group_fault_ = fmt::format(
          "no majority of storage group {} has caught up; start its nodes that are down, and free "
          "space on those that are full",
          number);
      continue;
    }
    const ErrorCode code = group.result.get_error().get_code();
    if (number == kFirstGroupNumber ||
        (code != ErrorCode::kUnavailable && code != ErrorCode::kPermissionDenied)) {
      return std::exchange(on_refreshed_, nullptr)(group.result.get_error());
    }
    group_fault_ = group.result.get_error().what();
  }
  std::exchange(on_refreshed_, nullptr)(group_fault_.empty() &&
                                        groups_by_number_.at(kFirstGroupNumber).result.get_value());
}

}  // namespace heddle
