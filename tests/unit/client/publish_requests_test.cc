// The requests of a publish and of an extraction, against production servers on the simulator.
#include <gtest/gtest.h>

#include "posix/volume.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

class PublishRequestsTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kWideningThreshold = 16;
  static constexpr std::int64_t kRequestedTime = 1'000'000'007;

  PublishRequestsTest() { simulation_.run_for(5s); }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }
  std::uint64_t get_request_count() { return client_.get_router().get_statistics().request_count; }

  // Returns a file whose content is "aaab", of which "b" is buffered.
  InodeId create_buffered_file() {
    const InodeId inode_id = run_task(client_.create({directory_id_, "file"}, {.uid = 7}))->inode_id;
    file_ = *run_task(client_.open_buffered_file(inode_id));
    for (std::uint64_t offset = 0; offset < 3; ++offset)
      EXPECT_TRUE(run_task(file_->write(offset, Bytes(std::string("a")))));
    EXPECT_EQ(*run_task(file_->try_buffer_write(3, Bytes(std::string("b")))), 3U);
    return inode_id;
  }

  void widen_directory() {
    for (std::uint32_t index = 0; index <= kWideningThreshold; ++index)
      ASSERT_TRUE(run_task(other_client_.create({directory_id_, std::to_string(index)}, {})));
    while (!run_task(other_client_.get_attributes(directory_id_))->is_wide) simulation_.run_for(10ms);
  }

  Simulation simulation_{1};
  TestBed test_bed_{simulation_,
                    {.set_count = 2, .widening_threshold = kWideningThreshold, .has_short_leases = false},
                    kNoWorkers};
  Client& client_ = test_bed_.connect_client("publisher").client;
  Client& other_client_ = test_bed_.get_client();
  InodeId directory_id_ =
      run_task(other_client_.create({kRootInodeId, "output"}, {.mode = S_IFDIR | 0755}))->inode_id;
  std::unique_ptr<OpenFile> file_;
};

TEST_F(PublishRequestsTest, ShortLeaseHasAttributesOfOwnAppend) {
  client_.enable_short_leases();
  int leased_count = 0;
  for (int index = 0; index < 8; ++index) {
    const InodeId inode_id = run_task(client_.create({directory_id_, std::to_string(index)}, {}))->inode_id;
    ASSERT_TRUE(run_task(client_.open_file(inode_id)->append(Bytes(std::string("abc")))));
    const std::uint64_t request_count = get_request_count();
    EXPECT_EQ(run_task(client_.get_attributes(inode_id))->size, 3U);
    if (get_request_count() == request_count) ++leased_count;
  }
  EXPECT_GE(leased_count, 4);  // A term can be shorter than two commits.
}

TEST_F(PublishRequestsTest, BufferedWritesAndTimesTakeOneRequest) {
  const InodeId inode_id = create_buffered_file();
  const std::uint64_t request_count = get_request_count();
  const Result<Attributes> changed = run_task(client_.set_attributes(
      inode_id, {.access_time = kRequestedTime - 1, .modification_time = kRequestedTime, .checked_uid = 7}));
  EXPECT_EQ(get_request_count(), request_count + 1);
  for (const Result<Attributes>& attributes : {changed, run_task(other_client_.get_attributes(inode_id))}) {
    ASSERT_TRUE(attributes);
    EXPECT_EQ(attributes->size, 4U);
    EXPECT_EQ(attributes->access_time, kRequestedTime - 1);
    EXPECT_EQ(attributes->modification_time, kRequestedTime);
  }
}

TEST_F(PublishRequestsTest, LaterWriteReplacesRequestedTime) {
  const InodeId inode_id = create_buffered_file();
  ASSERT_TRUE(run_task(client_.set_attributes(inode_id, {.modification_time = kRequestedTime})));
  ASSERT_TRUE(run_task(file_->write(4, Bytes(std::string("c")))));
  EXPECT_GT(run_task(other_client_.get_attributes(inode_id))->modification_time, kRequestedTime);
}

TEST_F(PublishRequestsTest, RefusedTimesKeepBufferedWrites) {
  const InodeId inode_id = create_buffered_file();
  EXPECT_EQ(
      run_task(client_.set_attributes(inode_id, {.modification_time = kRequestedTime, .checked_uid = 8}))
          .code(),
      ErrorCode::kConflict);
  EXPECT_TRUE(run_task(file_->sync_writes()));
  const Result<Attributes> attributes = run_task(other_client_.get_attributes(inode_id));
  EXPECT_EQ(attributes->size, 4U);
  EXPECT_GT(attributes->modification_time, kRequestedTime);
}

