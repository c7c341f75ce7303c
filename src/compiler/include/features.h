/* Sends the calls of functions that only some versions of glibc have to the runtime's versions. */
#include_next <features.h>

#if __GLIBC_PREREQ(2, 38) && !defined(__ASSEMBLER__) && !defined(__HEDDLE_RENAMED_FUNCTIONS)
#define __HEDDLE_RENAMED_FUNCTIONS
#pragma redefine_extname strlcpy __heddle_strlcpy
#pragma redefine_extname strlcat __heddle_strlcat
#pragma redefine_extname wcslcpy __heddle_wcslcpy
#pragma redefine_extname wcslcat __heddle_wcslcat
#if __GLIBC_PREREQ(2, 43)
#pragma redefine_extname memset_explicit __tsan_memset
#endif
#endif

/* Records each state that NDEBUG has in this translation unit, for
   execution/program/assertion_modes.h. Each inclusion of <assert.h> includes this file again. */
#if defined(__clang__) && !defined(HEDDLE_NO_ASSERTION_MODES)
/* -pedantic-errors hides every extension, also overloadable_unmarked, which is always available. */
#if !__has_extension(gnu_asm) && __has_extension(overloadable_unmarked)
#define HEDDLE_NO_ASSERTION_MODES
#endif
#endif
#if !defined(__ASSEMBLER__) && !defined(HEDDLE_NO_ASSERTION_MODES)
#define __HEDDLE_QUOTE(text) #text
#define __HEDDLE_RECORD_ASSERTION_MODE(mode, path)                              \
  __asm__(".pushsection .heddle_assertion_modes,\"\",@progbits\n.ascii \"" mode \
          "\"\n.string " __HEDDLE_QUOTE(path) "\n.popsection")
#if defined(NDEBUG) && !defined(__HEDDLE_RECORDED_DISABLED_ASSERTIONS)
#define __HEDDLE_RECORDED_DISABLED_ASSERTIONS
__HEDDLE_RECORD_ASSERTION_MODE("-", __BASE_FILE__);
#elif !defined(NDEBUG) && !defined(__HEDDLE_RECORDED_ENABLED_ASSERTIONS)
#define __HEDDLE_RECORDED_ENABLED_ASSERTIONS
__HEDDLE_RECORD_ASSERTION_MODE("+", __BASE_FILE__);
#endif
/* Only <assert.h> itself includes this file while it is about to define `assert`. */
#if defined(NDEBUG) && defined(_ASSERT_H) && !defined(assert) && \
    !defined(__HEDDLE_RECORDED_EMPTY_ASSERT)
#define __HEDDLE_RECORDED_EMPTY_ASSERT
__HEDDLE_RECORD_ASSERTION_MODE("!", __BASE_FILE__);
#endif
#endif
