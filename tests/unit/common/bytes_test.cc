#include "base/common/bytes.h"

#include <gtest/gtest.h>

#include "base/common/big_endian.h"
#include "base/common/hash.h"

namespace shoal {
namespace {

TEST(BytesTest, SliceSharesStorageAndOutlivesItsSource) {
  Bytes source(std::string(100, 'a') + "suffix");
  const Bytes slice = source.slice(100, 1000);
  EXPECT_EQ(slice.data(), source.data() + 100);
  EXPECT_TRUE(source.slice(source.size()).empty());
  source = {};
  EXPECT_EQ(slice.view(), "suffix");
}

TEST(BigEndianTest, WritesTheMostSignificantByteFirst) {
  std::string bytes = "x";
  append_big_endian<std::uint32_t>(bytes, 0x01020304);
  EXPECT_EQ(bytes, "x\x01\x02\x03\x04");
  EXPECT_EQ(read_big_endian<std::uint32_t>(bytes, 1), 0x01020304);
}

// Placement and checksums on disk depend on this function.
TEST(HashTest, IsXxh3) {
  EXPECT_EQ(hash_bytes(""), 0x2d06800538d394c2);
  EXPECT_NE(hash_bytes("name", 1), hash_bytes("name", 2));
}

}  // namespace
}  // namespace shoal
