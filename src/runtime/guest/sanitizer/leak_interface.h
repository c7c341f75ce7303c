#pragma once

namespace heddle::runtime {

// Whether neither the settings nor the program have turned off or replaced the check at exit.
bool needs_leak_check();

}  // namespace heddle::runtime