TEST_F(PublishRequestsTest, RenameOfNewFileAcrossSetsUpdatesChangeTimeItself) {
  widen_directory();
  const Location source = test_bed_.find_name_on_set(directory_id_, 1);
  const Attributes created = *run_task(client_.create(source, {}));
  ASSERT_TRUE(run_task(client_.create(test_bed_.find_name_on_set(directory_id_, 2), {})));
  const std::uint64_t request_count = get_request_count();
  ASSERT_TRUE(run_task(client_.rename(source, test_bed_.find_name_on_set(directory_id_, 2))));
  EXPECT_EQ(get_request_count(), request_count + 3);  // prepare, execute and resolve.
  EXPECT_GT(run_task(other_client_.get_attributes(created.inode_id))->change_time, created.change_time);
}

TEST_F(PublishRequestsTest, RenameMovesFileThatHasReplacedNewOne) {
  widen_directory();
  const Location source = test_bed_.find_name_on_set(directory_id_, 1);
  const Location destination = test_bed_.find_name_on_set(directory_id_, 2);
  ASSERT_TRUE(run_task(client_.create(source, {})));
  ASSERT_TRUE(run_task(other_client_.unlink(source)));
  const Attributes created = *run_task(other_client_.create(source, {}));
  ASSERT_TRUE(run_task(client_.rename(source, destination)));
  const Attributes renamed = *run_task(other_client_.lookup(destination));
  EXPECT_EQ(renamed.inode_id, created.inode_id);
  EXPECT_GT(renamed.change_time, created.change_time);
}

TEST_F(PublishRequestsTest, RenameOfNewFileOntoItsLinkKeepsBothNames) {
  widen_directory();
  const Location source = test_bed_.find_name_on_set(directory_id_, 1);
  const Location destination = test_bed_.find_name_on_set(directory_id_, 2);
  ASSERT_TRUE(run_task(other_client_.link(run_task(client_.create(source, {}))->inode_id, destination)));
  ASSERT_TRUE(run_task(client_.rename(source, destination)));
  EXPECT_EQ(run_task(other_client_.lookup(source))->link_count, 2U);
}

TEST_F(PublishRequestsTest, PermissionsAreLeasedSoonAfterWidening) {
  const auto read_permissions = [&] {
    for (int index = 0; index < 10; ++index) {
      ASSERT_TRUE(run_task(client_.get_permissions(directory_id_)));
      simulation_.run_for(30ms);
    }
  };
  const auto refresh_lease = [&]() -> Task<> {
    while (true) {
      static_cast<void>(co_await client_.get_permissions(directory_id_));
      co_await sleep_for(client_.get_router().get_loop(), 20ms);
    }
  };
  TaskScope reader;
  reader.spawn(refresh_lease());
  read_permissions();
  widen_directory();
  read_permissions();
  const Result<Attributes> permissions = run_task(client_.get_permissions(directory_id_));
  EXPECT_TRUE(permissions->is_wide);
  EXPECT_NE(permissions->lease.get_expiry_time(), MonotonicTime::min());
}

TEST_F(PublishRequestsTest, LeasedDirectoryEndsWithItsNameOrPermissions) {
  posix::LeasedDirectories cache(client_);
  const auto cache_directory = [&](const Location& location) {
    for (int index = 0; index < 200 && cache.find_directory(location) == nullptr; ++index) {
      simulation_.run_for(20ms);
      cache.add_directory(location, run_task(client_.resolve(location))->attributes);
    }
    ASSERT_NE(cache.find_directory(location), nullptr);
  };
  const Location old_location{kRootInodeId, "output"};
  const Location new_location{kRootInodeId, "renamed"};
  cache_directory(old_location);
  ASSERT_TRUE(run_task(other_client_.rename(old_location, new_location)));
  EXPECT_EQ(cache.find_directory(old_location), nullptr);
  cache_directory(new_location);
  ASSERT_TRUE(run_task(other_client_.set_attributes(directory_id_, {.permissions = 0700})));
  EXPECT_EQ(cache.find_directory(new_location), nullptr);
}

}  // namespace
}  // namespace shoal::simulation
