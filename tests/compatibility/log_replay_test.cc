// Applies the whole log of an earlier release to an empty store, and expects the state that it has saved.
#include <algorithm>
#include <map>
#include <set>

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/local_disk.h"
#include "raft/entries.h"
#include "rpc/message_codec.h"
#include "server/service/set_state_machine.h"
#include "storage/index/rocksdb_index.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace shoal {
namespace {

using std::filesystem::directory_iterator;
using std::filesystem::path;
using Records = std::map<std::string, std::string>;

struct DataDirectory {
  DataDirectory(EpollEventLoop& loop, const path& directory)
      : index_factory(create_rocksdb_index_factory(directory, 32 * kMiB)),
        disk(*LocalDisk::open(loop, directory)),
        engine(*open_storage_engine(loop, *disk, *index_factory, {.reclaim_interval = 1h})) {}

  std::unique_ptr<IndexFactory> index_factory;
  std::unique_ptr<LocalDisk> disk;
  std::unique_ptr<StorageEngine> engine;
};

class LogReplayTest : public testing::TestWithParam<path> {
 protected:
  void replay_log(SetId set_id, StorageEngine& source, StorageEngine& target) {
    const LogIndex last_index = source.get_applied_position().index;
    std::vector<LogEntryPointer> entries;
    while (entries.size() < last_index) {
      const auto batch = loop_.run_until_complete(source.read_entries(entries.size() + 1, kMiB));
      ASSERT_THAT(batch, IsOk());
      entries.insert(entries.end(), batch->begin(), batch->end());
    }
    entries.resize(last_index);
    for (const LogEntryPointer& entry : entries) target.append(entry);
    target.request_sync();
    ASSERT_TRUE(wait_until(loop_, [&] { return target.get_durable_index() == last_index; }));

    SetStateMachine state_machine(set_id, target);
    ASSERT_THAT(state_machine.load(), IsOk());
    for (const LogEntryPointer& entry : entries) {
      target.begin_entry(entry->index);
      if (raft::get_kind(*entry) == raft::EntryKind::kCommand) {
        std::vector<std::uint32_t> payload_sizes(entry->payloads.size());
        std::ranges::transform(entry->payloads, payload_sizes.begin(), &Bytes::size);
        pb::SetResponse response;
        state_machine.apply(*decode_body<pb::SetCommand>(entry->command), payload_sizes, response);
      }
      target.finish_entry();
    }
  }

  // A blob's location is replica-local, so its size and hash replace it.
  Records read_records(Store& store) {
    Records records;
    const std::string end_key(1, static_cast<char>(kFirstReservedKeyPrefix));
    const auto add_record = [&](std::string_view key, std::string_view value) {
      return records.emplace(key, value).second;
    };
    EXPECT_THAT(store.scan("", end_key, add_record), IsOk());
    for (auto& [key, value] : records) {
      if (!is_blob_key(key)) continue;
      const Bytes blob = *loop_.run_until_complete(read_blob(store, key, store.get_blob_size(value)));
      value = fmt::format("size={} hash={}", blob.size(), hash_bytes(blob.view()));
    }
    return records;
  }

  static Task<Result<Bytes>> read_blob(Store& store, std::string key, std::uint64_t size) {
    co_return co_await store.read_blob(key, 0, size);
  }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
};

TEST_P(LogReplayTest, ReachesTheStateOfTheRelease) {
  const path& root = directory_.get_path();
  const std::string command =
      fmt::format("tar --extract --file '{}' --directory '{}'", GetParam().string(), root.string());
  ASSERT_EQ(std::system(command.c_str()), 0) << command;
  for (const SetId set_id : {1, 2}) {
    SCOPED_TRACE(fmt::format("set_id={}", set_id));
    const DataDirectory saved(loop_, root / "sets" / std::to_string(set_id));
    const DataDirectory replayed(loop_, root / fmt::format("replayed-{}", set_id));
    ASSERT_NO_FATAL_FAILURE(replay_log(set_id, *saved.engine, *replayed.engine));
    const Records expected_records = read_records(*saved.engine);
    ASSERT_GT(expected_records.size(), 100);
    fmt::print("set_id={} entry_count={} record_count={}\n", set_id, replayed.engine->get_last_index(),
               expected_records.size());
    Records actual_records = read_records(*replayed.engine);
    for (const auto& [key, expected_value] : expected_records) {
      const auto record = actual_records.extract(key);
      EXPECT_EQ(record ? std::optional(record.mapped()) : std::nullopt, expected_value)
          << "key=" << escape_name(key);
    }
    EXPECT_THAT(actual_records, testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, LogReplayTest,
                         testing::ValuesIn(std::set<path>(directory_iterator(SHOAL_LOG_FIXTURE_DIRECTORY),
                                                          {})));

}  // namespace
}  // namespace shoal
