#include "simulation/namespace_workload.h"

#include <algorithm>
#include <numeric>

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr std::uint64_t kMaxContentLength = 24;
constexpr std::uint64_t kMaxChunkIndex = 3;
constexpr std::uint64_t kMaxDistanceFromBoundary = 32;
constexpr std::size_t kMaxDirectoryCount = 6;
constexpr std::size_t kHotReadCount = 3;

}  // namespace

NamespaceWorkload::NamespaceWorkload(simulator::Random& random)
    : random_(random),
      name_count_(random.generate_between(2, 8)),
      max_chunk_index_(random.generate_between(0, kMaxChunkIndex)),
      directory_probability_(random.choose_value({0.05, 0.3, 0.8})),
      focus_probability_(random.choose_value({0.0, 0.5, 0.9})),
      hot_read_probability_(random.choose_value({0.0, 0.2, 0.6})),
      open_file_probability_(random.choose_value({0.0, 0.0, 0.3, 0.9})) {
  for (std::uint64_t& weight : weights_) weight = random.choose_value({0, 1, 2, 8});
  // Races on file data need long-lived files, and races on the tree need several directories.
  if (const std::uint64_t emphasis = random.generate_below(4); emphasis == 0) {
    for (const OperationType type : {kRead, kRead, kWrite, kWrite, kAppend, kTruncate})
      get_weight(type) += random.choose_value({2, 30});
    focus_probability_ = 0.95;
    max_chunk_index_ = random.generate_between(1, 2);
  } else if (emphasis == 1) {
    for (const OperationType type : {kCreate, kRename, kRemoveDirectory, kList})
      get_weight(type) += random.choose_value({5, 30});
  }
  for (const OperationType type : {kCreate, kCreate, kUnlink, kRename, kLookup, kList, kRead}) {
    ++get_weight(type);
  }
}

void NamespaceWorkload::change_focus() {
  focus_ = random_.generate();
  hot_reads_.clear();
}

Operation NamespaceWorkload::generate_hot_read() {
  if (hot_reads_.size() >= kHotReadCount && !random_.generate_bool(0.02))
    return random_.choose_element(hot_reads_);
  if (hot_reads_.size() >= kHotReadCount) hot_reads_.erase(hot_reads_.begin());
  const Operation read = generate_arguments(random_.choose_value({kLookup, kLookup, kGetAttributes, kRead}));
  return hot_reads_.emplace_back(read.is_mutation() ? generate_arguments(kLookup) : read);
}

Operation NamespaceWorkload::generate_operation(InodeId open_inode_id) {
  if (random_.generate_bool(hot_read_probability_)) return generate_hot_read();
  Operation operation = generate_arguments(choose_type());
  if (operation.type < kRead || operation.type == kTruncate || !random_.generate_bool(open_file_probability_))
    return operation;
  operation.keeps_file_open = true;
  if (open_inode_id != 0) operation.inode_id = open_inode_id;
  if (operation.type == kRead) {
    if (random_.generate_bool()) operation.offset = last_read_end_;
    last_read_end_ = operation.offset + operation.length;
  }
  return operation;
}

Operation NamespaceWorkload::generate_arguments(OperationType type) {
  const bool prefers_directory = random_.generate_bool(directory_probability_);
  Operation operation{.type = type};
  switch (operation.type) {
    case kCreate:
      if (prefers_directory && list_known_entries(S_IFDIR).size() < kMaxDirectoryCount)
        return generate_creation(S_IFDIR);
      return generate_creation(random_.generate_bool(0.1) ? S_IFLNK : S_IFREG);
    case kRename:
      operation.destination = choose_any_location();
      operation.rename_mode = random_.generate_bool(0.3) ? RenameMode::kNoReplace : RenameMode::kReplace;
      [[fallthrough]];
    case kLookup:
      operation.is_path_step = type == kLookup && random_.generate_bool();
      operation.location = choose_existing_location(prefers_directory ? S_IFDIR : 0);
      return operation;
    case kUnlink:
    case kRemoveDirectory:
      operation.location = choose_existing_location(operation.type == kUnlink ? 0 : S_IFDIR);
      return operation;
    case kList:
      operation.inode_id = choose_directory();
      return operation;
    case kChangeMode:
      operation.permissions = random_.generate_below(01000);
      [[fallthrough]];
    case kGetAttributes:
      operation.is_path_step = type == kGetAttributes && prefers_directory && random_.generate_bool();
      operation.inode_id = choose_inode(prefers_directory ? S_IFDIR : S_IFREG);
      break;
    case kSetExtendedAttribute:
      operation.attribute_name = random_.generate_bool() ? "user.a" : "user.b";
      if (random_.generate_bool(0.8)) operation.attribute_value = generate_content();
      operation.attribute_mode =
          static_cast<ExtendedAttributeMode>(operation.attribute_value ? random_.generate_below(3) : 0);
      [[fallthrough]];
    case kGetExtendedAttributes:
      operation.inode_id = choose_inode(prefers_directory ? S_IFDIR : S_IFREG);
      break;
    case kReadSymlink:
      operation.inode_id = choose_inode(S_IFLNK);
      break;
    case kLink:
      operation.location = choose_any_location();
      operation.inode_id = choose_inode(S_IFREG);
      break;
    case kWrite:
    case kPunchHole:
    case kAppend:
      operation.content = generate_content();
      if (type == kPunchHole) std::ranges::fill(operation.content, '\0');
      [[fallthrough]];
    case kRead:
    case kTruncate:
      operation.inode_id = choose_inode(S_IFREG);
      operation.offset = choose_offset();
      operation.length = random_.generate_between(1, 4 * kMaxDistanceFromBoundary);
      break;
  }
  return operation.inode_id == 0 ? generate_creation(S_IFREG) : operation;
}

