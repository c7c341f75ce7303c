// The mappings that the loader and the real kernel have made for the guest. Only a fork needs them,
// so the system calls are merely logged until then.
#pragma once

#include <functional>
#include "runtime/host/machine/native/page_protections.h"
#include "runtime/host/model/process_memory.h"

namespace heddle::runtime {

class RealMappings {
 public:
  // Call it once, before the program runs.
  static void find_loaded_objects();
  // The private variables of the loaded objects, and the loader's memory.
  static RangeList list_variable_ranges();

  // `call` has succeeded with `result`.
  void record_system_call(const SystemCall& call, uint64_t result);

  // `protections` are those of the kernel model.
  RealRanges list_ranges(const PageProtections& protections);

  // Calls visit(range, its PROT_ flags) for the parts of `addresses`, as of the last list_ranges.
  void for_each_part(AddressRange addresses,
                     const std::function<void(AddressRange, int)>& visit) const;

 private:
  struct Mapping {
    enum class Kind : uint8_t { kUnchanged, kPrivate, kShared, kUnmapped };

    Kind kind;
    int protection_flags;

    bool operator==(const Mapping&) const = default;
  };

  static RangeList list_initial_ranges();
  void apply_system_call(const SystemCall& call, uint64_t result);

  std::vector<std::pair<SystemCall, uint64_t>> logged_calls_;
  IntervalMap<Mapping> mappings_;  // By address.
};

}  // namespace heddle::runtime
