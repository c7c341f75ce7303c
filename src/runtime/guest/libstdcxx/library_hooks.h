// Accesses and happens-before edges of functions of libstdc++.so, libc++.so and liburing.so that
// the runtime cannot replace by name: some are virtual and not exported, or exist only in some
// versions or programs.
#pragma once

namespace heddle::runtime {

// For the host, after the loader has bound all symbols and before the program starts.
void install_library_hooks();

}  // namespace heddle::runtime
