#include "fuse/file_creations.h"

#include <gtest/gtest.h>

#include "runtime/asio_event_loop.h"

namespace shoal {
namespace {

TEST(FileCreationsTest, DelaysOnlyTheLookupsOfTheNameAndTheListingsOfTheParent) {
  AsioEventLoop loop;
  FileCreations creations(loop);
  const auto is_delayed = [&](NodeId parent, std::optional<std::string_view> name) {
    TaskScope scope;
    scope.spawn(creations.wait_for_results(parent, name));
    return !scope.empty();
  };
  creations.add(100, {.location = {5, "b"}, .is_started = true});
  EXPECT_TRUE(is_delayed(5, "b"));
  EXPECT_TRUE(is_delayed(5, std::nullopt));
  for (const char* name : {"a", "bb"}) EXPECT_FALSE(is_delayed(5, name));
  for (const NodeId parent : {4, 6}) EXPECT_FALSE(is_delayed(parent, std::nullopt));
  creations.remove(100);
  EXPECT_FALSE(is_delayed(5, std::nullopt));
}

}  // namespace
}  // namespace shoal
