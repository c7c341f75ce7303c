#include "cluster/node/bundle_holder.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/file.h"
#include "base/text.h"
#include "cluster/node/credentials.h"

namespace heddle {
namespace {

constexpr std::array<std::string_view, 1> kHolderKindNames = {"pool"};

std::string_view get_holder_kind_name(HolderKind kind) {
  return kHolderKindNames.at(static_cast<size_t>(kind));
}

std::filesystem::path get_holder_directory(const ClusterConfig& config) {
  return config.certificate_directory / "holders";
}

}  // namespace

std::string BundleHolder::get_certificate_name() const {
  return fmt::format("{}.{}", get_holder_kind_name(kind), name);
}

std::filesystem::path BundleHolder::get_bundle_path() const {
  return fmt::format("{}s/{}", get_holder_kind_name(kind), name);
}

void check_holder_name(const BundleHolder& holder) {
  if (is_dns_label(holder.name)) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("invalid {} name {}; use 1 to 63 lowercase letters, digits and hyphens",
                          get_holder_kind_name(holder.kind), quote_text(holder.name)));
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
    holders.push_back({static_cast<HolderKind>(kind - kHolderKindNames.begin()), name});
  }
  return holders;
}

void add_holder(const ClusterConfig& config, const BundleHolder& holder) {
  check_holder_name(holder);
  std::filesystem::create_directories(get_holder_directory(config));
  write_file_durably(get_holder_directory(config) / holder.get_certificate_name(), "");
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
  const CertificateAuthority authority = get_cluster_authority(config);
  if (std::filesystem::exists(authority.get_certificate_path(name))) {
    authority.revoke_certificates({authority.get_certificate_path(name)});
  }
  std::filesystem::remove(authority.get_key_path(name));
  std::filesystem::remove_all(config.path.parent_path() / holder.get_bundle_path());
  std::filesystem::remove(get_holder_directory(config) / name);
}

}  // namespace heddle
