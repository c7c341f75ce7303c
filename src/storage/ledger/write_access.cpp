#include "storage/ledger/write_access.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/text.h"
#include "storage/ledger/object.h"

namespace heddle {
namespace {

// Workers and coordinators have no user name.
bool is_restricted(const Caller& caller) {
  return !caller.is_administrator && !caller.user_name.empty();
}

}  // namespace

std::string add_team_suffix(const std::string& run_id, const Caller& caller) {
  return is_restricted(caller) ? run_id + "-" + caller.team_name : run_id;
}

std::string_view get_team_suffix(std::string_view run_id) {
  const size_t separator = run_id.find('-', run_id.find('-') + 1);
  return separator == std::string_view::npos ? "" : run_id.substr(separator + 1);
}

void check_team_suffix(const Caller& caller, const std::string& run_id) {
  if (!is_restricted(caller) || get_team_suffix(run_id) == caller.team_name) return;
  throw Error(ErrorCode::kPermissionDenied,
              fmt::format("user {} may write only to a run whose ID ends with -{}, and not to {}",
                          caller.user_name, caller.team_name, quote_text(run_id)));
}

void restrict_request(const Caller& caller, v1::PutObjectRequest& request) {
  if (!is_restricted(caller)) return;
  request.set_may_use_reserve(false);
  if (static_cast<ObjectKind>(request.object().kind()) != ObjectKind::kChunk) {
    request.set_is_write_back(false);
    request.clear_further_chunks();
    return check_team_suffix(caller, request.run_id());
  }
  if (!request.is_write_back()) {
    throw Error(ErrorCode::kPermissionDenied,
                fmt::format("user {} may not store chunks; only workers and administrators may",
                            caller.user_name));
  }
  request.mutable_object()->clear_content();
  for (v1::StorageObject& chunk : *request.mutable_further_chunks()) chunk.clear_content();
}

void restrict_request(const Caller& caller, const v1::CopyChunksRequest& request) {
  check_team_suffix(caller, request.target_run_id());
}

}  // namespace heddle
