#include "cluster/run/pool_worker_id.h"

#include <fmt/core.h>

namespace heddle {
namespace {

constexpr size_t kIdPartLength = 9;

bool ends_with_id_part(std::string_view name) {
  return name.size() > kIdPartLength && name[name.size() - kIdPartLength] == '-' &&
         name.find_last_not_of("0123456789abcdef") == name.size() - kIdPartLength;
}

}  // namespace

std::string append_id_part(const std::string& name, uint32_t number) {
  return fmt::format("{}-{:08x}", name, number);
}

std::string_view get_drain_name(std::string_view worker_name) {
  if (!ends_with_id_part(worker_name)) return worker_name;
  const std::string_view name = worker_name.substr(0, worker_name.size() - kIdPartLength);
  return ends_with_id_part(name) ? name : worker_name;
}

}  // namespace heddle
