#include "runtime/host/machine/memo/segment_recorder.h"

#include <algorithm>

#include "runtime/host/detect/stack_lifetime.h"

namespace heddle::runtime {
namespace {

// With this many lines, a pointer to the interned page replaces the lines' bytes.
constexpr int kDenseLineCount = 32;
// A region with at most this many lines gets no image. The second limit is for a thread's own
// stack, which the scheduler reads, and for all regions of a segment with few pages.
constexpr uint64_t kMaxLineCount = 6;
constexpr uint64_t kMaxHotLineCount = 48;
constexpr size_t kMaxSmallSegmentPageCount = 24;
// A segment has BulkAccesses from this weight on.
constexpr uint64_t kMinBulkWeight = 128;

}  // namespace

std::unique_ptr<SegmentEntry> SegmentRecorder::record_segment(const SegmentKey& key,
                                                              const SegmentResult& result,
                                                              std::span<const PageEffect> effects) {
  auto entry = std::make_unique<SegmentEntry>();
  entry->key = key;
  entry->result = result;
  input_lines_.clear();
  output_lines_.clear();
  const bool is_small = effects.size() <= kMaxSmallSegmentPageCount;
  const uint64_t stack_region = get_region(result.context.rsp / kPageSize);
  while (!effects.empty()) {
    const uint64_t region = get_region(effects.front().touched.page);
    size_t count = 1;
    while (count < effects.size() && get_region(effects[count].touched.page) == region) ++count;
    record_region(effects.first(count),
                  is_small || region == stack_region ? kMaxHotLineCount : kMaxLineCount, *entry);
    effects = effects.subspan(count);
  }
  entry->inputs.lines = input_lines_;
  entry->outputs.lines = output_lines_;
  record_accesses(result.accesses, *entry);
  return entry;
}

void SegmentRecorder::record_region(std::span<const PageEffect> effects, uint64_t max_line_count,
                                    SegmentEntry& entry) {
  const bool is_reverted = entry.result.request.header.service == Service::kNeedsReplay;
  for (size_t index = 0; index < effects.size(); ++index) {
    const PageEffect& effect = effects[index];
    commits_[index] = memory_.begin_commit(effect.touched, effect.written.lines != 0,
                                           std::popcount(effect.input.lines) >= kDenseLineCount);
    // A faulting write may have marked a read-only page.
    if (uint8_t* byte = to_pointer(effect.touched.page * kPageSize);
        is_fault(entry.result.request) && effect.written.lines != 0 &&
        !heddle_copy_or_fail(byte, byte, 1)) {
      commits_[index].original_bytes = nullptr;
    }
  }
  if (auto image = record_bytes(effects, &PageEffect::input, max_line_count, input_lines_)) {
    memory_.record_matching_image(*entry.inputs.regions.emplace_back(std::move(image)));
  }
  auto end_commit = &VersionedMemory::commit_lines;
  if (is_reverted) {
    end_commit = &VersionedMemory::revert_lines;
  } else if (auto image =
                 record_bytes(effects, &PageEffect::written, max_line_count, output_lines_)) {
    memory_.write_image(*entry.outputs.regions.emplace_back(std::move(image)));
    end_commit = &VersionedMemory::commit_image;
  }
  for (size_t index = 0; index < effects.size(); ++index) {
    const bool is_writable = commits_[index].original_bytes != nullptr;
    (memory_.*end_commit)(commits_[index], is_writable ? effects[index].written.lines : 0);
  }
}

RegionImagePointer SegmentRecorder::record_bytes(std::span<const PageEffect> effects,
                                                 ByteSetMember member, uint64_t max_line_count,
                                                 std::vector<LineImage>& lines) {
  const bool is_input = member == &PageEffect::input;
  // Calls visit(commit, set of bytes, their page's values).
  const auto for_each_set = [&](auto visit) {
    for (size_t index = 0; index < effects.size(); ++index) {
      VersionedMemory::Commit& commit = commits_[index];
      const ByteSet& bytes = effects[index].*member;
      if (commit.original_bytes == nullptr || bytes.lines == 0) continue;
      visit(commit, bytes,
            is_input ? commit.original_bytes : to_pointer(commit.touched.page * kPageSize));
    }
  };
  uint64_t pages = 0;
  uint64_t line_count = 0;
  for_each_set([&](const auto& commit, const ByteSet& bytes, const uint8_t* values) {
    pages |= get_page_bit(commit.touched.page);
    line_count += std::popcount(bytes.lines);
    if (is_input && commit.original_content != nullptr) return;
    for_each_bit(bytes.lines, [&](uint64_t line) { prefetch_line(values + line * kLineSize); });
  });

  if (line_count <= max_line_count) {
    for_each_set([&](const auto& commit, const ByteSet& bytes, const uint8_t* values) {
      for_each_bit(bytes.lines, [&](uint64_t line) {
        lines.push_back({commit.touched.page * kPageSize + line * kLineSize, bytes.get_mask(line)});
        Line::load(values + line * kLineSize).store(lines.back().bytes);
      });
    });
    return nullptr;
  }
  PageStore& store = memory_.get_store();
  builder_.start_image(get_region(effects.front().touched.page), pages);
  for_each_set([&](VersionedMemory::Commit& commit, const ByteSet& bytes, const uint8_t* values) {
    if (is_input && commit.original_content != nullptr) {
      builder_.add_content(bytes, commit.original_content, nullptr, store);
    } else if (!is_input && std::popcount(bytes.lines) >= kDenseLineCount) {
      commit.content = store.intern_copy(values);
      builder_.add_content(bytes, commit.content,
                           bytes.is_whole_page() ? nullptr : commit.original_content, store);
    } else {
      builder_.add_lines(bytes, values);
    }
  });
  return builder_.finish_image(parts_.images);
}

void SegmentRecorder::record_accesses(std::span<const PageAccess> accesses, SegmentEntry& entry) {
  const auto get_kind_index = [](const PageAccess& access) {
    return RegionAccesses::get_kind_index(access.kind);
  };
  uint64_t weight = 0;
  for (const PageAccess& access : accesses)
    weight += access.page_count * get_filter_weight(access.bytes);
  individual_accesses_.clear();
  for (std::vector<PageAccess>& list : bulk_accesses_) list.clear();
  words_.clear();
  for (const PageAccess& access : accesses) {
    // The detector compares an access to another thread's stack with that thread's frames.
    if (weight < kMinBulkWeight || get_kind_index(access) == RegionAccesses::kKinds.size() ||
        find_other_owner(entry.key.thread, access.page * kPageSize)) {
      individual_accesses_.push_back(access);
      words_.insert(words_.end(), access.bytes.masks,
                    access.bytes.masks + access.bytes.count_masks());
      continue;
    }
    for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
      bulk_accesses_[get_kind_index(access)].push_back({page, access.kind, access.bytes});
    }
  }
  entry.individual_accesses = individual_accesses_;
  entry.masks = words_;

  // Each kind's accesses ascend by page, so those of the next region are at the start of each kind.
  std::array<std::span<const PageAccess>, RegionAccesses::kKinds.size()> remaining;
  std::ranges::copy(bulk_accesses_, remaining.begin());
  while (true) {
    uint64_t region = UINT64_MAX;
    for (const auto& list : remaining) {
      if (!list.empty()) region = std::min(region, get_region(list.front().page));
    }
    if (region == UINT64_MAX) break;
    region_accesses_.clear();
    for (auto& list : remaining) {
      for (; !list.empty() && get_region(list.front().page) == region; list = list.subspan(1)) {
        region_accesses_.push_back(list.front());
      }
    }
    RegionAccesses::encode_accesses(region_accesses_, words_);
    entry.accesses.bulk.add_region(parts_.access_sets.intern_object(Encoding(words_)));
  }
  entry.finish_entry();
}

}  // namespace heddle::runtime
