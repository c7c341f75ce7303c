// As in Linux, a notification puts an item on the ready list, and epoll_wait reports the listed
// items that still have events. It lists a level-triggered item again, but no edge-triggered one.

#include <algorithm>
#include <climits>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/held_pointers.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/descriptors/polling.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/signals.h"

namespace heddle::runtime {

struct Epoll;

struct EpollItem {
  uint32_t get_events() const { return file->get_events() & event.events & kAllEvents; }

  Epoll* owner;
  OpenFile* file;
  int descriptor;
  epoll_event event{};
  HeldPointer held_data{};
  bool is_listed = false;
  OrderingClock control_clock{};
  EpollItem* next_item = nullptr;
  EpollItem* next_ready = nullptr;
  EpollItem* next_watcher = nullptr;
};

struct Epoll final : OpenFile {
  Epoll() : OpenFile(FileKind::kEpoll, create_inode(0600), O_RDWR) {}

  void list_item(EpollItem& item) {
    if (std::exchange(item.is_listed, true)) return;
    item.next_ready = nullptr;
    EpollItem** link = &ready_items;
    while (*link != nullptr) link = &(*link)->next_ready;
    *link = &item;
  }

  void remove_item(EpollItem& item) {
    item.held_data.release();
    remove_node(items, &item, &EpollItem::next_item);
    remove_node(item.file->watchers, &item, &EpollItem::next_watcher);
    if (item.is_listed) remove_node(ready_items, &item, &EpollItem::next_ready);
  }

  const EpollItem* find_ready_item() const {
    const EpollItem* item = ready_items;
    while (item != nullptr && item->get_events() == 0) item = item->next_ready;
    return item;
  }

  bool is_watching(const OpenFile& file) const {
    for (const EpollItem* item = items; item != nullptr; item = item->next_item) {
      if (item->file == &file) return true;
      if (item->file->kind == FileKind::kEpoll &&
          static_cast<Epoll*>(item->file)->is_watching(file))
        return true;
    }
    return false;
  }

  int report_events(epoll_event* results, int capacity) {
    int count = 0;
    const EpollItem* first_relisted = nullptr;
    while (count < capacity && ready_items != first_relisted) {
      EpollItem& item = *std::exchange(ready_items, ready_items->next_ready);
      item.is_listed = false;
      const uint32_t events = item.get_events();
      if (events == 0) continue;
      item.control_clock.acquire();
      item.file->acquire_events(events);
      store_to_user(results + count++, {events, item.event.data});
      if ((item.event.events & EPOLLONESHOT) != 0) {
        item.event.events &= ~kAllEvents;
      } else if ((item.event.events & EPOLLET) == 0) {
        list_item(item);
        if (first_relisted == nullptr) first_relisted = &item;
      }
    }
    return count;
  }

  uint32_t get_events() override { return find_ready_item() != nullptr ? kInputEvents : 0; }

  void acquire_events(uint32_t /*events*/) override {
    const EpollItem& item = *find_ready_item();
    item.control_clock.acquire();
    item.file->acquire_events(item.get_events());
  }

  uint64_t advance_timers() override {
    uint64_t event_time_ns = kNeverNs;
    for (const EpollItem* item = items; item != nullptr; item = item->next_item) {
      event_time_ns = std::min(event_time_ns, item->file->advance_timers());
    }
    return event_time_ns;
  }

  void finish_close() override {
    while (items != nullptr) remove_item(*items);
  }

