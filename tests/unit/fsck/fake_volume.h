// Replica sets that answer fsck's requests from one editable table of records.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>

#include "proto/set_service.pb.h"
#include "protocol/volume_layout.h"
#include "simulator/simulation.h"
#include "state/namespace/keys.h"
#include "tools/fsck/report.h"

namespace shoal {

// Starts with a wide, empty root directory. The add_ methods keep the volume consistent.
class FakeVolume {
 public:
  static constexpr SetId kSetCount = 4;

  FakeVolume();

  InodeId add_directory(InodeId parent_id, const std::string& name, pb::Spread spread);
  // The file has one extent of `size` bytes, unless that is 0.
  InodeId add_file(InodeId parent_id, const std::string& name, std::uint32_t size = 100);
  void add_chunk(InodeId inode_id, ChunkIndex chunk_index);
  void add_entry(InodeId parent_id, const std::string& name, InodeId inode_id,
                 std::uint32_t file_type = S_IFREG);
  void remove_entry(InodeId parent_id, const std::string& name);
  // Returns its key.
  std::string add_intent();

  [[nodiscard]] pb::Inode get_inode(InodeId inode_id) const;
  void edit_inode(InodeId inode_id, const std::function<void(pb::Inode&)>& edit);
  void edit_attributes(InodeId inode_id, const std::function<void(pb::Attributes&)>& edit);
  [[nodiscard]] std::string get_blob_key(InodeId inode_id) const;

  std::map<std::string, std::string>& get_records() { return records_; }
  pb::SetDescription& get_description(SetId set_id) { return descriptions_[set_id]; }
  EventLoop& get_loop() { return transport_.get_loop(); }
  void set_last_id(std::uint64_t last_id) { last_id_ = last_id; }
  // Calls `mutate` before each request is answered, and advances the sets' clock as mutations do.
  void set_load(std::function<void()> mutate) { mutate_ = std::move(mutate); }

  // Checks ownership and the namespace.
  FsckReport run_fsck(FsckOptions options = {.page_size = 7, .bucket_count = 64});

 private:
  [[nodiscard]] std::string get_entry_key(InodeId parent_id, const std::string& name) const;
  void change_entry_count(InodeId directory_id, int difference);
  InodeId add_inode(InodeId parent_id, const std::string& name, pb::Inode inode);
  void add_extent(pb::Chunk& chunk, Slot slot, std::uint32_t size);
  pb::SetResponse handle_request(SetId set_id, const pb::SetRequest& request);
  void scan_records(SetId set_id, const pb::ScanRecords& request, pb::SetResponse& response) const;

  simulator::Simulation simulation_{1};
  Transport& transport_;
  VolumeLayout layout_;
  std::map<std::string, std::string> records_;
  std::map<SetId, pb::SetDescription> descriptions_;
  std::function<void()> mutate_;
  std::uint64_t last_id_ = kRootInodeId;
  Timestamp clock_ = 1;
};

}  // namespace shoal
