// The bytes that a list of accesses touches, whatever their kinds, order and repetitions.
#pragma once

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {

class AccessUnion {
 public:
  // The masks of `access` must stay valid until take_hash.
  void add_access(const PageAccess& access);
  // Empties the union. The hash covers all lines, and the bytes of the first few partial lines.
  uint64_t take_hash();

 private:
  struct PageBytes {
    uint64_t page;
    ByteSet bytes;
  };

  std::vector<PageBytes> sets_;
};

}  // namespace heddle::runtime
