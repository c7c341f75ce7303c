// The accesses that libc++.so makes for streams and std::sort.

#include "runtime/guest/libcxx/libcxx_wrapper.h"
#include "runtime/guest/libstdcxx/stream_checks.h"

namespace heddle::runtime {

HEDDLE_LIBCXX_WRAPPER("_ZNSt3__113basic_ostreamIcNS_11char_traitsIcEEE6sentryC1ERS3_", void,
                      construct_libcxx_output_sentry, void* sentry, void* stream) {
  check_stream_operation(stream);
  HEDDLE_LIBCXX(construct_libcxx_output_sentry)(sentry, stream);
}

HEDDLE_LIBCXX_WRAPPER("_ZNSt3__113basic_istreamIcNS_11char_traitsIcEEE6sentryC1ERS3_b", void,
                      construct_libcxx_input_sentry, void* sentry, void* stream,
                      bool keeps_spaces) {
  check_stream_operation(stream);
  HEDDLE_LIBCXX(construct_libcxx_input_sentry)(sentry, stream, keeps_spaces);
}

// The library sorts the arrays of each arithmetic type, whose mangled name is `type`.
#define HEDDLE_SORT_FUNCTION(type)                                                             \
  HEDDLE_LIBCXX_WRAPPER("_ZNSt3__16__sortIRNS_6__lessI" #type #type "EEP" #type "EEvT0_S5_T_", \
                        void, sort_array_##type, char* begin, char* end, void* comparator) {   \
    check_sort(HEDDLE_LIBCXX(sort_array_##type), begin, end, comparator);                      \
  }

namespace {

// Threads may sort a sorted array concurrently, so only a change counts as a write.
void check_sort(void (*sort_array)(char*, char*, void*), char* begin, char* end, void* comparator) {
  const auto hash_array = [&] { return std::_Hash_bytes(begin, end - begin, 0); };
  check_array_read(begin, end - begin);
  const size_t old_hash = hash_array();
  sort_array(begin, end, comparator);
  if (hash_array() != old_hash) check_array_write(begin, end - begin);
}

}  // namespace

HEDDLE_SORT_FUNCTION(a)
HEDDLE_SORT_FUNCTION(c)
HEDDLE_SORT_FUNCTION(d)
HEDDLE_SORT_FUNCTION(e)
HEDDLE_SORT_FUNCTION(f)
HEDDLE_SORT_FUNCTION(h)
HEDDLE_SORT_FUNCTION(i)
HEDDLE_SORT_FUNCTION(j)
HEDDLE_SORT_FUNCTION(l)
HEDDLE_SORT_FUNCTION(m)
HEDDLE_SORT_FUNCTION(s)
HEDDLE_SORT_FUNCTION(t)
HEDDLE_SORT_FUNCTION(w)
HEDDLE_SORT_FUNCTION(x)
HEDDLE_SORT_FUNCTION(y)

}  // namespace heddle::runtime
