// <fenv.h>. libm's fenv_t has the address of the last x87 instruction, and tells x87 exception
// flags from those of SSE. A request preserves neither, so these replacements store neither.

#include <xmmintrin.h>

#include <cfenv>

#include "runtime/abi/x87_state.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

// Of the flags in the x87 status word and in MXCSR, and of the masks in the x87 control word.
constexpr uint16_t kExceptionBits = 0x3f;
constexpr int kMxcsrMaskShift = 7;

}  // namespace

HEDDLE_REPLACEMENT(int, fegetenv, fenv_t* environment) {
  uint16_t control = 0;
  uint16_t status = 0;
  asm volatile("fnstcw %0; fnstsw %1" : "=m"(control), "=m"(status));
  *check_array_write(environment) = {.__control_word = control,
                                     .__tags = X87Environment::kEmptyTags,
                                     .__mxcsr = _mm_getcsr() | (status & kExceptionBits)};
  return 0;
}

HEDDLE_REPLACEMENT(int, feholdexcept, fenv_t* environment) {
  wrap_fegetenv(environment);
  const uint16_t control = environment->__control_word | kExceptionBits;
  asm volatile("fnclex; fldcw %0" : : "m"(control));
  _mm_setcsr((environment->__mxcsr | kExceptionBits << kMxcsrMaskShift) & ~kExceptionBits);
  return 0;
}

}  // namespace heddle::runtime
