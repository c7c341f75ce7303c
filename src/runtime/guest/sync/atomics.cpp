// The atomic operations of the compilers' sanitizer interface and of libatomic.

#include <cstring>
#include <utility>

#include "runtime/abi/large_atomic.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/process_variables.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

// Compilers put flags above the low byte of a memory order. Inlining leaves the entry points
// without a frame, whose unused bytes would delay spin detection.
[[gnu::always_inline]] inline Word call_atomic(OperationKind operation, const volatile void* object,
                                               size_t size, Word value, int order,
                                               Word expected = 0, int failure_order = 0,
                                               uint8_t flags = 0) {
  return heddle_call_host({.operation = operation,
                           .size = static_cast<uint8_t>(size),
                           .order = static_cast<uint8_t>(order),
                           .failure_order = static_cast<uint8_t>(failure_order),
                           .atomic_flags = flags},
                          to_address(object), value, expected);
}

// The call sites, with their stack depth, of the weak compare-exchanges before the second thread.
struct alignas(kPageSize) SequentialExchangeSites {
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> keys;
} sequential_exchange_sites;
HEDDLE_PROCESS_VARIABLE(sequential_exchange_sites);

// Each spurious failure before the second thread repeats the whole search, and tests fill their
// containers there. So only the first call at each site may fail.
bool may_fail_spuriously(const void* call_site) {
  if (!is_only_thread()) return true;
  const uint64_t key = to_address(call_site) ^ to_address(__builtin_frame_address(0)) << 32;
  for (uint64_t& known_key : sequential_exchange_sites.keys) {
    if (known_key == key || known_key == 0) return std::exchange(known_key, key) == 0;
  }
  return true;
}

// Returns kX86OrderFlag if __heddle_announce_sync_builtin has announced the operation.
[[gnu::always_inline]] inline uint8_t take_sync_builtin_flag() {
  uint8_t& count = get_guest_thread().atomics.announced_sync_builtin_count;
  if (count == 0) return 0;
  --count;
  return kX86OrderFlag;
}

// `reply` is that of a weak compare-exchange of `size` bytes.
bool has_failed_spuriously(size_t size, Word reply) {
  return size < sizeof(Word) ? (reply & kSpuriousFailureBit) != 0
                             : call_service(Service::kHasFailedSpuriously) != 0;
}

[[gnu::noinline]] Word call_announced_weak_exchange(const volatile void* object, size_t size,
                                                    Word desired, int order, Word expected,
                                                    int failure_order) {
  const Word reply = call_atomic(OperationKind::kAtomicCompareExchange, object, size, desired,
                                 order, expected, failure_order, kWeakExchangeFlag);
  get_guest_thread().atomics.has_exchange_failed_spuriously = has_failed_spuriously(size, reply);
  return reply;
}

// The exchange is weak if __heddle_begin_weak_exchange has announced it.
[[gnu::always_inline]] inline Word call_compare_exchange(const volatile void* object, size_t size,
                                                         Word desired, int order, Word expected,
                                                         int failure_order) {
  if (get_guest_thread().atomics.is_exchange_weak) {
    return call_announced_weak_exchange(object, size, desired, order, expected, failure_order);
  }
  return call_atomic(OperationKind::kAtomicCompareExchange, object, size, desired, order, expected,
                     failure_order, take_sync_builtin_flag());
}

template <bool kIsWeak, typename Type>
bool compare_exchange(volatile Type* object, Type* expected, Type desired, int order,
                      int failure_order, const void* call_site = nullptr) {
  heddle_check_read(expected, sizeof(Type));
  const Type expected_value = *expected;
  const bool is_weak = kIsWeak && may_fail_spuriously(call_site);
  const Word reply =
      is_weak ? call_atomic(OperationKind::kAtomicCompareExchange, object, sizeof(Type), desired,
                            order, expected_value, failure_order, kWeakExchangeFlag)
              : call_compare_exchange(object, sizeof(Type), desired, order, expected_value,
                                      failure_order);
  const auto actual = static_cast<Type>(reply);
  if (actual == expected_value) return !is_weak || !has_failed_spuriously(sizeof(Type), reply);
  heddle_check_write(expected, sizeof(Type));
  *expected = actual;
  return false;
}

bool is_word_size(size_t size) { return size <= sizeof(Word) && std::has_single_bit(size); }

Word load_word(const void* source, size_t size) {
  Word word = 0;
  std::memcpy(&word, source, size);
  return word;
}

}  // namespace

