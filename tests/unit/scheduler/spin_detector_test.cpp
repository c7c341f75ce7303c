#include "runtime/host/scheduler/spin_detector.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstdlib>
#include <map>
#include <utility>

namespace heddle::runtime {
namespace {

class MemoryOnlyMachine final : public Machine {
 public:
  const SegmentResult& run_segment(ThreadId /*thread*/, const Context& /*context*/,
                                   Word /*reply*/) override {
    std::abort();
  }
  bool read_word(uint64_t address, uint32_t /*size*/, Word& value) override {
    value = words[address];
    return true;
  }
  bool write_word(const WordWrite& /*write*/) override { return false; }
  void load_memory(AddressRange /*range*/) override {}
  void prepare_thread(ThreadId /*thread*/) override {}
  SwitchableMemory& get_switchable_memory() override { std::abort(); }

  std::map<uint64_t, Word> words;
};

class SpinDetectorTest : public testing::Test {
 protected:
  using SpinState = SpinDetector::SpinState;

  static constexpr uint64_t kStackEnd = get_stack_range(0).end;
  static constexpr Request kLoad{{.operation = OperationKind::kAtomicLoad, .size = 4}, 1000};
  static constexpr Request kLock{{.operation = OperationKind::kMutexLock, .size = 4}, 2000};
  static constexpr Request kUnlock{{.operation = OperationKind::kMutexUnlock, .size = 4}, 2000};
  static constexpr Request kSleep{{.operation = OperationKind::kSleep}, 0, 1};

  void SetUp() override {
    ASSERT_NE(mmap(to_pointer(kStackEnd - kPageSize), kPageSize, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
              MAP_FAILED);
  }
  void TearDown() override { munmap(to_pointer(kStackEnd - kPageSize), kPageSize); }

  SpinState arrive_at(const Request& request) {
    const Context context{.rsp = kStackEnd - 64};
    return spins_.record_arrival(0, 0, context, request, hash_arrival(context, request));
  }

  // Thread 0 arrives at `request` without spinning, and leaves `state` in its object.
  void run_step(const Request& request, Word state = 0) {
    ASSERT_EQ(arrive_at(request), SpinState::kRunning);
    const Operation operation{sync_, 0, request, sync_.get_object(request.object), state};
    spins_.record_step(operation, std::exchange(machine_.words[request.object], state), {});
  }

  void change_object(uint64_t address) {
    spins_.record_change(1, address, sync_.get_object(address));
  }
  bool is_disabled() const { return spins_.get_spinning_threads().contains(0); }

  MemoryOnlyMachine machine_;
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  SyncState sync_{machine_, undo_log_, happens_before_};
  SpinDetector spins_{sync_, /*max_loop_iterations=*/3};
};

TEST_F(SpinDetectorTest, SpinnerIsDisabledUntilItsObjectChanges) {
  run_step(kLoad);
  EXPECT_EQ(arrive_at(kLoad), SpinState::kSpinning);
  change_object(kLock.object);
  EXPECT_TRUE(is_disabled());
  change_object(kLoad.object);
  EXPECT_FALSE(is_disabled());
}

TEST_F(SpinDetectorTest, LoopThatChangesItsStackOrSharedMemoryIsNoSpin) {
  for (int iteration = 0; iteration < 2100; ++iteration) {
    ++*to_pointer<uint64_t>(kStackEnd - 8);
    run_step(kLoad);
  }
  spins_.record_shared_write(0);
  run_step(kLoad);
  EXPECT_EQ(arrive_at(kLoad), SpinState::kSpinning);
}

TEST_F(SpinDetectorTest, SleepingSpinnerIsDisabledAtItsSleep) {
  for (const Request& request : {kLoad, kSleep, kLoad}) run_step(request);
  EXPECT_EQ(arrive_at(kSleep), SpinState::kSpinning);
}

TEST_F(SpinDetectorTest, SpinnerThatHoldsAnAwaitedLockAdvances) {
  for (const Request& request : {kLoad, kUnlock}) {
    machine_.words[kLock.object] = 1;
    run_step(request);
  }
  run_step(kLock, 1);
  EXPECT_EQ(arrive_at(kLoad), SpinState::kSpinningWithChanges);
  for (const uint64_t awaited : {kLoad.object, kLock.object}) {
    spins_.advance_blocking_spinners([&](uint64_t address) { return address == awaited; }, true);
    EXPECT_EQ(is_disabled(), awaited != kLock.object);
  }
}

}  // namespace
}  // namespace heddle::runtime
