#pragma once

#include <map>
#include <string>
#include <string_view>

#include "rpc/transport.h"

namespace heddle {

// Returns "client", "worker", "coordinator" or "storage".
std::string_view get_role_name(Role role);

// The methods that a process serves, and the roles that may call each.
class HandlerTable {
 public:
  void register_handler(const std::string& path, uint32_t allowed_roles,
                        Transport::Handler handler);

  // Runs the handler of `path` if one of the Role bits in `caller_roles` permits it.
  void dispatch_request(const std::string& path, uint32_t caller_roles, std::string request,
                        const Callback<std::string>& respond, const Caller& caller = {}) const;
  // That of the running handler.
  const Caller& get_caller() const { return *caller_; }

 private:
  struct Entry {
    uint32_t allowed_roles = 0;
    Transport::Handler handler;
  };

  std::map<std::string, Entry> entries_;
  mutable const Caller* caller_ = nullptr;
};

}  // namespace heddle
