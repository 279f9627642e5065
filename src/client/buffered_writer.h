// The writes of one session to one file, shared by its handles.
//
// The first write goes straight through, so a file that is written once costs no lease. The second asks for
// the write lease. While that is valid, writes are collected into runs of about one chunk and saved in the
// background, in bounded memory. A recall saves them and releases the lease.
//
// Invariant: buffered writes exist only while lease_id_ != 0, and are sent with that id, so a server
// refuses them if it has fenced the lease.
#pragma once

#include <list>
#include <memory>
#include <string>

#include "client/file_writer.h"

namespace shoal {

class BufferedWriter : public std::enable_shared_from_this<BufferedWriter> {
 public:
  BufferedWriter(Session& session, InodeId inode_id);
  BufferedWriter(const BufferedWriter&) = delete;
  BufferedWriter& operator=(const BufferedWriter&) = delete;
  ~BufferedWriter();

  // Without `offset`, appends as FileWriter::append does. Returns the offset.
  Task<Result<std::uint64_t>> write(std::optional<std::uint64_t> offset, Bytes content,
                                    std::optional<std::uint64_t> expected_size = {});
  Task<Status> allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode);
  // Returns once the writes that were buffered before the call are saved or lost.
  Task<> flush();

  // Requests that carry it do not recall this session's own lease. 0 without a lease.
  [[nodiscard]] std::uint64_t get_lease_id() const { return lease_id_; }
  void handle_recall(std::uint64_t lease_id);

  void add_handle() { ++handle_count_; }
  void remove_handle();

  // Counts the buffered writes that could not be saved. get_last_error describes the latest.
  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }
  [[nodiscard]] const Error& get_last_error() const { return last_error_; }

 private:
  struct PendingRun {
    std::uint64_t id;
    std::uint64_t offset;
    std::uint64_t end;
  };

  [[nodiscard]] bool may_buffer() const;
  Task<Result<std::uint64_t>> write_through(std::optional<std::uint64_t> offset, Bytes content,
                                            std::optional<std::uint64_t> expected_size);
  void buffer(std::uint64_t offset, Bytes content, bool is_append);
  void submit_open_run();
  void submit(std::uint64_t offset, Bytes content);
  Task<> save_run(std::list<PendingRun>::iterator run, Bytes content);
  void request_release();
  // Owns the writer, which may outlive its handles, until the lease is released.
  static Task<> hold_lease(std::shared_ptr<BufferedWriter> writer);
  Task<> renew_lease();
  Task<> release_lease();

  Session& session_;
  InodeId inode_id_;
  FileWriter file_;
  std::size_t handle_count_ = 0;
  std::size_t direct_write_count_ = 0;  // In flight.
  bool has_written_ = false;
  bool is_acquiring_ = false;

  std::uint64_t lease_id_ = 0;
  std::uint64_t recalled_lease_id_ = 0;  // A recall can overtake its grant.
  MonotonicTime lease_expiry_time_;
  MonotonicTime last_write_time_;
  bool is_releasing_ = false;
  bool has_failed_run_ = false;  // Under the current lease.
  std::uint64_t file_size_ = 0;  // Including buffered writes.

  std::uint64_t open_run_offset_ = 0;
  std::string open_run_;
  std::list<PendingRun> pending_runs_;
  std::uint64_t last_run_id_ = 0;
  std::uint64_t error_count_ = 0;
  Error last_error_;
  Notifier changed_;
  Notifier release_requested_;
  TaskScope tasks_;
};

}  // namespace shoal