// The entry points return a Word, of which the caller reads its own width, to permit a tail call.
#define HEDDLE_ATOMIC_UPDATE(bits, Type, name, operation)                                         \
  HEDDLE_EXPORT Word __tsan_atomic##bits##_##name(volatile void* object, Type value, int order) { \
    return call_atomic(operation, object, sizeof(Type), value, order, 0, 0,                       \
                       take_sync_builtin_flag());                                                 \
  }

// NOLINTBEGIN(bugprone-macro-parentheses): Type is a type name.
#define HEDDLE_ATOMICS(bits, Type)                                                               \
  HEDDLE_ATOMIC_UPDATE(bits, Type, store, OperationKind::kAtomicStore)                           \
  HEDDLE_ATOMIC_UPDATE(bits, Type, exchange, OperationKind::kAtomicExchange)                     \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_add, OperationKind::kAtomicAdd)                         \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_sub, OperationKind::kAtomicSubtract)                    \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_and, OperationKind::kAtomicAnd)                         \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_or, OperationKind::kAtomicOr)                           \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_xor, OperationKind::kAtomicXor)                         \
  HEDDLE_ATOMIC_UPDATE(bits, Type, fetch_nand, OperationKind::kAtomicNand)                       \
  HEDDLE_EXPORT Word __tsan_atomic##bits##_load(const volatile void* object, int order) {        \
    return call_atomic(OperationKind::kAtomicLoad, object, sizeof(Type), 0, order);              \
  }                                                                                              \
  HEDDLE_EXPORT Word __tsan_atomic##bits##_compare_exchange_val(                                 \
      volatile void* object, Type expected, Type desired, int order, int failure_order) {        \
    return call_compare_exchange(object, sizeof(Type), desired, order, expected, failure_order); \
  }                                                                                              \
  HEDDLE_EXPORT int __tsan_atomic##bits##_compare_exchange_strong(                               \
      volatile Type* object, Type* expected, Type desired, int order, int failure_order) {       \
    return compare_exchange<false>(object, expected, desired, order, failure_order);             \
  }                                                                                              \
  HEDDLE_EXPORT int __tsan_atomic##bits##_compare_exchange_weak(                                 \
      volatile Type* object, Type* expected, Type desired, int order, int failure_order) {       \
    return compare_exchange<true>(object, expected, desired, order, failure_order,               \
                                  __builtin_return_address(0));                                  \
  }
// NOLINTEND(bugprone-macro-parentheses)

HEDDLE_ATOMICS(8, uint8_t)
HEDDLE_ATOMICS(16, uint16_t)
HEDDLE_ATOMICS(32, uint32_t)
HEDDLE_ATOMICS(64, uint64_t)
HEDDLE_ATOMICS(128, Word)

