// The operations that clients called, with their results and their order in real time.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "client/types.h"

namespace shoal::simulation {

enum class OperationType : std::uint8_t {
  kCreate,  // Of any file type.
  kLink,
  kUnlink,
  kRemoveDirectory,
  kChangeMode,
  kSetExtendedAttribute,
  kRename,
  kLookup,
  kGetAttributes,
  kReadSymlink,
  kGetExtendedAttributes,
  kList,
  kRead,
  kWrite,
  kPunchHole,  // Its content is zeros.
  kAppend,
  kTruncate,
};
constexpr std::size_t kOperationTypeCount = 17;
constexpr std::uint32_t kInitialPermissions = 0755;

// The return order of an operation whose client was killed. It may take effect at any later time.
constexpr std::uint64_t kNeverReturned = UINT64_MAX;

struct Operation {
  [[nodiscard]] bool has_returned() const { return return_order != kNeverReturned; }
  // An operation that timed out has taken effect before its return, or never does.
  [[nodiscard]] bool is_indeterminate() const { return !has_returned() || code == ErrorCode::kTimeout; }
  [[nodiscard]] bool is_mutation() const;
  [[nodiscard]] bool is_write() const {
    return type == OperationType::kWrite || type == OperationType::kPunchHole;
  }
  [[nodiscard]] std::string describe() const;

  std::uint32_t id = 0;  // Starts at 1. A created file has it as its uid.
  int client_index = 0;  // A client calls one operation at a time.
  OperationType type = OperationType::kLookup;

  Location location;
  Location destination;  // kRename.
  RenameMode rename_mode = RenameMode::kReplace;
  InodeId inode_id = 0;         // The argument; for kCreate, set by assign_created_inode_ids.
  std::uint32_t file_type = 0;  // kCreate.
  std::uint64_t offset = 0;     // The size of kTruncate, and the result of kAppend.
  std::uint64_t length = 0;     // kRead.
  std::string content;          // File data or a symlink target, written or read.

  std::uint32_t permissions = 0;  // kChangeMode.
  std::string attribute_name;     // These three are of kSetExtendedAttribute.
  std::optional<std::string> attribute_value;
  ExtendedAttributeMode attribute_mode{};
  bool is_path_step = false;  // Uses resolve or get_permissions, which do not report a directory's parent.
  bool keeps_file_open = false;

  std::uint64_t call_order = 0;
  std::uint64_t return_order = kNeverReturned;
  Duration call_time{0};
  Duration return_time{0};
  ErrorCode code = ErrorCode::kTimeout;
  Attributes attributes;                                   // kCreate, kLookup and kGetAttributes.
  std::map<std::string, InodeId> entries;                  // kList.
  std::map<std::string, std::string> extended_attributes;  // kGetExtendedAttributes.
};

// Stands for every inode id that no client has seen together with its attributes.
constexpr InodeId kUnobservedInodeId = 0;
// A created file whose id is unobserved has this id plus the id of its operation.
constexpr InodeId kFirstPlaceholderInodeId = UINT64_MAX - UINT32_MAX;

class History {
 public:
  // The reference stays valid.
  Operation& record_call(Operation operation, Duration now);
  void record_return(Operation& operation, ErrorCode code, Duration now);
  // Makes `read` indeterminate, so that the model does not have to explain its result.
  void discard_result(const Operation& read) { operations_[read.id - 1].code = ErrorCode::kTimeout; }

  // The number of mutations that have ended without a known outcome.
  [[nodiscard]] std::size_t get_indeterminate_count() const { return indeterminate_count_; }

  // Finds the inode that each kCreate made, from the uids that clients saw, and replaces unobserved ids
  // in listings. Fails if one creation made two inodes or two creations made one.
  Status assign_created_inode_ids();

  [[nodiscard]] const std::deque<Operation>& get_operations() const { return operations_; }

 private:
  std::deque<Operation> operations_;
  std::uint64_t last_order_ = 0;
  std::size_t indeterminate_count_ = 0;
};

}  // namespace shoal::simulation
