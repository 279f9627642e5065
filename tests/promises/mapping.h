// A shared mapping of a file. An access that raises SIGBUS fails with kIo, and the message tells whether the
// mount has ended.
#pragma once

#include <cstdint>
#include <memory>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal::promises {

using Word = std::uint64_t;

class Mapping {
 public:
  // Maps the first kSize bytes, writably if `descriptor` is open with O_RDWR. It must stay open during
  // accesses.
  static Result<std::unique_ptr<Mapping>> map_file(int descriptor);

  Mapping(int descriptor, Word* words) : descriptor_(descriptor), words_(words) {}
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  // Each is one atomic instruction. `offset` is a multiple of sizeof(Word).
  Result<Word> load_word(std::uint64_t offset);
  Status store_word(std::uint64_t offset, Word value);
  // Returns the previous value.
  Result<Word> increment_word(std::uint64_t offset);

  Status sync_pages();

 private:
  static constexpr std::size_t kSize = 2 * kMiB;

  Result<Word> access_word(std::uint64_t offset, const auto& function);

  int descriptor_;
  Word* words_;
};

}  // namespace shoal::promises
