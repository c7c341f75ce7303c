#include "cluster/worker/artifact_cache.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "storage/ledger/object.h"
#include "support/simulated_cluster.h"

namespace heddle {
namespace {

class ArtifactCacheTest : public testing::Test {
 protected:
  static std::string make_content(size_t block_count) {
    std::string content;
    for (size_t index = 0; index < block_count; ++index)
      content.append(kBlockBytes, static_cast<char>(index));
    return content;
  }

  std::string put_artifact(const std::string& bytes) {
    return cluster_.simulation
        .await_result<std::string>(
            std::bind_front(&LedgerClient::put_artifact, &ledger_, "run", bytes))
        .get_value();
  }

  std::string put_program(const std::string& content) {
    return put_artifact(encode_manifest({.executable = {"test", put_artifact(content)}}));
  }

  SimulatedCluster cluster_{{.worker_count = 1}};
  SimulatedNode& node_ = cluster_.get_node("client");
  LedgerClient ledger_{node_, node_, {cluster_.storage_names}};
};

TEST_F(ArtifactCacheTest, ALargeDownloadDoesNotDelayAnotherProgram) {
  const std::string large_content = make_content(40);
  const std::string large_id = put_program(large_content);
  const std::string small_id = put_program("small");
  SimulatedEnvironment& environment = cluster_.get_environment("worker-0");
  ArtifactCache cache(ledger_, {std::shared_ptr<void>(), &environment}, UINT64_MAX);
  std::vector<std::string> finished_ids;
  for (const std::string& id : {large_id, large_id, small_id}) {
    cache.fetch_program(id, "", [&, id](const Result<PinnedManifest>& manifest) {
      EXPECT_TRUE(manifest.is_ok());
      finished_ids.push_back(id);
    });
  }
  cluster_.simulation.run_for(10'000);
  EXPECT_EQ(finished_ids, std::vector({small_id, large_id, large_id}));
  EXPECT_TRUE(environment.artifacts.files.at(compute_content_hash(large_content)) == large_content);
}

TEST_F(ArtifactCacheTest, AFileIsTransferredBlockByBlock) {
  for (const std::string& content : {std::string(), make_content(1), make_content(17) + "end"}) {
    const TemporaryDirectory directory;
    const std::string path = directory.get_path() / "file";
    write_file_atomically(path, content);
    const auto upload = std::bind_front(&LedgerClient::put_artifact_file, &ledger_, "run", path);
    const std::string id = cluster_.simulation.await_result<std::string>(upload).get_value();
    ASSERT_EQ(id, compute_content_hash(content));

    std::string copy;
    const auto write_part = [&](std::string_view part) {
      EXPECT_LE(part.size(), kBlockBytes);
      copy += part;
    };
    const auto download = std::bind_front(&LedgerClient::stream_artifact, &ledger_, id, write_part);
    EXPECT_TRUE(cluster_.simulation.await_result<std::monostate>(download).is_ok());
    EXPECT_TRUE(copy == content);
  }
}

}  // namespace
}  // namespace heddle
