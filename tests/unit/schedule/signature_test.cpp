#include "search/schedule/signature.h"

#include <gtest/gtest.h>

namespace heddle {
namespace {

TEST(SignatureTest, EachCombinationOfMembersSurvivesEncoding) {
  for (int mask = 0; mask < 32; ++mask) {
    BugSignature signature{.hash = "0123456789ab", .version = BugSignature::kCurrentVersion};
    signature.is_exact = (mask & 1) != 0;
    if ((mask & 2) != 0) signature.property_hashes = {"aaaa", "bbbb"};
    if ((mask & 4) != 0) signature.alias_hash = "ba9876543210";
    if ((mask & 8) != 0) signature.variable_hash = "cccc";
    signature.is_throw_site = (mask & 16) != 0;
    std::string encoded = encode_signature(signature);
    append_signatures(encoded, encode_signature(signature));
    EXPECT_EQ(decode_signatures(encoded), (std::vector{signature, signature})) << encoded;
  }
}

TEST(SignatureTest, EarlierRulesAreDecoded) {
  EXPECT_EQ(decode_signatures(""), std::vector{BugSignature{}});
  EXPECT_EQ(decode_signatures("0123456789ab"), std::vector{BugSignature{.hash = "0123456789ab"}});
  const BugSignature expected{"0123456789ab", '3', true, {"aaaa"}, "ba9876543210", {}, true};
  EXPECT_EQ(decode_signatures("0123456789ab3=aaaa@ba9876543210!"), std::vector{expected});
}

TEST(SignatureTest, MergedRacesDoNotDependOnTheirOrder) {
  const std::string first = encode_signature({"aaaaaaaaaaaa", BugSignature::kCurrentVersion});
  const std::string second = encode_signature({"bbbbbbbbbbbb", BugSignature::kCurrentVersion});
  std::string forward = first;
  std::string backward = second;
  merge_race_signatures(forward, second);
  merge_race_signatures(backward, first);
  merge_race_signatures(backward, forward);
  EXPECT_EQ(forward, backward);
  EXPECT_EQ(decode_signatures(forward).size(), 2);
}

}  // namespace
}  // namespace heddle
