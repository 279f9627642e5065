#include "state/namespace/inode_counting_store.h"

#include <gtest/gtest.h>

#include "state/namespace/keys.h"
#include "test_set/memory_store.h"

namespace shoal {
namespace {

TEST(InodeCountingStoreTest, CountsExistingInodesInPagesWhileTheyChange) {
  constexpr InodeId kInodeCount = 5000;
  MemoryStore records;
  InodeCountingStore store(records);
  for (InodeId index = 0; index < kInodeCount; ++index) store.put(make_inode_key(2 * index), "old");
  EXPECT_EQ(records.get_records().size(), kInodeCount);

  ASSERT_TRUE(store.count_next_page());
  EXPECT_FALSE(get_inode_count(records)->is_complete());
  for (const InodeId inode_id : {InodeId{10}, 2 * kInodeCount - 10}) {
    store.put(make_inode_key(inode_id), "changed");
    store.put(make_inode_key(inode_id + 1), "new");
    store.put(make_inode_key(inode_id + 3), "new");
    store.remove(make_inode_key(inode_id + 2));
    store.remove(make_inode_key(inode_id + 2));
  }

  InodeCountingStore reloaded(records);
  ASSERT_TRUE(reloaded.load());
  while (!get_inode_count(records)->is_complete()) ASSERT_TRUE(reloaded.count_next_page());
  ASSERT_TRUE(reloaded.count_next_page());
  reloaded.put(make_chunk_key(1, 1), "chunk");
  EXPECT_EQ(get_inode_count(records)->count(), kInodeCount + 2);
}

}  // namespace
}  // namespace shoal
