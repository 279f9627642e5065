// The atomic steps that each operation may take on the reference file system, given its recorded result.
// Every operation is one step, except:
// - A lookup resolves the name, and then reads the attributes.
// - A read takes one step for each chunk, in any order.
// - A write takes one step for each chunk after the first, and then one for the first chunk and the size.
//   Until then, its bytes beyond the file size are invisible, and may be discarded and written again.
//   If it ran out of space, it may end after any step.
//   Punching a hole is a write of zeros that keeps the size.
// - A listing of a wide directory may omit a mutation that was not acknowledged when the listing began. It
//   then omits all later mutations of that client and of those names.
// An operation that timed out may end after any step, or before its first.
// An operation on a removed inode may fail, and a mutation other than a removal may fail with kNoSpace.
#pragma once

#include <set>
#include <vector>

#include "simulation/reference_file_system.h"

namespace shoal::simulation {

struct ModelOptions {
  bool has_wide_directories = false;
  bool compares_file_sizes = false;
};

// A listing that has begun to omit mutations.
struct PartialListing {
  const Operation* listing = nullptr;
  std::set<std::string> frozen_names;  // Each agreed with the listing before its first omitted mutation.
  std::set<int> frozen_clients;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const PartialListing& value) {
    return Hash::combine(std::move(hash), value.frozen_names, value.frozen_clients);
  }
};

// The progress of an unfinished write in one chunk after the first.
struct WrittenChunk {
  std::uint64_t begin = 0;  // Of the write's part, in the file.
  std::uint64_t end = 0;    // Of what has been applied.
  bool is_fenced = false;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const WrittenChunk& chunk) {
    return Hash::combine(std::move(hash), chunk.end, chunk.is_fenced);
  }
};

struct ModelState {
  ReferenceFileSystem file_system;
  // The rest is the progress of unfinished operations, by operation id.
  std::set<std::pair<std::uint32_t, ChunkIndex>> read_steps;
  std::map<std::pair<std::uint32_t, ChunkIndex>, WrittenChunk> written_chunks;  // Of a history of one file.
  std::map<std::uint32_t, PartialListing> partial_listings;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ModelState& state) {
    return Hash::combine(std::move(hash), state.file_system, state.read_steps, state.written_chunks,
                         state.partial_listings);
  }
};

struct Transition {
  ModelState state;
  bool finishes_operation = true;
  bool is_unlikely = false;  // Only guides the search.
};

// Takes the steps of `operation` that change no file, if their results match. Taking such a step early
// excludes no linearization. Returns true if the operation is finished.
bool take_observing_steps(ModelState& state, const Operation& operation, const ModelOptions& options);

// Returns the outcomes of the other steps that `operation` can take next, the likeliest last.
std::vector<Transition> list_transitions(const ModelState& state, const Operation& operation,
                                         const ModelOptions& options);

}  // namespace shoal::simulation
