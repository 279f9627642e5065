// A writer whose bursts are buffered, and the content that it has written.
#pragma once

#include <set>

#include "client/data/write_queue.h"
#include "simulation/failure.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {

class TailTestBed : public TestBed {
 public:
  static constexpr Duration kWriterTimeout = 1min;

  TailTestBed(Simulation& simulation, int set_count)
      : TestBed(simulation, generate_cluster_options(simulation, set_count, kNeverWideningThreshold),
                kNoWorkers) {
    simulation.run_for(5s);
    file = run_call(writer.client.open_buffered_file(inode_id));
  }

  template <typename T>
  T run_call(Task<Result<T>> call) {
    return expect_value(get_simulation().run_task(std::move(call)), "a call");
  }
  Status try_write_record(std::size_t length) {
    const std::string record(length, static_cast<char>('a' + record_ends.size() % 26));
    SHOAL_TRY(get_simulation().run_task(file->write(expected.size(), Bytes(record))));
    record_ends.insert((expected += record).size());
    return {};
  }
  void write_record(std::size_t length) { expect_value(try_write_record(length), "write"); }
  std::size_t generate_length() {
    const bool is_large = get_simulation().get_random().generate_bool();
    return 1 + writer.client.get_router().get_loop().generate_random() % (is_large ? 700'000 : 100);
  }
  void write_random_records(int count) {
    for (int index = 0; index < count; ++index) write_record(generate_length());
  }
  [[nodiscard]] bool has_buffered_writes() const {
    return writer.client.get_write_queue(inode_id)->has_writes();
  }
  // Returns with a write that has just been buffered. A partition can have dropped the renewal of the watch,
  // and the client writes through until that request has timed out.
  void buffer_record() {
    for (const Duration deadline = get_simulation().now() + 2 * kWriterTimeout;
         get_simulation().now() < deadline;) {
      const Duration start_time = get_simulation().now();
      write_record(10);
      if (get_simulation().now() == start_time && has_buffered_writes()) return;
      get_simulation().run_for(100ms);
    }
    fail_scenario("no write was buffered");
  }
  Result<Bytes> try_read(Client& client) {
    return get_simulation().run_task(client.open_file(inode_id)->read(0, expected.size() + kMiB));
  }
  std::string read_content(Client& client) {
    return std::string(expect_value(try_read(client), "read").view());
  }
  void expect_incomplete(Client& client) {
    expect_true(try_read(client).code() == ErrorCode::kIo, "a read of an incomplete file did not fail");
  }
  // Returns the saved bytes, which must be whole writes.
  std::string accept_prefix() {
    run_call(get_client().accept_incomplete_file(inode_id, /*checked_uid=*/0));
    std::string actual = read_content(get_client());
    expect_true(expected.starts_with(actual) && record_ends.contains(actual.size()),
                "the file's {} bytes are not a prefix of whole writes", actual.size());
    return actual;
  }

  const ClientConnection writer = connect_client("writer", kWriterTimeout);
  const InodeId inode_id = create_unrecorded_file();
  std::unique_ptr<OpenFile> file;
  std::string expected;
  std::set<std::size_t> record_ends;
};

}  // namespace shoal::simulation
