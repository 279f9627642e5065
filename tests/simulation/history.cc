#include "simulation/history.h"

#include "base/common/escape.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

std::string describe_location(const Location& location) {
  return fmt::format("{:x}/{}", location.directory_id, location.name);
}

std::string describe_offset(std::uint64_t offset) {
  return offset < kChunkSize ? fmt::to_string(offset)
                             : fmt::format("{}M+{}", offset / kChunkSize, offset % kChunkSize);
}

std::string describe_content(std::string_view content) {
  // Shows a run of zeros as its length in braces.
  std::string text;
  while (!content.empty()) {
    const bool is_zero = content.front() == '\0';
    const std::string_view run =
        content.substr(0, is_zero ? content.find_first_not_of('\0') : content.find('\0'));
    text += is_zero ? fmt::format("{{{}}}", run.size()) : escape_name(run);
    content.remove_prefix(run.size());
  }
  return fmt::format("\"{}\"", text);
}

std::string describe_call(const Operation& operation) {
  const std::string location = describe_location(operation.location);
  const std::string offset = describe_offset(operation.offset);
  const std::string content = describe_content(operation.content);
  const InodeId inode_id = operation.inode_id;
  switch (operation.type) {
    case kCreate:
      if (S_ISDIR(operation.file_type)) return fmt::format("mkdir {}", location);
      return fmt::format("{} {} {}", S_ISLNK(operation.file_type) ? "symlink" : "create", location, content);
    case kLink:
      return fmt::format("link {:x} {}", inode_id, location);
    case kUnlink:
      return "unlink " + location;
    case kRemoveDirectory:
      return "rmdir " + location;
    case kChangeMode:
      return fmt::format("chmod {:x} {:o}", inode_id, operation.permissions);
    case kSetExtendedAttribute:
      return fmt::format("setxattr {:x} {}={} mode={}", inode_id, operation.attribute_name,
                         operation.attribute_value.value_or("(removed)"),
                         fmt::underlying(operation.attribute_mode));
    case kGetExtendedAttributes:
      return fmt::format("getxattrs {:x}", inode_id);
    case kPunchHole:
      return fmt::format("punch {:x} offset={} length={}", inode_id, offset, operation.content.size());
    case kRename:
      return fmt::format("rename {} {}{}", location, describe_location(operation.destination),
                         operation.rename_mode == RenameMode::kNoReplace ? " NOREPLACE" : "");
    case kLookup:
      return (operation.is_path_step ? "resolve " : "lookup ") + location;
    case kGetAttributes:
      return fmt::format("getattr {:x}", inode_id);
    case kReadSymlink:
      return fmt::format("readlink {:x}", inode_id);
    case kList:
      return fmt::format("list {:x}", inode_id);
    case kRead:
      return fmt::format("read {:x} offset={} length={}", inode_id, offset, operation.length);
    case kWrite:
      return fmt::format("write {:x} offset={} {}", inode_id, offset, content);
    case kAppend:
      return fmt::format("append {:x} {}", inode_id, content);
    case kTruncate:
      return fmt::format("truncate {:x} size={}", inode_id, offset);
  }
  return {};
}

std::string describe_result(const Operation& operation) {
  if (operation.is_indeterminate()) return "unknown";
  if (operation.code != ErrorCode::kOk) return Error{operation.code, {}}.to_string();
  const Attributes& attributes = operation.attributes;
  std::string text = "ok";
  if (attributes.inode_id != 0) {
    text += fmt::format(" {:x} mode={:o} links={} size={} parent={:x}", attributes.inode_id, attributes.mode,
                        attributes.link_count, describe_offset(attributes.size), attributes.parent_id);
  }
  if (operation.type == kRead || operation.type == kReadSymlink)
    text += " " + describe_content(operation.content);
  if (operation.type == kAppend) text += " offset=" + describe_offset(operation.offset);
  for (const auto& [name, value] : operation.extended_attributes) text += fmt::format(" {}={}", name, value);
  for (const auto& [name, inode_id] : operation.entries) text += fmt::format(" {}={:x}", name, inode_id);
  return text;
}

}  // namespace

bool Operation::is_mutation() const { return type <= kRename || type >= kWrite; }

std::string Operation::describe() const {
  using Seconds = std::chrono::duration<double>;
  return fmt::format("#{} client {} [{:.6f}, {:.6f}] {}{} -> {}", id, client_index,
                     Seconds(call_time).count(), has_returned() ? Seconds(return_time).count() : INFINITY,
                     describe_call(*this), keeps_file_open ? " (open file)" : "", describe_result(*this));
}

Operation& History::record_call(Operation operation, Duration now) {
  operation.id = operations_.size() + 1;
  operation.call_order = ++last_order_;
  operation.call_time = now;
  return operations_.emplace_back(std::move(operation));
}

void History::record_return(Operation& operation, ErrorCode code, Duration now) {
  operation.code = code;
  if (code == ErrorCode::kTimeout && operation.is_mutation()) ++indeterminate_count_;
  operation.return_order = ++last_order_;
  operation.return_time = now;
}

Status History::assign_created_inode_ids() {
  std::map<InodeId, std::uint32_t> creator_ids;
  for (const Operation& operation : operations_) {
    const auto [inode_id, creator_id] = std::pair(operation.attributes.inode_id, operation.attributes.uid);
    if (inode_id == 0 || inode_id == kRootInodeId) continue;
    if (creator_id == 0 || creator_id > operations_.size()) {
      return make_error(ErrorCode::kIo, "no operation created uid={}:\n  {}", creator_id,
                        operation.describe());
    }
    Operation& creator = operations_[creator_id - 1];
    const Operation& first_creator = operations_[creator_ids.emplace(inode_id, creator_id).first->second - 1];
    if (&first_creator != &creator) {
      return make_error(ErrorCode::kIo, "inode id {:x} was issued twice:\n  {}\n  {}", inode_id,
                        first_creator.describe(), creator.describe());
    }
    if (const InodeId other_id = std::exchange(creator.inode_id, inode_id);
        other_id != 0 && other_id != inode_id) {
      return make_error(ErrorCode::kIo, "one operation created inodes {:x} and {:x}:\n  {}", other_id,
                        inode_id, creator.describe());
    }
  }
  for (Operation& operation : operations_) {
    if (operation.type == kCreate && operation.inode_id == 0)
      operation.inode_id = kFirstPlaceholderInodeId + operation.id;
    for (auto& [name, inode_id] : operation.entries) {
      if (!creator_ids.contains(inode_id)) inode_id = kUnobservedInodeId;
    }
  }
  return {};
}

}  // namespace shoal::simulation
