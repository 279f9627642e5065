#include "protocol/placement.h"

#include <algorithm>
#include <array>
#include <string>

#include "base/common/big_endian.h"
#include "base/common/escape.h"
#include "base/common/hash.h"

namespace shoal {

namespace {

constexpr std::array<std::string_view, 6> kTemporarySuffixes = {".tmp",     ".temp", ".part",
                                                                ".partial", ".lock", "~"};
// The dot and the six characters that mkstemp fills in.
constexpr std::size_t kRandomSuffixLength = 7;

}  // namespace

std::string_view strip_temporary_affixes(std::string_view name) {
  for (const std::string_view suffix : kTemporarySuffixes) {
    if (name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  if (name.size() > 1 + kRandomSuffixLength && name.front() == '.' &&
      name.rfind('.') == name.size() - kRandomSuffixLength) {
    return name.substr(1, name.size() - 1 - kRandomSuffixLength);
  }
  return name;
}

std::uint64_t hash_name(InodeId directory_id, std::string_view name) {
  const std::uint64_t hash = hash_bytes(name, directory_id);
  const std::string_view final_name = strip_temporary_affixes(name);
  if (final_name.size() == name.size()) return hash;
  return get_first_hash(get_slot(hash_bytes(final_name, directory_id))) | (hash & (get_first_hash(1) - 1));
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

const pb::EntryName* find_locked_name(const pb::Step& step) {
  return step.has_hold_entry() ? &step.hold_entry().name() : find_entry_name(step);
}

Slot get_step_slot(const pb::Step& step) {
  if (const pb::EntryName* name = find_locked_name(step)) return get_entry_slot(*name);
  switch (step.action_case()) {
    case pb::Step::kCreateInode:
      return step.create_inode().slot() % kSlotCount;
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
