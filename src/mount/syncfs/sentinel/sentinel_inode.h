// A file that exists only in the kernel, and whose inode is dirty (journal/syncfs.md).
//
// The kernel writes a dirty inode back with a SETATTR, and syncfs waits for the reply. Without the writeback
// cache, only generic_file_direct_write marks a FUSE inode dirty, if the size is below the end of its write
// after it has invalidated the written pages. So SentinelFile and SentinelInode take these steps:
// 1. A direct write from page 0 extends the file into page 2. Its WRITE stays unanswered.
// 2. A READ caches page 0, and an unanswered one locks page 1. The WRITE is answered, so the writer removes
//    page 0 and waits for page 1. An unanswered READ then locks page 0.
//    A kernel that also invalidates the pages before it raises the size has not raised it yet. Then the READ
//    of page 1 is answered, so the writer raises the size and waits for page 0.
// 3. An empty reply to a READ of page 2 lowers the size.
// 4. The READs are answered. The writer raises the size again, which proves that the inode is dirty.
//
// Invariant: a dirty sentinel has a mapping in a SentinelWriter, whose removal writes it back. The
// kernel prints a warning, or panics, if it evicts a dirty FUSE inode.
//
// With the mount option sync, the write ends with an fsync, which would clean the inode. So with
// `skips_fsync`, an invalid reply to a GETATTR marks the inode as bad before step 4. fuse_fsync then fails at
// once, but fuse_write_inode still sends its SETATTR. A bad inode refuses ioctl, so a LOOKUP requests step 4.
#pragma once

#include <linux/fuse.h>

#include <array>
#include <cerrno>
#include <string_view>

#include "base/runtime/file_descriptor.h"
#include "mount/dentries/node_table.h"
#include "mount/syncfs/sentinel/sentinel_writer.h"

namespace shoal {

// An own thread finds it by its private name. No application can watch it for events.
constexpr NodeId kSentinelDirectoryId = kSentinelBit;

// Makes the write of step 1. Returns an error number or 0.
int write_sentinel(const FileDescriptor& file);
// Modifies the page through a mapping, until its writeback has an unanswered WRITE. Returns an error number
// or 0.
int modify_first_page(const FileDescriptor& file);

// The mapping that the invariant requires. Every member function blocks, and so does the destructor.
// The thread must not have the FUSE device open; see sentinel_holder.h.
class SentinelFile {
 public:
  // `node_id` has kSentinelBit and has not been used. `directory` must outlive this object.
  SentinelFile(const FileDescriptor& directory, NodeId node_id);

  // Call one of these once. They return an error number or 0.
  int make_dirty(bool skips_fsync);
  // Makes the inode dirty and writes it back. The kernel reports the error of that SETATTR to the next
  // syncfs.
  int write_back_inode(bool skips_fsync);
  // Queues the WRITE of a modified page, which the SentinelInode answers at its destruction. The inode stays
  // clean.
  int start_page_writeback();

 private:
  [[nodiscard]] FileDescriptor open_file(int flags) const;
  int run_steps(const FileDescriptor& file, bool skips_fsync);

  const FileDescriptor& directory_;
  NodeId node_id_;
  FileDescriptor file_;  // Read-only, so that it does not prevent a read-only remount.
  int open_error_number_;
  SentinelWriter writer_process_;
};

// Answers the requests for one sentinel, or for their directory.
class SentinelInode {
 public:
  static constexpr int kPageCount = 2;  // Before the write.

  // `device` is the descriptor from which the requests are read.
  SentinelInode(int device, NodeId node_id, int writeback_error_number = 0)
      : device_(device), node_id_(node_id), writeback_error_number_(writeback_error_number) {}
  SentinelInode(const SentinelInode&) = delete;
  SentinelInode& operator=(const SentinelInode&) = delete;
  // Answers the remaining requests. A SETATTR stays unanswered until then.
  ~SentinelInode();

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  // True once the SETATTR has arrived.
  [[nodiscard]] bool has_writeback_begun() const { return has_writeback_begun_; }
  // The request's body follows `header`.
  void handle_request(const fuse_in_header& header);
  void finish_writeback();

 private:
  // These have no effect if `request_id` is 0, and set it to 0.
  void send_reply(std::uint64_t& request_id, std::string_view body, int error_number = 0) const;
  template <typename Body>
  void send_struct(std::uint64_t& request_id, const Body& body) const {
    send_reply(request_id, {reinterpret_cast<const char*>(&body), sizeof(body)});
  }
  [[nodiscard]] fuse_attr get_attributes() const;
  void handle_read(std::uint64_t request_id, std::uint64_t page_index);
  void send_page(std::uint64_t& request_id) const;
  void finish_steps();
  // Some kernels remove a bad inode from the inode hash table, and then do not write it back.
  [[nodiscard]] bool is_hashed() const;

  int device_;
  NodeId node_id_;
  int writeback_error_number_;
  bool is_bad_ = false;
  bool holds_page_writeback_ = false;
  bool has_read_first_page_ = false;
  bool has_finished_steps_ = false;
  bool has_writeback_begun_ = false;
  // The unanswered requests, or 0.
  std::uint64_t ioctl_request_id_ = 0;
  std::uint64_t write_request_id_ = 0;
  std::array<std::uint64_t, kPageCount> read_request_ids_{};
  std::uint64_t setattr_request_id_ = 0;
};

}  // namespace shoal
