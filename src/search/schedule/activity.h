// What a worker core spends its time on. No record depends on these figures.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace heddle {

// The values are stored. The first four are the parts of the memoizing executor.
enum class Activity : uint8_t {
  kNewWork = 0,
  kRecording = 1,
  kCacheMaintenance = 2,
  kCachedWork = 3,
  kReplay = 4,
  kWorkerProcess = 5,
  kOffCpu = 6,
  kPreparation = 7,
  kWaitingForWork = 8,
  kWaitingForStorage = 9,
};

struct ActivityName {
  std::string_view key;  // In JSON.
  std::string_view description;
};

// By Activity.
inline constexpr std::array<ActivityName, 10> kActivityNames = {{
    {"new_work", "running code whose inputs are new"},
    {"recording", "recording that code's inputs and writes"},
    {"cache_maintenance", "sharing and evicting cached segments"},
    {"cached_work", "cache hits, steps and race checks"},
    {"replay", "replays in fresh processes, and monitoring"},
    {"worker_process", "building and encoding records"},
    {"off_cpu", "waiting for a CPU, a disk or a process"},
    {"preparation", "downloading and preparing a program"},
    {"waiting_for_work", "waiting for a range"},
    {"waiting_for_storage", "waiting for storage to take results"},
}};

// Whether a core has an executor call in progress during `activity`.
constexpr bool is_execution(Activity activity) { return activity <= Activity::kOffCpu; }

// Microseconds by Activity.
struct ActivityTimes {
  std::vector<uint64_t> times_us;  // A missing element is 0.

  uint64_t get_time_us(Activity activity) const {
    const auto index = static_cast<size_t>(activity);
    return index < times_us.size() ? times_us[index] : 0;
  }

  void add_time(Activity activity, uint64_t time_us) {
    times_us.resize(kActivityNames.size());
    times_us[static_cast<size_t>(activity)] += time_us;
  }

  void add_times(const ActivityTimes& other) {
    for (const Activity activity : list_activities())
      add_time(activity, other.get_time_us(activity));
  }

  uint64_t get_total_us(bool (*is_included)(Activity) = [](Activity) { return true; }) const {
    uint64_t total_us = 0;
    for (const Activity activity : list_activities()) {
      if (is_included(activity)) total_us += get_time_us(activity);
    }
    return total_us;
  }

  static constexpr std::array<Activity, kActivityNames.size()> list_activities() {
    std::array<Activity, kActivityNames.size()> activities{};
    for (size_t index = 0; index < activities.size(); ++index)
      activities[index] = static_cast<Activity>(index);
    return activities;
  }

  bool operator==(const ActivityTimes&) const = default;
  void visit_fields(auto& visit) { visit(times_us); }
};

}  // namespace heddle
