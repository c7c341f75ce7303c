#include "cluster/node/bundle_holder.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/file.h"
#include "base/text.h"
#include "cluster/node/credentials.h"
#include "rpc/caller.h"

namespace heddle {
namespace {

constexpr std::array<std::string_view, 2> kHolderKindNames = {"pool", "user"};

std::string_view get_holder_kind_name(HolderKind kind) {
  return kHolderKindNames.at(static_cast<size_t>(kind));
}

std::filesystem::path get_holder_directory(const ClusterConfig& config) {
  return config.certificate_directory / "holders";
}

void check_name(std::string_view kind_name, const std::string& name) {
  if (is_dns_label(name)) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("invalid {} name {}; use 1 to 63 lowercase letters, digits and hyphens",
                          kind_name, quote_text(name)));
}

// A user's record is its team, and the title of an administrator. A pool's is empty.
std::string format_record(const BundleHolder& holder) {
  if (holder.kind != HolderKind::kUser) return "";
  return holder.team_name +
         (holder.is_administrator ? std::string(" ") + kAdministratorTitle : "") + "\n";
}

// Returns false if the holder has no certificate.
bool revoke_holder(const ClusterConfig& config, const BundleHolder& holder) {
  const CertificateAuthority authority = get_cluster_authority(config);
  const std::string path = authority.get_certificate_path(holder.get_certificate_name());
  if (!std::filesystem::exists(path)) return false;
  authority.revoke_certificates({path});
  return true;
}

}  // namespace

std::string BundleHolder::get_certificate_name() const {
  return fmt::format("{}.{}", get_holder_kind_name(kind), name);
}

std::filesystem::path BundleHolder::get_bundle_path() const {
  return fmt::format("{}s/{}", get_holder_kind_name(kind), name);
}

void check_holder_name(const BundleHolder& holder) {
  check_name(get_holder_kind_name(holder.kind), holder.name);
  if (!holder.team_name.empty()) check_name("team", holder.team_name);
  if (holder.kind == HolderKind::kUser && holder.name == kDefaultUserName) {
    throw Error(ErrorCode::kInvalidInput,
                "the user name \"client\" belongs to the bundle client, which only `heddle cluster "
                "rotate` revokes; choose another name");
  }
}

std::vector<BundleHolder> list_holders(const ClusterConfig& config) {
  std::vector<BundleHolder> holders;
  if (!std::filesystem::exists(get_holder_directory(config))) return holders;
  for (const auto& entry : std::filesystem::directory_iterator(get_holder_directory(config))) {
    const std::string file_name = entry.path().filename();
    const auto* kind =
        std::ranges::find(kHolderKindNames, file_name.substr(0, file_name.find('.')));
    const std::string name = file_name.substr(file_name.find('.') + 1);
    if (kind == kHolderKindNames.end() || !is_dns_label(name)) continue;  // A temporary file.
    BundleHolder& holder = holders.emplace_back(
        BundleHolder{static_cast<HolderKind>(kind - kHolderKindNames.begin()), name});
    std::istringstream record(read_file(entry.path()));
    std::string title;
    record >> holder.team_name >> title;
    holder.is_administrator = title == kAdministratorTitle;
  }
  return holders;
}

bool add_holder(const ClusterConfig& config, const BundleHolder& holder) {
  check_holder_name(holder);
  const std::filesystem::path path = get_holder_directory(config) / holder.get_certificate_name();
  if (std::filesystem::exists(path) && read_file(path) == format_record(holder)) return false;
  const bool has_revoked = revoke_holder(config, holder);
  std::filesystem::create_directories(path.parent_path());
  write_file_durably(path, format_record(holder));
  return has_revoked;
}

// The record goes last, so that an interrupted removal can be repeated.
void remove_holder(const ClusterConfig& config, const BundleHolder& holder) {
  check_holder_name(holder);
  const std::string name = holder.get_certificate_name();
  if (!std::filesystem::exists(get_holder_directory(config) / name)) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("there is no {} {}; {} lists the existing ones",
                            get_holder_kind_name(holder.kind), quote_text(holder.name),
                            get_holder_directory(config).string()));
  }
  revoke_holder(config, holder);
  std::filesystem::remove(get_cluster_authority(config).get_key_path(name));
  std::filesystem::remove_all(config.path.parent_path() / holder.get_bundle_path());
  std::filesystem::remove(get_holder_directory(config) / name);
}

}  // namespace heddle