// libatomic's functions for one size have the parameters of the entry points above.
#define HEDDLE_LIBATOMIC_ALIAS(size, bits, name, suffix) \
  asm(".globl __atomic_" #name "_" #size                 \
      "\n"                                               \
      ".set __atomic_" #name "_" #size ", __tsan_atomic" #bits "_" #name suffix);

#define HEDDLE_LIBATOMIC_ALIASES(size, bits)         \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, load, "")       \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, store, "")      \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, exchange, "")   \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_add, "")  \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_sub, "")  \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_and, "")  \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_or, "")   \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_xor, "")  \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, fetch_nand, "") \
  HEDDLE_LIBATOMIC_ALIAS(size, bits, compare_exchange, "_strong")

HEDDLE_LIBATOMIC_ALIASES(2, 16)
HEDDLE_LIBATOMIC_ALIASES(4, 32)
HEDDLE_LIBATOMIC_ALIASES(8, 64)
HEDDLE_LIBATOMIC_ALIASES(16, 128)

// Clang instruments a weak compare-exchange as a strong one, so heddle-cc puts it between these
// calls. After a spurious failure the strong one appears to have succeeded, and the second call
// returns 1.
HEDDLE_EXPORT void __heddle_begin_weak_exchange() {
  get_guest_thread().atomics.is_exchange_weak = may_fail_spuriously(__builtin_return_address(0));
}

HEDDLE_EXPORT int __heddle_end_weak_exchange() {
  get_guest_thread().atomics.is_exchange_weak = false;
  return std::exchange(get_guest_thread().atomics.has_exchange_failed_spuriously, false) ? 1 : 0;
}

// The compilers instrument a __sync builtin as the __atomic one, which is no full barrier. So
// heddle-cc calls this first. The calls nest if a builtin is the argument of another.
HEDDLE_EXPORT void __heddle_announce_sync_builtin() {
  ++get_guest_thread().atomics.announced_sync_builtin_count;
}

HEDDLE_EXPORT void __tsan_atomic_thread_fence(int order) {
  heddle_call_host({.service = Service::kFence, .order = static_cast<uint8_t>(order)}, 0, 0, 0);
}

HEDDLE_EXPORT void __tsan_atomic_signal_fence(int /*order*/) {}

// libatomic's functions for objects of any size. The names are reserved for built-in functions.
HEDDLE_EXPORT void load_atomic_object(size_t size, void* object, void* result,
                                      int order) asm("__atomic_load");
HEDDLE_EXPORT void store_atomic_object(size_t size, void* object, void* value,
                                       int order) asm("__atomic_store");
HEDDLE_EXPORT void exchange_atomic_object(size_t size, void* object, void* value, void* result,
                                          int order) asm("__atomic_exchange");
HEDDLE_EXPORT bool compare_exchange_atomic_object(
    size_t size, void* object, void* expected, void* desired, int order,
    int failure_order) asm("__atomic_compare_exchange");

namespace {

// The step's object is the first byte. `result` must not overlap the other operands.
void call_large_atomic(OperationKind operation, void* object, size_t size, const void* value,
                       void* result, int order, const void* expected = nullptr,
                       int failure_order = 0) {
  GuestThread& thread = get_guest_thread();
  const LargeAtomicOperands operands{size, to_address(value), to_address(expected),
                                     to_address(result)};
  const Word reply =
      call_atomic(operation, object, 1, to_address(&operands), order, 0, failure_order,
                  kLargeObjectFlag | (thread.atomics.is_exchange_weak ? kWeakExchangeFlag : 0));
  if ((reply & kSpuriousFailureBit) != 0) thread.atomics.has_exchange_failed_spuriously = true;
  if ((reply & kLargeChangeBit) == 0) return;
  copy_unchecked(object, value, size);
  call_service(Service::kReportChange, object);
}

}  // namespace

void load_atomic_object(size_t size, void* object, void* result, int order) {
  if (!is_word_size(size)) {
    return call_large_atomic(OperationKind::kAtomicLoad, object, size, nullptr, result, order);
  }
  const Word word = call_atomic(OperationKind::kAtomicLoad, object, size, 0, order);
  copy_unchecked(result, &word, size);
}

void store_atomic_object(size_t size, void* object, void* value, int order) {
  if (!is_word_size(size)) {
    return call_large_atomic(OperationKind::kAtomicStore, object, size, value, nullptr, order);
  }
  call_atomic(OperationKind::kAtomicStore, object, size, load_word(value, size), order);
}

void exchange_atomic_object(size_t size, void* object, void* value, void* result, int order) {
  if (is_word_size(size)) {
    const Word word =
        call_atomic(OperationKind::kAtomicExchange, object, size, load_word(value, size), order);
    copy_unchecked(result, &word, size);
    return;
  }
  void* previous = __builtin_alloca(size);  // `value` and `result` may be the same buffer.
  call_large_atomic(OperationKind::kAtomicExchange, object, size, value, previous, order);
  copy_unchecked(result, previous, size);
}

bool compare_exchange_atomic_object(size_t size, void* object, void* expected, void* desired,
                                    int order, int failure_order) {
  // GCC passes no `weak` argument, so its heddle_builtins.h adds this flag to `order`.
  constexpr int kWeakOrderFlag = 1 << 20;
  const bool is_weak = (order & kWeakOrderFlag) != 0;
  if (is_weak)
    get_guest_thread().atomics.is_exchange_weak = may_fail_spuriously(__builtin_return_address(0));
  void* actual = __builtin_alloca(size);
  if (is_word_size(size)) {
    const Word word = call_compare_exchange(object, size, load_word(desired, size), order,
                                            load_word(expected, size), failure_order);
    copy_unchecked(actual, &word, size);
  } else {
    call_large_atomic(OperationKind::kAtomicCompareExchange, object, size, desired, actual, order,
                      expected, failure_order);
  }
  const bool is_equal = std::memcmp(actual, expected, size) == 0;
  if (!is_equal) std::memcpy(expected, actual, size);
  const bool is_spurious = is_weak && __heddle_end_weak_exchange() != 0;
  return is_equal && !is_spurious;
}

}  // namespace heddle::runtime
