#include "layout/placement.h"

#include <string>

#include "common/big_endian.h"
#include "common/escape.h"
#include "common/hash.h"

namespace shoal {

std::uint64_t hash_name(InodeId directory_id, std::string_view name) {
  return hash_bytes(name, directory_id);
}

Slot get_entry_slot(const pb::EntryName& name) {
  return get_slot(name.wide() ? hash_name(name.directory_id(), name.name()) : name.directory_id());
}

Slot get_chunk_slot(InodeId inode_id, ChunkIndex chunk_index) {
  if (chunk_index == 0) return get_slot(inode_id);
  std::string bytes;
  append_big_endian(bytes, chunk_index);
  return get_slot(hash_bytes(bytes, inode_id));
}

const pb::EntryName* find_entry_name(const pb::Step& step) {
  if (step.has_create_entry()) return &step.create_entry().name();
  if (step.has_insert_entry()) return &step.insert_entry().name();
  if (step.has_remove_entry()) return &step.remove_entry().name();
  return nullptr;
}

Slot get_step_slot(const pb::Step& step) {
  if (const pb::EntryName* name = find_entry_name(step)) return get_entry_slot(*name);
  switch (step.action_case()) {
    case pb::Step::kCreateDirectory:
      return step.create_directory().home_slot() % kSlotCount;
    case pb::Step::kRemoveDirectory:
      return get_slot(step.remove_directory());
    case pb::Step::kAddLink:
      return get_slot(step.add_link());
    case pb::Step::kDropLink:
      return get_slot(step.drop_link());
    case pb::Step::kSetParent:
      return get_slot(step.set_parent().directory_id());
    default:
      return get_slot(step.hold_parent());
  }
}

Status validate_name(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name has {} bytes; the limit is {}", name.size(),
                      kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos ||
      name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "invalid file name \"{}\"", escape_name(name));
  }
  return {};
}

}  // namespace shoal
