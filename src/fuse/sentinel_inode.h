// A file that exists only in the kernel, and whose inode is dirty (journal/syncfs.md).
//
// The kernel writes a dirty inode back with a SETATTR, and syncfs waits for the reply. Without the writeback
// cache, only generic_file_direct_write marks a FUSE inode dirty, if the size is below the end of its write
// after it has invalidated the written pages. So make_sentinel_dirty and SentinelInode take these steps:
// 1. A direct write extends the file from one page into a second one. Its WRITE stays unanswered.
// 2. A READ locks the first page. The WRITE is answered, so the writer raises the size and waits for the
// page.
// 3. An empty reply to a READ of the second page lowers the size.
// 4. The first READ is answered. The writer raises the size again, which proves that the inode is dirty.
// An unanswered RELEASE then keeps the inode in memory. Unlike a descriptor, it does not make umount fail.
//
// With the mount option sync, the write ends with an fsync, which would clean the inode. So with
// `skips_fsync`, an invalid reply to a GETATTR marks the inode as bad before step 4. fuse_fsync then fails at
// once, but fuse_write_inode still sends its SETATTR. A bad inode refuses ioctl, so a LOOKUP requests step 4.
#pragma once

#include <linux/fuse.h>

#include <cerrno>
#include <string_view>

#include "fuse/node_table.h"
#include "runtime/file_descriptor.h"

namespace shoal {

// An own thread finds it by its private name. No application can watch it for events.
constexpr NodeId kSentinelDirectoryId = kSentinelBit;

// These block, need a `node_id` with kSentinelBit that has not been used, and return an error number or 0.
int make_sentinel_dirty(const FileDescriptor& sentinel_directory, NodeId node_id, bool skips_fsync);
// Makes a sentinel dirty and writes it back. The kernel reports the error of that SETATTR to the next syncfs.
int write_back_sentinel(const FileDescriptor& sentinel_directory, NodeId node_id, bool skips_fsync);

// Answers the requests for one sentinel, or for their directory.
class SentinelInode {
 public:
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
  void finish_steps();
  // Some kernels remove a bad inode from the inode hash table, and then do not write it back.
  [[nodiscard]] bool is_hashed() const;

  int device_;
  NodeId node_id_;
  int writeback_error_number_;
  bool is_bad_ = false;
  bool has_finished_steps_ = false;
  bool has_writeback_begun_ = false;
  // The unanswered requests, or 0.
  std::uint64_t ioctl_request_id_ = 0;
  std::uint64_t write_request_id_ = 0;
  std::uint64_t read_request_id_ = 0;
  std::uint64_t release_request_id_ = 0;
  std::uint64_t setattr_request_id_ = 0;
};

}  // namespace shoal
