// The model's machine has only the loopback interface. glibc would ask a netlink socket for it.

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <cstdlib>

#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

constexpr unsigned kLoopbackIndex = 1;
constexpr std::array<char, 3> kLoopbackName{"lo"};

// The results are single heap blocks, with their lists first.
struct InterfaceAddresses {
  std::array<ifaddrs, 2> entries;
  sockaddr_in ipv4_address, ipv4_mask;
  sockaddr_in6 ipv6_address, ipv6_mask;
  std::array<char, 3> name;
};

struct InterfaceNames {
  std::array<struct if_nameindex, 2> entries;
  std::array<char, 3> name;
};

}  // namespace

HEDDLE_REPLACEMENT(int, getifaddrs, ifaddrs** result) {
  auto* block = static_cast<InterfaceAddresses*>(std::calloc(1, sizeof(InterfaceAddresses)));
  if (block == nullptr) return -1;
  block->name = kLoopbackName;
  block->ipv4_address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  block->ipv4_mask = {AF_INET, 0, {htonl(IN_CLASSA_NET)}};
  block->ipv6_address = {.sin6_family = AF_INET6, .sin6_addr = IN6ADDR_LOOPBACK_INIT};
  block->ipv6_mask.sin6_family = AF_INET6;
  std::ranges::fill(block->ipv6_mask.sin6_addr.s6_addr32, UINT32_MAX);
  const auto make_entry = [&](ifaddrs* next, void* address, void* mask) {
    return ifaddrs{next, block->name.data(), IFF_UP | IFF_LOOPBACK | IFF_RUNNING,
                   static_cast<sockaddr*>(address), static_cast<sockaddr*>(mask)};
  };
  block->entries = {make_entry(&block->entries[1], &block->ipv4_address, &block->ipv4_mask),
                    make_entry(nullptr, &block->ipv6_address, &block->ipv6_mask)};
  *check_array_write(result) = block->entries.data();
  return 0;
}

HEDDLE_REPLACEMENT(void, freeifaddrs, ifaddrs* entries) { std::free(entries); }

HEDDLE_REPLACEMENT(struct if_nameindex*, if_nameindex, void) {
  auto* block = static_cast<InterfaceNames*>(std::calloc(1, sizeof(InterfaceNames)));
  if (block == nullptr) return nullptr;
  block->name = kLoopbackName;
  block->entries[0] = {kLoopbackIndex, block->name.data()};
  return block->entries.data();
}

HEDDLE_REPLACEMENT(void, if_freenameindex, struct if_nameindex* entries) { std::free(entries); }

HEDDLE_REPLACEMENT(unsigned, if_nametoindex, const char* name) {
  if (std::string_view(name) == kLoopbackName.data()) return kLoopbackIndex;
  errno = ENODEV;
  return 0;
}

HEDDLE_REPLACEMENT(char*, if_indextoname, unsigned index, char* name) {
  if (index != kLoopbackIndex) {
    errno = ENXIO;
    return nullptr;
  }
  copy_unchecked(check_array_write(name, kLoopbackName.size()), kLoopbackName.data(),
                 kLoopbackName.size());
  return name;
}

}  // namespace heddle::runtime
