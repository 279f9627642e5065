#include "simulation/consistency_model.h"

#include <algorithm>
#include <span>

namespace shoal::simulation {
namespace {

using enum ErrorCode;
using enum OperationType;

bool is_namespace_mutation(const Operation& operation) { return operation.type <= kRename; }
bool is_missing(ErrorCode code) { return code == kNotFound || code == kStaleHandle; }

// True for a write that may end after any of its later chunks: it ran out of space.
bool may_stop_early(const Operation& operation) {
  return operation.type == kWrite && operation.code == kNoSpace;
}

// The part of a byte range that lies in one chunk.
struct ChunkPart {
  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }

  ChunkIndex chunk_index;
  std::uint64_t offset;  // In the file.
  std::uint64_t length;
};

std::vector<ChunkPart> split_into_chunks(std::uint64_t offset, std::uint64_t length) {
  std::vector<ChunkPart> parts;
  for (const std::uint64_t end = offset + length; offset < end; offset += parts.back().length) {
    parts.push_back({static_cast<ChunkIndex>(offset / kChunkSize), offset,
                     std::min(end - offset, kChunkSize - offset % kChunkSize)});
  }
  return parts;
}

std::string_view get_part_content(const Operation& operation, const ChunkPart& part) {
  return std::string_view(operation.content).substr(part.offset - operation.offset, part.length);
}

bool matches_attributes(const ReferenceFileSystem& file_system, const Operation& operation,
                        const ModelOptions& options) {
  const Attributes& attributes = operation.attributes;
  const ReferenceInode* inode = file_system.find_inode(attributes.inode_id);
  if (inode == nullptr || (inode->file_type | inode->permissions) != attributes.mode) return false;
  if (inode->link_count != attributes.link_count) return false;
  if (S_ISDIR(inode->file_type)) return operation.is_path_step || inode->parent_id == attributes.parent_id;
  return inode->size == attributes.size || (S_ISREG(inode->file_type) && !options.compares_file_sizes);
}

bool matches_listed_name(const ReferenceFileSystem& file_system, const Operation& listing,
                         const std::string& name) {
  const std::optional<InodeId> inode_id = file_system.find_entry({listing.inode_id, name});
  const auto listed = listing.entries.find(name);
  if (!inode_id || listed == listing.entries.end()) return !inode_id && listed == listing.entries.end();
  return listed->second == (*inode_id >= kFirstPlaceholderInodeId ? kUnobservedInodeId : *inode_id);
}

bool observe_listing(ModelState& state, const Operation& listing) {
  const auto partial = state.partial_listings.find(listing.id);
  const auto matches_entry = [&](const auto& entry) {
    return (partial != state.partial_listings.end() && partial->second.frozen_names.contains(entry.first)) ||
           matches_listed_name(state.file_system, listing, entry.first);
  };
  if (!std::ranges::all_of(listing.entries, matches_entry) ||
      !std::ranges::all_of(state.file_system.list_entries(listing.inode_id), matches_entry)) {
    return false;
  }
  state.partial_listings.erase(listing.id);
  return true;
}

bool observe_lookup(ModelState& state, const Operation& lookup, const ModelOptions& options) {
  const std::pair step(lookup.id, ChunkIndex{0});
  if (state.file_system.find_entry(lookup.location) == lookup.attributes.inode_id)
    state.read_steps.insert(step);
  return matches_attributes(state.file_system, lookup, options) && state.read_steps.erase(step) > 0;
}

bool observe_read(ModelState& state, const Operation& read, const ReferenceInode& inode) {
  // Includes the chunk in which a short read met the end of the file.
  const std::uint64_t observed_length = std::min(read.length, read.content.size() + 1);
  const std::vector<ChunkPart> parts = split_into_chunks(read.offset, observed_length);
  bool is_finished = read.content.size() <= read.length;
  for (const ChunkPart& part : parts) {
    const std::uint64_t length = std::min(part.length, inode.size - std::min(inode.size, part.offset));
    if (inode.content.read(part.offset, length) == get_part_content(read, part))
      state.read_steps.emplace(read.id, part.chunk_index);
    is_finished = is_finished && state.read_steps.contains({read.id, part.chunk_index});
  }
  if (is_finished)
    std::erase_if(state.read_steps, [&read](const auto& step) { return step.first == read.id; });
  return is_finished;
}

bool observe_failure(const ReferenceFileSystem& file_system, const Operation& operation) {
  if (operation.code == kNoSpace) {
    return operation.is_mutation() && operation.type != kUnlink && operation.type != kRemoveDirectory;
  }
  // These two also work on a removed inode, until it is freed.
  const bool changes_inode = operation.type == kChangeMode || operation.type == kSetExtendedAttribute;
  if (is_namespace_mutation(operation) && !(changes_inode && is_missing(operation.code))) {
    return file_system.find_errors(operation).contains(is_missing(operation.code) ? kNotFound
                                                                                  : operation.code);
  }
  if (!is_missing(operation.code)) return false;
  return operation.type == kLookup ? !file_system.find_entry(operation.location)
                                   : !file_system.is_linked(operation.inode_id);
}

// Returns the names in `directory_id` that `mutation` changes.
std::vector<std::string> list_changed_names(const ReferenceFileSystem& before,
                                            const ReferenceFileSystem& after, const Operation& mutation,
                                            InodeId directory_id) {
  std::vector<std::string> names;
  for (const Location& location : {mutation.location, mutation.destination}) {
    if (location.directory_id == directory_id && before.find_entry(location) != after.find_entry(location)) {
      names.push_back(location.name);
    }
  }
  return names;
}

// Replaces each transition by those in which `partial` includes or omits `mutation`.
void branch_on_listing(std::vector<Transition>& transitions, const ReferenceFileSystem& before,
                       const PartialListing& partial, const Operation& mutation) {
  if (transitions.empty()) return;
  const Operation& listing = *partial.listing;
  const std::vector<std::string> names =
      list_changed_names(before, transitions.front().state.file_system, mutation, listing.inode_id);
  if (names.empty()) return;
  const auto is_frozen = [&partial](const std::string& name) { return partial.frozen_names.contains(name); };
  // An indeterminate operation has left its client's sequence.
  const bool is_in_sequence = !mutation.is_indeterminate();
  const bool can_include = std::ranges::none_of(names, is_frozen) &&
                           !(is_in_sequence && partial.frozen_clients.contains(mutation.client_index));
  const bool can_omit = std::ranges::all_of(names, [&](const std::string& name) {
    return is_frozen(name) || matches_listed_name(before, listing, name);
  });
  for (Transition& transition : std::exchange(transitions, {})) {
    if (can_include) transitions.push_back(transition);
    if (!can_omit) continue;
    PartialListing& omitting = transition.state.partial_listings.at(listing.id);
    omitting.frozen_names.insert(names.begin(), names.end());
    if (is_in_sequence) omitting.frozen_clients.insert(mutation.client_index);
    transitions.push_back(std::move(transition));
  }
}

std::vector<Transition> list_namespace_transitions(const ModelState& state, const Operation& mutation) {
  if (!state.file_system.find_errors(mutation).empty()) return {};
  std::vector<Transition> transitions{{state}};
  transitions.front().state.file_system.apply(mutation);
  for (const auto& [listing_id, partial] : state.partial_listings) {
    branch_on_listing(transitions, state.file_system, partial, mutation);
  }
  return transitions;
}

// Discards the bytes beyond the file size. Unfinished writes must write theirs again, and only those.
void fence_writes(ModelState& state, InodeId inode_id) {
  ReferenceInode& inode = state.file_system.get_inode(inode_id);
  inode.content.erase_from(inode.size);
  for (auto& [step, chunk] : state.written_chunks) {
    if (!std::exchange(chunk.is_fenced, true)) chunk.end = std::min(chunk.end, inode.size);
  }
  std::erase_if(state.written_chunks, [](const auto& item) { return item.second.end <= item.second.begin; });
}

// The leader fences writes after a failure or a timeout, which no operation of the history shows.
void add_fence(std::vector<Transition>& transitions, const ModelState& state, InodeId inode_id) {
  const ReferenceInode& inode = *state.file_system.find_inode(inode_id);
  if (inode.content.has_data_from(inode.size))
    fence_writes(transitions.emplace_back(Transition{state, false, true}).state, inode_id);
}

// Returns the offset up to which `write` has been applied to the chunk.
std::uint64_t get_applied_end(const ModelState& state, const Operation& write, const ChunkPart& part) {
  const auto chunk = state.written_chunks.find({write.id, part.chunk_index});
  return chunk == state.written_chunks.end() ? part.offset : chunk->second.end;
}

Transition write_later_chunk(ModelState state, const Operation& write, const ChunkPart& part) {
  const std::uint64_t begin = get_applied_end(state, write, part);
  state.file_system.get_inode(write.inode_id)
      .content.write(begin, get_part_content(write, part).substr(begin - part.offset));
  // A hole has no bytes that a fence could discard.
  state.written_chunks[{write.id, part.chunk_index}] = {
      .begin = part.offset, .end = part.get_end(), .is_fenced = write.type == kPunchHole};
  return {std::move(state), false};
}

Transition stop_write(ModelState state, const Operation& write) {
  std::erase_if(state.written_chunks, [&write](const auto& chunk) { return chunk.first.first == write.id; });
  return {std::move(state)};
}

// Writes the first chunk, and raises the size to cover the chunks that were written since the last fence.
Transition publish_write(ModelState state, const Operation& write, std::span<const ChunkPart> parts) {
  ReferenceInode& inode = state.file_system.get_inode(write.inode_id);
  for (const ChunkPart& part : parts) {
    if (part.chunk_index == 0) inode.content.write(part.offset, get_part_content(write, part));
    if (write.type == kWrite &&
        (part.chunk_index == 0 || !state.written_chunks.at({write.id, part.chunk_index}).is_fenced))
      inode.size = std::max(inode.size, part.get_end());
  }
  return stop_write(std::move(state), write);
}

std::vector<Transition> list_write_transitions(const ModelState& state, const Operation& write) {
  const std::vector<ChunkPart> parts = split_into_chunks(write.offset, write.content.size());
  std::vector<Transition> transitions;
  add_fence(transitions, state, write.inode_id);
  if (may_stop_early(write)) transitions.push_back(stop_write(state, write));
  bool is_complete = true;
  for (const ChunkPart& part : parts) {
    if (part.chunk_index == 0 || get_applied_end(state, write, part) == part.get_end()) continue;
    transitions.push_back(write_later_chunk(state, write, part));
    is_complete = false;
  }
  if (is_complete && write.code != kNoSpace) transitions.push_back(publish_write(state, write, parts));
  return transitions;
}

std::vector<Transition> list_append_transitions(ModelState state, const Operation& append) {
  ReferenceInode& inode = state.file_system.get_inode(append.inode_id);
  if (!append.is_indeterminate() && append.offset != inode.size) return {};
  if (inode.size + append.content.size() > kChunkSize) fence_writes(state, append.inode_id);
  inode.content.write(inode.size, append.content);
  inode.size += append.content.size();
  return {{std::move(state)}};
}

// The unfinished writes to the last chunk precede a truncation with all of their bytes in that chunk.
std::vector<Transition> list_truncation_transitions(ModelState state, const Operation& truncation) {
  std::vector<Transition> transitions;
  add_fence(transitions, state, truncation.inode_id);
  ReferenceInode& inode = state.file_system.get_inode(truncation.inode_id);
  if (inode.size > kChunkSize) inode.size = (inode.size + kChunkSize - 1) / kChunkSize * kChunkSize;
  fence_writes(state, truncation.inode_id);
  inode.size = truncation.offset;
  inode.content.erase_from(inode.size);
  transitions.push_back({std::move(state)});
  return transitions;
}

std::vector<Transition> list_step_transitions(const ModelState& state, const Operation& operation,
                                              const ModelOptions& options) {
  if (operation.code != kOk && !operation.is_indeterminate() && !may_stop_early(operation)) return {};
  if (is_namespace_mutation(operation)) return list_namespace_transitions(state, operation);
  if (state.file_system.find_inode(operation.inode_id) == nullptr) return {};
  if (operation.is_write()) return list_write_transitions(state, operation);
  if (operation.type == kAppend) return list_append_transitions(state, operation);
  if (operation.type == kTruncate) return list_truncation_transitions(state, operation);
  if (operation.type != kList || !options.has_wide_directories ||
      state.partial_listings.contains(operation.id)) {
    return {};
  }
  Transition transition{state, false};
  transition.state.partial_listings[operation.id].listing = &operation;
  return {std::move(transition)};
}

}  // namespace

