#include "rpc/handler_table.h"

namespace heddle {

std::string_view get_role_name(Role role) {
  switch (role) {
    case kClientRole:
      return "client";
    case kWorkerRole:
      return "worker";
    case kCoordinatorRole:
      return "coordinator";
    case kStorageRole:
      return "storage";
    case kEtcdRole:
      return "etcd";
  }
  throw Error(ErrorCode::kInternal, "unknown role " + std::to_string(role));
}

void HandlerTable::register_handler(const std::string& path, uint32_t allowed_roles,
                                    Transport::Handler handler) {
  entries_[path] = {allowed_roles, std::move(handler)};
}

void HandlerTable::dispatch_request(const std::string& path, uint32_t caller_roles,
                                    std::string request, const Callback<std::string>& respond,
                                    const Caller& caller) const {
  const auto found = entries_.find(path);
  if (found == entries_.end()) {
    return respond(Error(ErrorCode::kUnavailable, "the node does not serve the method " + path));
  }
  if ((found->second.allowed_roles & caller_roles) == 0) {
    return respond(Error(ErrorCode::kPermissionDenied,
                         "the role in the caller's certificate may not call " + path));
  }
  caller_ = &caller;
  try {
    found->second.handler(std::move(request), respond);
  } catch (const Error& error) {
    respond(error);
  }
  caller_ = nullptr;
}

}  // namespace heddle
