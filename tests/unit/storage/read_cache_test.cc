#include "storage/index/read_cache.h"

#include <gtest/gtest.h>

#include <string>

namespace shoal::storage {
namespace {

TEST(ReadCacheTest, DistinguishesAbsentEmptyAndUnknownKeys) {
  ReadCache cache;
  cache.add_read(HashedKey("absent"), std::nullopt);
  cache.add_read(HashedKey("empty"), "");
  EXPECT_EQ(cache.find_read(HashedKey("absent"))->get_value(), std::nullopt);
  EXPECT_EQ(cache.find_read(HashedKey("empty"))->get_value(), "");
  EXPECT_EQ(cache.remove_read(HashedKey("absent"))->state, LowerState::kAbsent);
  EXPECT_EQ(cache.remove_read(HashedKey("empty"))->state, LowerState::kPresent);
  EXPECT_FALSE(cache.remove_read(HashedKey("empty")));
}

TEST(ReadCacheTest, ComparesKeysWithEqualHashes) {
  ReadCache cache;
  const HashedKey cached_key("first");
  HashedKey colliding_key("second");
  colliding_key.hash = cached_key.hash;
  cache.add_read(cached_key, "value");
  EXPECT_EQ(cache.find_read(colliding_key), nullptr);
  EXPECT_FALSE(cache.remove_read(colliding_key));
  EXPECT_EQ(cache.find_read(cached_key)->get_value(), "value");
}

TEST(ReadCacheTest, IgnoresAReadAboveTheSizeLimit) {
  ReadCache cache;
  const std::string value(ReadCache::kMaxReadBytes - 1, 'v');
  cache.add_read(HashedKey("k"), value);
  cache.add_read(HashedKey("kk"), value);
  EXPECT_EQ(cache.find_read(HashedKey("k"))->get_value(), value);
  EXPECT_EQ(cache.find_read(HashedKey("kk")), nullptr);
}

}  // namespace
}  // namespace shoal::storage
