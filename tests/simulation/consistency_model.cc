#include "simulation/consistency_model.h"

#include <algorithm>

namespace shoal::simulation {
namespace {

using enum ErrorCode;
using enum OperationType;

bool is_namespace_mutation(const Operation& operation) { return operation.type <= kRename; }
bool is_missing(ErrorCode code) { return code == kNotFound || code == kStaleHandle; }

// True for a striped write that ran out of space, and may have written any of its later chunks.
bool is_partial_write(const Operation& operation) {
  return operation.code == kNoSpace && operation.type == kWrite &&
         operation.offset + operation.content.size() > kChunkSize;
}

// The part of a byte range that lies in one chunk.
struct ChunkPart {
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
    const auto matches_part = [&](const ReferenceContent& content) {
      return content.read(part.offset, length) == get_part_content(read, part);
    };
    if (matches_part(inode.content) ||
        (read.may_read_cache && std::ranges::any_of(inode.cacheable_contents, matches_part))) {
      state.read_steps.emplace(read.id, part.chunk_index);
    }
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
  if (is_namespace_mutation(operation) && operation.type != kChangeMode) {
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

void erase_written_chunks(ModelState& state, const Operation& write) {
  std::erase_if(state.written_chunks, [&write](const auto& step) { return std::get<1>(step) == write.id; });
}

// Makes the unfinished writes to the file write their chunks again.
void restart_writes(ModelState& state, InodeId inode_id) {
  std::erase_if(state.written_chunks, [=](const auto& step) { return std::get<0>(step) == inode_id; });
}

// Returns the state after `write` has stored `content` in a chunk after the first.
ModelState write_later_chunk(ModelState state, const Operation& write, std::uint64_t offset,
                             std::string_view content) {
  ReferenceInode& inode = state.file_system.get_inode(write.inode_id);
  if (write.may_read_cache && std::ranges::count(inode.cacheable_contents, inode.content) == 0)
    inode.cacheable_contents.push_back(inode.content);
  inode.content.write(offset, content);
  return state;
}

void discard_data(ModelState& state, InodeId inode_id, std::uint64_t kept_size) {
  ReferenceInode& inode = state.file_system.get_inode(inode_id);
  inode.content.erase_from(kept_size);
  inode.kept_sizes.erase(inode.kept_sizes.upper_bound(kept_size), inode.kept_sizes.end());
  inode.kept_sizes.insert(kept_size);
  restart_writes(state, inode_id);
}

// An attempt that reaches a chunk after a truncation, but under the data epoch before it.
void add_truncated_attempts(std::vector<Transition>& transitions, const ModelState& state,
                            const Operation& write, const ChunkPart& part) {
  for (const std::uint64_t kept_size : state.file_system.find_inode(write.inode_id)->kept_sizes) {
    if (kept_size <= part.offset || kept_size >= part.offset + part.length) continue;
    const std::string_view prefix = get_part_content(write, part).substr(0, kept_size - part.offset);
    transitions.push_back({write_later_chunk(state, write, part.offset, prefix), false, true});
    erase_written_chunks(transitions.back().state, write);
  }
}

// The cancellation of an append discards the bytes beyond the file size.
void add_cancellation(std::vector<Transition>& transitions, const ModelState& state, InodeId inode_id) {
  const ReferenceInode& inode = *state.file_system.find_inode(inode_id);
  if (!inode.content.has_data_from(inode.size)) return;
  discard_data(transitions.emplace_back(Transition{state, false, true}).state, inode_id, inode.size);
}

Transition finish_write(ModelState state, const Operation& write, const ChunkPart& first_part) {
  erase_written_chunks(state, write);
  if (is_partial_write(write)) return {std::move(state)};
  ReferenceInode& inode = state.file_system.get_inode(write.inode_id);
  if (first_part.chunk_index == 0) inode.content.write(write.offset, get_part_content(write, first_part));
  inode.cacheable_contents.clear();
  inode.size = std::max(inode.size, write.offset + write.content.size());
  return {std::move(state)};
}

std::vector<Transition> list_write_transitions(const ModelState& state, const Operation& write) {
  const std::vector<ChunkPart> parts = split_into_chunks(write.offset, write.content.size());
  const auto is_written = [&](const ChunkPart& part) {
    return part.chunk_index == 0 ||
           state.written_chunks.contains({write.inode_id, write.id, part.chunk_index});
  };
  std::vector<Transition> transitions;
  if (write.is_restartable) add_cancellation(transitions, state, write.inode_id);
  for (const ChunkPart& part : parts) {
    if (part.chunk_index == 0 || (is_written(part) && !write.is_restartable)) continue;
    if (write.is_restartable) add_truncated_attempts(transitions, state, write, part);
    transitions.push_back({write_later_chunk(state, write, part.offset, get_part_content(write, part)), false,
                           is_written(part)});
    transitions.back().state.written_chunks.emplace(write.inode_id, write.id, part.chunk_index);
  }
  if (write.code == kNoSpace || std::ranges::all_of(parts, is_written)) {
    transitions.push_back(finish_write(state, write, parts.front()));
  }
  return transitions;
}

// For kAppend and kTruncate.
std::vector<Transition> list_resize_transitions(ModelState state, const Operation& operation) {
  std::vector<Transition> transitions;
  ReferenceInode& inode = state.file_system.get_inode(operation.inode_id);
  if (operation.type == kTruncate) {
    discard_data(state, operation.inode_id, std::min(inode.size, operation.offset));
    inode.size = operation.offset;
  } else {
    add_cancellation(transitions, state, operation.inode_id);
    if (!operation.is_indeterminate() && operation.offset != inode.size) return transitions;
    inode.content.write(inode.size, operation.content);
    inode.size += operation.content.size();
    if (inode.size > kChunkSize) restart_writes(state, operation.inode_id);
  }
  inode.cacheable_contents.clear();
  transitions.push_back({std::move(state)});
  return transitions;
}

}  // namespace

bool take_observing_steps(ModelState& state, const Operation& operation, const ModelOptions& options) {
  if (operation.is_indeterminate()) return !operation.is_mutation();
  if (is_partial_write(operation)) return false;
  if (operation.code != kOk) return observe_failure(state.file_system, operation);
  if (operation.type == kLookup) return observe_lookup(state, operation, options);
  const ReferenceInode* inode = state.file_system.find_inode(operation.inode_id);
  if (operation.is_mutation() || inode == nullptr) return false;
  if (operation.type == kList) return observe_listing(state, operation);
  if (operation.type == kRead) return observe_read(state, operation, *inode);
  if (operation.type == kReadSymlink) return operation.content == inode->content.read(0, inode->size);
  return operation.attributes.inode_id == operation.inode_id &&
         matches_attributes(state.file_system, operation, options);
}

std::vector<Transition> list_transitions(const ModelState& state, const Operation& operation,
                                         const ModelOptions& options) {
  if (operation.code != kOk && !operation.is_indeterminate() && !is_partial_write(operation)) return {};
  if (is_namespace_mutation(operation)) return list_namespace_transitions(state, operation);
  if (state.file_system.find_inode(operation.inode_id) == nullptr) return {};
  if (operation.type == kWrite) return list_write_transitions(state, operation);
  if (operation.is_mutation()) return list_resize_transitions(state, operation);
  if (operation.type != kList || !options.has_wide_directories ||
      state.partial_listings.contains(operation.id)) {
    return {};
  }
  Transition transition{state, false};
  transition.state.partial_listings[operation.id].listing = &operation;
  return {std::move(transition)};
}

}  // namespace shoal::simulation
