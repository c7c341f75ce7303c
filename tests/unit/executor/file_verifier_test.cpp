#include "execution/executor/file_verifier.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/file.h"

namespace heddle {
namespace {

class FileVerifierTest : public testing::Test {
 protected:
  FileVerifier create_verified_file(const std::string& name) const {
    std::filesystem::create_directory(directory_.get_path() / name);
    write_file_atomically(directory_.get_path() / name / "file", "intact");
    FileVerifier verifier;
    verifier.add_file(directory_.get_path() / name / "file", "intact");
    return verifier;
  }

  // As a faulty disk does, it leaves the size and the modification time.
  void damage_file(const std::string& name) const {
    const std::filesystem::path path = directory_.get_path() / name / "file";
    const auto write_time = std::filesystem::last_write_time(path);
    write_descriptor(open_file(path, O_WRONLY).get(), name, "x");
    std::filesystem::last_write_time(path, write_time);
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path pool_directory_ = directory_.get_path() / "pool";
};

TEST_F(FileVerifierTest, TheNextCallDetectsSilentDamage) {
  const FileVerifier verifier = create_verified_file("first");
  verifier.verify_files();
  damage_file("first");
  EXPECT_THROW(verifier.verify_files(), Error);
}

TEST_F(FileVerifierTest, ALargeFileIsReadAgainOnlyIfItsInodeHasChanged) {
  FileVerifier verifier = create_verified_file("small");
  const std::string large_content(size_t{16} << 20, 'a');
  const std::filesystem::path path = directory_.get_path() / "file";
  write_file_atomically(path, large_content);
  verifier.add_file(path, large_content);
  EXPECT_EQ(verifier.verify_files(VerificationDepth::kChangedFiles), 0U);

  constexpr size_t kCallCount = 200;
  uint64_t read_bytes = 0;
  for (size_t index = 0; index < kCallCount; ++index) {
    read_bytes += verifier.verify_files(VerificationDepth::kRateLimitedFiles);
  }
  EXPECT_GE(read_bytes, large_content.size());
  EXPECT_LT(read_bytes, kCallCount / 2 * large_content.size());

  damage_file(".");
  EXPECT_THROW(verifier.verify_files(VerificationDepth::kChangedFiles), Error);
}

TEST_F(FileVerifierTest, VerifiersWithOneNameDetectDamageToEachOthersFiles) {
  FileVerifier first = create_verified_file("first");
  FileVerifier second = create_verified_file("second");
  const std::string name = first.share_files(pool_directory_);
  ASSERT_EQ(second.share_files(pool_directory_), name);
  first.verify_files();
  damage_file("first");
  std::filesystem::remove(directory_.get_path() / "first/file");
  EXPECT_THROW(second.verify_files(), Error);

  FileVerifier third = create_verified_file("third");
  const std::string new_name = third.share_files(pool_directory_);
  EXPECT_NE(new_name, name);
  third.verify_files();
  EXPECT_EQ(create_verified_file("fourth").share_files(pool_directory_), new_name);
}

TEST_F(FileVerifierTest, PrivateCopiesHaveDifferentNames) {
  write_file_atomically(pool_directory_, "");
  EXPECT_NE(create_verified_file("first").share_files(pool_directory_),
            create_verified_file("second").share_files(pool_directory_));
}

TEST_F(FileVerifierTest, ThePoolKeepsOnlyFilesThatAreInUse) {
  create_verified_file("first").share_files(pool_directory_);
  remove_unused_pool_files(pool_directory_);
  EXPECT_FALSE(std::filesystem::is_empty(pool_directory_));
  std::filesystem::remove(directory_.get_path() / "first/file");
  remove_unused_pool_files(pool_directory_);
  EXPECT_TRUE(std::filesystem::is_empty(pool_directory_));
}

}  // namespace
}  // namespace heddle