Operation NamespaceWorkload::generate_creation(std::uint32_t file_type) {
  Operation operation{.type = kCreate, .location = choose_any_location(), .file_type = file_type};
  if (S_ISLNK(file_type) || (S_ISREG(file_type) && random_.generate_bool()))
    operation.content = generate_content();
  return operation;
}

void NamespaceWorkload::observe_result(const Operation& operation) {
  const bool is_ok = operation.code == ErrorCode::kOk;
  if (is_ok && (operation.type == kCreate || operation.type == kLookup)) {
    remember_entry({operation.location, operation.attributes.inode_id, operation.attributes.mode & S_IFMT});
  } else if (is_ok && operation.type == kLink) {
    remember_entry({operation.location, operation.inode_id, S_IFREG});
  } else if (is_ok || (operation.type == kLookup && operation.code == ErrorCode::kNotFound)) {
    const auto moved = std::ranges::find(known_entries_, operation.location, &KnownEntry::location);
    if (moved == known_entries_.end()) return;
    const KnownEntry entry{operation.destination, moved->inode_id, moved->file_type};
    known_entries_.erase(moved);
    if (operation.type == kRename) remember_entry(entry);
  }
}

void NamespaceWorkload::remember_entry(const KnownEntry& entry) {
  std::erase_if(known_entries_,
                [&entry](const KnownEntry& known) { return known.location == entry.location; });
  known_entries_.push_back(entry);
}

std::vector<Operation> NamespaceWorkload::list_covering_reads(const Attributes& file) {
  constexpr std::uint64_t kMargin = 512;
  std::vector<Operation> reads;
  for (std::uint64_t boundary = 0; boundary <= file.size + kMargin; boundary += kChunkSize) {
    reads.push_back({.type = kRead,
                     .inode_id = file.inode_id,
                     .offset = boundary - std::min(boundary, kMargin),
                     .length = 2 * kMargin});
  }
  return reads;
}

std::vector<NamespaceWorkload::KnownEntry> NamespaceWorkload::list_known_entries(
    std::uint32_t file_type) const {
  std::vector<KnownEntry> entries = known_entries_;
  std::erase_if(entries,
                [=](const KnownEntry& entry) { return file_type != 0 && entry.file_type != file_type; });
  return entries;
}

OperationType NamespaceWorkload::choose_type() {
  std::uint64_t position = random_.generate_below(std::reduce(weights_.begin(), weights_.end()));
  std::size_t index = 0;
  while (position >= weights_.at(index)) position -= weights_.at(index++);
  return static_cast<OperationType>(index);
}

const NamespaceWorkload::KnownEntry& NamespaceWorkload::choose_entry(const std::vector<KnownEntry>& entries) {
  if (!random_.generate_bool(focus_probability_)) return random_.choose_element(entries);
  return *std::ranges::min_element(entries, {},
                                   [this](const KnownEntry& entry) { return entry.inode_id * focus_; });
}

InodeId NamespaceWorkload::choose_inode(std::uint32_t file_type) {
  const std::vector<KnownEntry> entries = list_known_entries(file_type);
  return entries.empty() ? 0 : choose_entry(entries).inode_id;
}

InodeId NamespaceWorkload::choose_directory() {
  const InodeId directory_id = choose_inode(S_IFDIR);
  return directory_id == 0 || random_.generate_bool(0.3) ? kRootInodeId : directory_id;
}

Location NamespaceWorkload::choose_any_location() {
  return {choose_directory(), std::string(1, static_cast<char>('a' + random_.generate_below(name_count_)))};
}

Location NamespaceWorkload::choose_existing_location(std::uint32_t file_type) {
  const std::vector<KnownEntry> entries = list_known_entries(file_type);
  if (entries.empty() || random_.generate_bool(0.3)) return choose_any_location();
  return (random_.generate_bool(0.3) ? choose_entry(entries) : random_.choose_element(entries)).location;
}

std::uint64_t NamespaceWorkload::choose_offset() {
  const std::uint64_t boundary = random_.generate_between(0, max_chunk_index_) * kChunkSize;
  return random_.generate_between(boundary - std::min(boundary, kMaxDistanceFromBoundary),
                                  boundary + kMaxDistanceFromBoundary);
}

std::string NamespaceWorkload::generate_content() {
  std::string content(random_.generate_between(1, kMaxContentLength), '\0');
  for (char& byte : content) byte = static_cast<char>('a' + random_.generate_below(26));
  return content;
}

}  // namespace shoal::simulation
