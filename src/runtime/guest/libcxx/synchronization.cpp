// The atomic operations inside libc++.so.

#include "runtime/guest/libcxx/libcxx_wrapper.h"

namespace heddle::runtime {

// The runtime's own functions, under names that no other declaration has.
int64_t add_to_count(void* count, int64_t value, int order) asm("__tsan_atomic64_fetch_add");
int64_t load_count(void* count, int order) asm("__tsan_atomic64_load");
int exchange_count(void* count, int64_t* expected, int64_t desired, int order,
                   int failure_order) asm("__tsan_atomic64_compare_exchange_strong");
int32_t load_futex_word(void* word, int order) asm("__tsan_atomic32_load");
int acquire_guard(void* guard) asm("__cxa_guard_acquire");
void release_guard(void* guard) asm("__cxa_guard_release");
void abort_guard(void* guard) asm("__cxa_guard_abort");

// std::__shared_count, the base of a future's state, and std::__shared_weak_count. Each count is
// one less than the number of references.
struct SharedCount {
  using Function = void (*)(SharedCount*);
  const struct {
    std::array<Function, 2> destructors;
    Function on_zero_shared;
    Function get_deleter;
    Function on_zero_shared_weak;
  } * functions;
  int64_t shared_count;
  int64_t weak_count;
};

namespace {

// While this exists, the library's own decrement is not the last, and so needs no ordering.
class ExtraReference {
 public:
  explicit ExtraReference(SharedCount* state) : state_(state) {
    if (state_ != nullptr) add_to_count(&state_->shared_count, 1, __ATOMIC_RELAXED);
  }
  ~ExtraReference() {
    if (state_ != nullptr && add_to_count(&state_->shared_count, -1, __ATOMIC_ACQ_REL) == 0) {
      state_->functions->on_zero_shared(state_);
    }
  }

 private:
  SharedCount* state_;
};

// Returns an object outside guest memory, so that no atomic store replaces its clock.
void* get_notification_clock(void* object) {
  return to_pointer(to_address(object) | uint64_t{1} << 61);
}

}  // namespace

HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__119__shared_weak_count14__release_weakEv", void,
                          release_weak_reference, SharedCount* block) {
  if (add_to_count(&block->weak_count, -1, __ATOMIC_ACQ_REL) == 0) {
    block->functions->on_zero_shared_weak(block);
  }
}

HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__119__shared_weak_count4lockEv", SharedCount*,
                          lock_weak_reference, SharedCount* block) {
  for (int64_t count = load_count(&block->shared_count, __ATOMIC_SEQ_CST); count != -1;) {
    if (exchange_count(&block->shared_count, &count, count + 1, __ATOMIC_SEQ_CST,
                       __ATOMIC_SEQ_CST) != 0) {
      return block;
    }
  }
  return nullptr;
}

// The flag never gets libc++'s value for a finished call, so each std::call_once comes here.
HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__111__call_onceERVmPvPFvS2_E", void, call_function_once,
                          void* flag, void* argument, void (*function)(void*)) {
  if (acquire_guard(flag) == 0) return;
  struct Attempt {
    void* flag;
    void (*finish_attempt)(void*) = abort_guard;
    ~Attempt() { finish_attempt(flag); }
  } attempt{flag};
  function(argument);
  attempt.finish_attempt = release_guard;
}

// future<void> and its relatives consist of a pointer to the state.
#define HEDDLE_RELEASING_FUNCTION(symbol, name)                    \
  HEDDLE_LIBCXX_WRAPPER(symbol, void, name, SharedCount** owner) { \
    const ExtraReference reference(*owner);                        \
    HEDDLE_LIBCXX(name)(owner);                                    \
  }

HEDDLE_RELEASING_FUNCTION("_ZNSt3__16futureIvE3getEv", get_future_value)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__16futureIvED1Ev", destroy_future)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__16futureIvED2Ev", destroy_future_base)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__17promiseIvED1Ev", destroy_promise)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__17promiseIvED2Ev", destroy_promise_base)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__113shared_futureIvED1Ev", destroy_shared_future)
HEDDLE_RELEASING_FUNCTION("_ZNSt3__113shared_futureIvED2Ev", destroy_shared_future_base)

