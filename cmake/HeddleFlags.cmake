# The options with which heddle-cc and heddle-c++ instrument a program.
# {lib} stands for the directory of libheddle_runtime.so, and {plugin} for the compiler's plugin.
# They follow the user's own options.

# A tail call of free or memcpy would remove the faulty line from the stack of a finding.
# -Wp,-U also overrides the -Wp,-D of distributions' build flags, which -U does not.
set(HEDDLE_COMMON_COMPILE_OPTIONS -fno-optimize-sibling-calls -g -fno-lto -Wp,-U_FORTIFY_SOURCE
  -isystem{lib}/heddle/include)

# The specs file passes -fsanitize=thread to the compiler proper only, so libtsan is not linked.
# GCC expands string functions after instrumenting, so several options keep them as calls.
# Four optimizations would execute conditional accesses unconditionally, which gives false races.
# With -fipa-ra, a caller would keep AVX-512 values in registers that a callee's hook does not save.
# The cold part of a partitioned function would lack the marker of instrumented code.
# Failures are grouped by their call sites, so equal calls and functions must not be merged.
# Knowing which memory a callee writes, GCC could remove the store of an address that starts a scope.
set(HEDDLE_GNU_COMPILE_OPTIONS
  -specs={lib}/heddle/gcc/instrument.specs -isystem{lib}/heddle/gcc -includeheddle_builtins.h
  -fplugin={plugin}
  -fno-builtin-memcmp -fno-builtin-mempcpy -fno-builtin-bzero -fno-builtin-strcpy
  -fno-builtin-stpcpy -fno-builtin-strncpy -fno-builtin-strcat -fno-builtin-strncat
  -fno-builtin-bcmp -fno-builtin-bcopy -fno-builtin-sprintf -fno-builtin-snprintf
  -fno-optimize-strlen --param=builtin-string-cmp-inline-length=0 -mstringop-strategy=libcall
  -fno-tree-loop-im -fno-hoist-adjacent-loads -fno-ipa-sra -fno-allow-store-data-races
  -fno-ipa-ra -fno-reorder-blocks-and-partition -fno-crossjumping -fno-tree-tail-merge -fno-ipa-icf
  -fno-ipa-modref -fno-ipa-reference)

# Vectorization would give several accesses one source location. With -mcx16, Clang 14 leaves a
# locked instruction behind each 16-byte load; without it, the operations call the runtime.
# AddressSanitizer's option for scopes only makes Clang emit lifetime markers at -O0 too.
# The plugin learns the states of NDEBUG from -fdebug-macro. The instrumentation or the macros of
# heddle_builtins.h would cause the warnings that are turned off.
# The macro of libc++ 14 has the effect that include/__string has on later versions.
set(HEDDLE_Clang_COMPILE_OPTIONS
  -fsanitize=thread -fno-sanitize-link-runtime -fno-sanitize-thread-func-entry-exit
  -fno-vectorize -fno-slp-vectorize -Qunused-arguments -fdebug-macro
  -Wno-pass-failed -Wno-frame-larger-than -Wno-disabled-macro-expansion -Wno-c++98-compat
  -mno-cx16 -D__GCC_HAVE_SYNC_COMPARE_AND_SWAP_16 -Wno-atomic-alignment
  -D_LIBCPP_DISABLE_EXTERN_TEMPLATE
  -isystem{lib}/heddle/clang -includeheddle_builtins.h
  -fpass-plugin={plugin} -Xclang -fsanitize-address-use-after-scope)

# The runtime must precede every other library, so that its functions replace theirs.
set(HEDDLE_LINK_OPTIONS
  -Wl,--push-state,--no-as-needed {lib}/libheddle_runtime.so -Wl,--pop-state,-z,now)

# The out-of-line functions of libstdc++ whose accesses the runtime shows to the race detector.
foreach(symbol IN ITEMS
    _ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base
    _ZSt18_Rb_tree_incrementPKSt18_Rb_tree_node_base
    _ZSt18_Rb_tree_decrementPSt18_Rb_tree_node_base
    _ZSt18_Rb_tree_decrementPKSt18_Rb_tree_node_base
    _ZSt29_Rb_tree_insert_and_rebalancebPSt18_Rb_tree_node_baseS0_RS_
    _ZSt28_Rb_tree_rebalance_for_erasePSt18_Rb_tree_node_baseRS_
    _ZNSt8__detail15_List_node_base7_M_hookEPS0_
    _ZNSt8__detail15_List_node_base9_M_unhookEv
    _ZNSt8__detail15_List_node_base11_M_transferEPS0_S1_
    _ZNSt8__detail15_List_node_base10_M_reverseEv
    _ZNSt8__detail15_List_node_base4swapERS0_S1_
    _ZSt11_Hash_bytesPKvmm)
  list(APPEND HEDDLE_LINK_OPTIONS -Wl,--wrap=${symbol})
endforeach()