  EpollItem* items = nullptr;
  EpollItem* ready_items = nullptr;
};

namespace {

int create_epoll(int flags) {
  get_kernel_thread().may_probe_ring = true;
  return (flags & ~EPOLL_CLOEXEC) != 0 ? -EINVAL : install_file(create_object<Epoll>(), flags);
}

int control_epoll(int epoll_descriptor, int operation, int descriptor, const epoll_event* pointer) {
  epoll_event event{};
  if (operation != EPOLL_CTL_DEL && load_from_user(event, pointer) != 0) return -EFAULT;
  check_descriptor_use(descriptor);
  OpenFile* epoll_file = find_file(epoll_descriptor);
  OpenFile* file = find_file(descriptor);
  if (epoll_file == nullptr) return -EBADF;
  if (file == nullptr) return has_modelled_files() ? -EBADF : -EPERM;
  if (file->is_seekable()) return -EPERM;
  if (epoll_file == file || epoll_file->kind != FileKind::kEpoll) return -EINVAL;
  // With EPOLLEXCLUSIVE, the kernel may notify one or more instances. The model notifies all.
  constexpr uint32_t kExclusiveEvents =
      EPOLLIN | EPOLLOUT | kFailureEvents | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;
  if ((event.events & EPOLLEXCLUSIVE) != 0 &&
      (operation == EPOLL_CTL_MOD || file->kind == FileKind::kEpoll ||
       (event.events & ~kExclusiveEvents) != 0)) {
    return -EINVAL;
  }
  auto* epoll = static_cast<Epoll*>(epoll_file);
  EpollItem* item = file->watchers;
  while (item != nullptr && (item->owner != epoll || item->descriptor != descriptor))
    item = item->next_watcher;

  if (operation == EPOLL_CTL_ADD) {
    if (file->kind == FileKind::kEpoll && static_cast<Epoll*>(file)->is_watching(*epoll))
      return -ELOOP;
    if (item != nullptr) return -EEXIST;
    item = create_object<EpollItem>(epoll, file, descriptor);
    item->next_item = std::exchange(epoll->items, item);
    item->next_watcher = std::exchange(file->watchers, item);
  } else if (operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL) {
    return -EINVAL;
  } else if (item == nullptr) {
    return -ENOENT;
  } else if (operation == EPOLL_CTL_DEL) {
    epoll->remove_item(*item);
    return 0;
  } else if ((item->event.events & EPOLLEXCLUSIVE) != 0) {
    return -EINVAL;
  }
  item->event = {event.events | kFailureEvents, event.data};
  item->held_data.hold(event.data.u64);
  item->control_clock.release();
  // A waiter also needs to learn the deadline of a timer.
  if (file->advance_timers() != kNeverNs || item->get_events() != 0) {
    epoll->list_item(*item);
    epoll->notify_waiters(kInputEvents);
  }
  return 0;
}

int wait_for_events(int descriptor, epoll_event* results, int capacity, EventTimeout timeout,
                    const uint64_t* mask) {
  if (const int error = set_call_signal_mask(mask)) return error;
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (capacity <= 0 || capacity > INT_MAX / static_cast<int>(sizeof *results)) return -EINVAL;
  if (file->kind != FileKind::kEpoll) return -EINVAL;
  if (!is_user_address(results)) return -EFAULT;
  auto& epoll = static_cast<Epoll&>(*file);
  const FileReference reference(epoll);
  while (true) {
    const uint64_t event_time_ns = epoll.advance_timers();
    if ((epoll.get_events() != 0 || timeout.has_expired()) && offer_delay(event_time_ns)) continue;
    const int count = epoll.report_events(results, capacity);
    if (count != 0 || timeout.has_expired()) return count;
    begin_wait_description();
    describe_descriptor(descriptor, epoll);
    for (const EpollItem* item = epoll.items; item != nullptr; item = item->next_item) {
      describe_descriptor(item->descriptor, *item->file);
    }
    epoll.waiters[0].insert(current_thread_id);
    const int error = timeout.wait_for_event(event_time_ns);
    epoll.waiters[0].erase(current_thread_id);
    if (error != 0) return error;
  }
}

int wait_with_milliseconds(int descriptor, epoll_event* results, int capacity, int timeout_ms,
                           const uint64_t* mask) {
  return wait_for_events(descriptor, results, capacity, EventTimeout(timeout_ms), mask);
}

int wait_without_mask(int descriptor, epoll_event* results, int capacity, int timeout_ms) {
  return wait_with_milliseconds(descriptor, results, capacity, timeout_ms, nullptr);
}

int wait_with_nanoseconds(int descriptor, epoll_event* results, int capacity,
                          const timespec* duration, const uint64_t* mask) {
  EventTimeout timeout;
  if (const int error = timeout.load_duration(duration)) return error;
  return wait_for_events(descriptor, results, capacity, timeout, mask);
}

constexpr ModelledCall kEpollTable[] = {
    HEDDLE_CALL(epoll_create, kProcess,
                [](int size) { return size > 0 ? create_epoll(0) : -EINVAL; }),
    HEDDLE_CALL(epoll_create1, kProcess, create_epoll),
    HEDDLE_CALL(epoll_ctl, kDescriptor, control_epoll),
    HEDDLE_CALL(epoll_wait, kDescriptor, wait_without_mask),
    HEDDLE_CALL(epoll_pwait, kDescriptor, wait_with_milliseconds),
    HEDDLE_CALL(epoll_pwait2, kDescriptor, wait_with_nanoseconds),
};

}  // namespace

constinit const CallList kEpollCalls = kEpollTable;

void notify_watchers(OpenFile& file, uint32_t events) {
  for (EpollItem* item = file.watchers; item != nullptr; item = item->next_watcher) {
    if ((item->event.events & events) == 0) continue;
    item->owner->list_item(*item);
    item->owner->notify_waiters(kInputEvents);
  }
}

void remove_watchers(OpenFile& file) {
  while (file.watchers != nullptr) file.watchers->owner->remove_item(*file.watchers);
}

}  // namespace heddle::runtime
