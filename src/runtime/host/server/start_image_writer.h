#pragma once

namespace heddle::runtime {

// Fills guest/kernel/processes/start_image.h. Call it after all other changes to the loaded
// objects.
void save_start_image();

}  // namespace heddle::runtime
