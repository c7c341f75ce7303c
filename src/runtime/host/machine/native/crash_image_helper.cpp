#include "runtime/host/machine/native/crash_image_helper.h"

#include "runtime/host/machine/native/helpers.h"

namespace heddle::runtime {
namespace {

std::string_view attached_crash_image;

}  // namespace

ContentHash attach_crash_image(std::string_view image) {
  attached_crash_image = image;
  return hash_content(image.data(), image.size());
}

extern "C" uint64_t heddle_on_read_crash_image(void* destination, uint64_t offset, uint64_t size) {
  store_guest_bytes(destination, attached_crash_image.data() + offset, size);
  return 0;
}

}  // namespace heddle::runtime
