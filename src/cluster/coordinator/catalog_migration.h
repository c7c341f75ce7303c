// Releases up to commit 27a20d6 kept the catalog in the metadata store.
#pragma once

#include <set>
#include <string>

#include "storage/ledger/catalog_client.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

struct CatalogMigration {
  MetadataStore& metadata;
  LedgerClient& ledger;
  CatalogClient& catalog;
  const std::set<std::string>& committed_keys;  // The commit handler of `catalog` updates it.
  const TaskScope& scope;
};

// Copies that catalog into the ledger, unless a last record there says that this is done. It only
// adds absent keys, so it may be interrupted, repeated, and run by several coordinators at once.
void migrate_catalog(const CatalogMigration& migration, const Callback<>& on_done);

}  // namespace heddle
