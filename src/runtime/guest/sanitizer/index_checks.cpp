// The call that the compiler plugins add before an access to an element outside its array.

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

HEDDLE_EXPORT void __heddle_report_index(uint64_t index, uint64_t length) {
  call_service(Service::kInvalidIndex, nullptr, index, length);
}

}  // namespace heddle::runtime
