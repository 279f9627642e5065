#include <gtest/gtest.h>

#include <set>

#include "tools/bench/file_set.h"

namespace shoal::bench {
namespace {

TEST(ContentTest, NoWordRepeatsWithinOrBetweenFiles) {
  std::vector<Bytes> blocks;
  std::set<std::string_view> words;
  std::size_t word_count = 0;
  for (const std::uint64_t key : {1, 2}) {
    const Content content{key, kBlockSize + 4 * kKiB};
    for (std::uint64_t block_index = 0; block_index < content.get_block_count(); ++block_index) {
      const std::string_view block = blocks.emplace_back(content.generate_block(block_index)).view();
      for (std::size_t offset = 0; offset < block.size(); offset += 8, ++word_count) {
        words.insert(block.substr(offset, 8));
      }
    }
  }
  EXPECT_EQ(word_count, 2 * (kBlockSize + 4 * kKiB) / 8);
  EXPECT_EQ(words.size(), word_count);
}

TEST(ZipfDistributionTest, FrequenciesFollowTheExponent) {
  constexpr int kSampleCount = 100'000;
  for (const double exponent : {0.0, 1.0}) {
    const ZipfDistribution distribution(4, exponent);
    std::array<double, 4> counts{};
    for (int index = 0; index < kSampleCount; ++index)
      ++counts.at(distribution.get_rank(derive_key(7, index)));
    EXPECT_NEAR(counts[0] / counts[3], exponent == 0 ? 1 : 4, 0.1);
  }
}

TEST(FileSetTest, TheSeedDeterminesNamesAndContent) {
  const auto describe_file = [](std::uint64_t seed) {
    const GeneratedFile file = FileSet({.name = "files", .seed = seed}).describe_file({0, 9});
    return std::pair(file.name, file.content.key);
  };
  EXPECT_EQ(describe_file(1), describe_file(1));
  EXPECT_NE(describe_file(1).first, describe_file(2).first);
  EXPECT_NE(describe_file(1).second, describe_file(2).second);
}

TEST(FileSetTest, ParsesOnlyFinalNames) {
  const FileSet files({.name = "files", .temporary_name_pattern = TemporaryNamePattern::kSuffix});
  const GeneratedFile file = files.describe_file({12, 345});
  EXPECT_EQ(files.parse_name(file.name), (FileId{12, 345}));
  for (const std::string& name :
       std::vector<std::string>{file.temporary_name, "0" + file.name, "12", "12-", ""}) {
    EXPECT_EQ(files.parse_name(name), std::nullopt) << name;
  }
}

TEST(FileSetTest, MixesTheTemporaryNamePatterns) {
  std::set<char> first_characters;
  for (std::uint64_t key = 0; key < 3; ++key) {
    first_characters.insert(make_temporary_name(TemporaryNamePattern::kAll, "name", key).front());
  }
  EXPECT_EQ(first_characters, (std::set{'n', '.', 't'}));
}

}  // namespace
}  // namespace shoal::bench
