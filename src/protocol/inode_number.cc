#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr std::uint64_t kCounterMask = (std::uint64_t{1} << kSlotShift) - 1;

// It is its own inverse.
constexpr std::uint64_t fold_counter(std::uint64_t value) {
  value &= kCounterMask;
  return value ^ (value >> (kSlotShift / 2));
}

// Each step of Newton's method doubles the number of correct bits, of which `odd_value` has 3.
constexpr std::uint64_t invert_multiplier(std::uint64_t odd_value) {
  std::uint64_t inverse = odd_value;
  for (int bit_count = 3; bit_count < kSlotShift; bit_count *= 2) inverse *= 2 - odd_value * inverse;
  return inverse;
}

constexpr std::uint64_t permute_counter(std::uint64_t value, std::uint64_t first_multiplier,
                                        std::uint64_t second_multiplier) {
  return fold_counter(fold_counter(fold_counter(value) * first_multiplier) * second_multiplier);
}

// Backups record inode numbers, so these constants must not change.
constexpr std::uint64_t kSlotMultiplier = 0x9e37'79b9'7f4b;
constexpr std::uint64_t kMultiplier = 0xbf58'466d'1ce5;
// Its inverse, as the second multiplier, maps 1 to 1.
constexpr std::uint64_t kFoldedMultiplier = fold_counter(kMultiplier);
static_assert(permute_counter(kRootInodeId, kMultiplier, invert_multiplier(kFoldedMultiplier)) ==
              kRootInodeId);

}  // namespace

std::uint64_t encode_inode_number(InodeId inode_id) {
  const Slot slot = get_slot(inode_id);
  return get_first_hash(slot) | permute_counter(inode_id ^ (slot * kSlotMultiplier), kMultiplier,
                                                invert_multiplier(kFoldedMultiplier));
}

InodeId decode_inode_number(std::uint64_t inode_number) {
  const Slot slot = get_slot(inode_number);
  const std::uint64_t value =
      permute_counter(inode_number, kFoldedMultiplier, invert_multiplier(kMultiplier));
  return get_first_hash(slot) | ((value ^ (slot * kSlotMultiplier)) & kCounterMask);
}

}  // namespace shoal
