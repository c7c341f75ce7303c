// Limits the bytes that a client uploads at once. Concurrent blocks share the uplink, so without a
// limit all of them would miss their timeout on a slow one.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "storage/ledger/object.h"

namespace heddle {

class UploadWindow {
 public:
  // Calls `start_upload`, possibly before it returns, once the window has room for `size_bytes`.
  // Its argument tells whether an earlier upload has failed.
  void add_upload(size_t size_bytes, std::function<void(bool)> start_upload) {
    waiting_uploads_.emplace_back(size_bytes, std::move(start_upload));
    start_uploads(/*follows_failure=*/false);
  }

  // The window doubles with each round of fast uploads, and a slow one halves it. A failure starts
  // all waiting uploads, so that their timeouts do not add up.
  void finish_upload(size_t size_bytes, bool was_fast, bool has_failed) {
    active_bytes_ -= size_bytes;
    max_bytes_ = std::clamp(was_fast ? max_bytes_ + size_bytes : max_bytes_ / 2, kBlockBytes,
                            kMaxWindowBytes);
    start_uploads(has_failed);
  }

 private:
  static constexpr size_t kMaxWindowBytes = 17 * kBlockBytes;

  void start_uploads(bool follows_failure) {
    while (!waiting_uploads_.empty() &&
           (follows_failure || active_bytes_ == 0 ||
            active_bytes_ + waiting_uploads_.front().first <= max_bytes_)) {
      const auto [size_bytes, start_upload] = std::move(waiting_uploads_.front());
      waiting_uploads_.pop_front();
      active_bytes_ += size_bytes;
      start_upload(follows_failure);
    }
  }

  std::deque<std::pair<size_t, std::function<void(bool)>>> waiting_uploads_;
  size_t active_bytes_ = 0;
  size_t max_bytes_ = kBlockBytes;
};

}  // namespace heddle