bool take_observing_steps(ModelState& state, const Operation& operation, const ModelOptions& options) {
  if (operation.is_indeterminate()) return !operation.is_mutation();
  if (may_stop_early(operation)) return false;
  if (operation.code != kOk) return observe_failure(state.file_system, operation);
  if (operation.type == kLookup) return observe_lookup(state, operation, options);
  const ReferenceInode* inode = state.file_system.find_inode(operation.inode_id);
  if (operation.is_mutation() || inode == nullptr) return false;
  if (operation.type == kList) return observe_listing(state, operation);
  if (operation.type == kRead) return observe_read(state, operation, *inode);
  if (operation.type == kGetExtendedAttributes)
    return operation.extended_attributes == inode->extended_attributes;
  if (operation.type == kReadSymlink) return operation.content == inode->content.read(0, inode->size);
  return operation.attributes.inode_id == operation.inode_id &&
         matches_attributes(state.file_system, operation, options);
}

std::vector<Transition> list_transitions(const ModelState& state, const Operation& operation,
                                         const ModelOptions& options) {
  std::vector<Transition> transitions = list_step_transitions(state, operation, options);
  if (operation.has_returned() && operation.code == kTimeout)
    transitions.push_back(stop_write(state, operation));
  return transitions;
}

}  // namespace shoal::simulation
