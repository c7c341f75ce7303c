#pragma once

namespace heddle::runtime {

// Whether neither the settings nor the program have turned off or replaced the check at exit.
bool needs_leak_check();

// Makes the block that contains `pointer` a root. `pointer` may be any address, or null.
void ignore_heap_block(const void* pointer);

}  // namespace heddle::runtime