HEDDLE_LIBCXX_WRAPPER("_ZNSt3__113shared_futureIvEaSERKS1_", void*, assign_shared_future,
                      SharedCount** owner, SharedCount** source) {
  const ExtraReference reference(*check_array_write(owner));
  return HEDDLE_LIBCXX(assign_shared_future)(owner, check_array_read(source));
}

// At the end of a thread. The library drops its reference in the same step.
HEDDLE_LIBCXX_WRAPPER("_ZNSt3__117__assoc_sub_state12__make_readyEv", void, make_state_ready,
                      SharedCount* state) {
  HEDDLE_LIBCXX(make_state_ready)(state);
  add_to_count(&state->shared_count, 0, __ATOMIC_ACQ_REL);
}

// The result tells whether the caller is the last to arrive.
HEDDLE_LIBCXX_WRAPPER("_ZNSt3__131__arrive_barrier_algorithm_baseEPNS_24__barrier_algorithm_baseEh",
                      bool, arrive_at_library_barrier, void* barrier, uint8_t phase) {
  add_to_count(barrier, 0, __ATOMIC_SEQ_CST);
  return HEDDLE_LIBCXX(arrive_at_library_barrier)(barrier, phase);
}

// atomic::wait reads a futex word and then tests the value, which must be no older than that word.
HEDDLE_LIBCXX_REPLACEMENT(
    "_ZNSt3__123__libcpp_atomic_monitorEPVKNS_17__cxx_atomic_implIiNS_22__cxx_atomic_base_"
    "implIiEEEE",
    int32_t, read_own_futex, void* object) {
  return load_futex_word(object, __ATOMIC_ACQUIRE);
}

// For an object of another size, the word is a counter of notifications in the library.
HEDDLE_LIBCXX_WRAPPER("_ZNSt3__123__libcpp_atomic_monitorEPVKv", int32_t, read_notification_count,
                      void* object) {
  call_service(Service::kAcquire, get_notification_clock(object));
  return HEDDLE_LIBCXX(read_notification_count)(object);
}

#define HEDDLE_NOTIFYING_FUNCTION(name)                                                       \
  HEDDLE_LIBCXX_WRAPPER("_ZNSt3__123__cxx_atomic_" #name "EPVKv", void, name, void* object) { \
    call_service(Service::kRelease, get_notification_clock(object));                          \
    HEDDLE_LIBCXX(name)(object);                                                              \
  }

HEDDLE_NOTIFYING_FUNCTION(notify_one)
HEDDLE_NOTIFYING_FUNCTION(notify_all)

HEDDLE_LIBCXX_WRAPPER("_ZNSt3__120__libcpp_atomic_waitEPVKvi", void, wait_for_notification,
                      void* object, int32_t count) {
  HEDDLE_LIBCXX(wait_for_notification)(object, count);
}

// libc++ 22 has new names for these four functions.
HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__123__atomic_monitor_globalEPKv", int32_t, read_global_count,
                          void* object) {
  return read_notification_count(object);
}

HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__126__atomic_wait_global_tableEPKvi", void, wait_on_global_count,
                          void* object, int32_t count) {
  wait_for_notification(object, count);
}

HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__132__atomic_notify_one_global_tableEPKv", void,
                          notify_one_by_global_count, void* object) {
  notify_one(object);
}

HEDDLE_LIBCXX_REPLACEMENT("_ZNSt3__132__atomic_notify_all_global_tableEPKv", void,
                          notify_all_by_global_count, void* object) {
  notify_all(object);
}

// libc++abi's header precedes the exception object. It starts as zeros.
HEDDLE_LIBCXX_WRAPPER("__cxa_decrement_exception_refcount", void, release_libcxx_exception,
                      void* exception) {
  struct ExceptionHeader {
    uint64_t was_shared;  // Padding for libc++abi.
    uint64_t reference_count;
    std::array<char, 112> other_members;
  };
  if (exception == nullptr) return;
  ExceptionHeader& header = static_cast<ExceptionHeader*>(exception)[-1];
  if (header.reference_count > 1) header.was_shared = 1;
  if (header.was_shared != 0) order_hidden_update(&header);
  HEDDLE_LIBCXX(release_libcxx_exception)(exception);
}

}  // namespace heddle::runtime
