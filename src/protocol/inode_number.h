// Converts between an inode's id and the number that programs see, as in st_ino and d_ino.
//
// Each set counts its ids from 1, and a directory's files share a slot, so neither the low nor the high bits
// of an id tell files apart. Archivers keep only 32 or 53 bits. The number therefore keeps the slot, and
// permutes the other bits depending on it. 0 and kRootInodeId map to themselves.
#pragma once

#include <cstdint>

#include "protocol/placement.h"

namespace shoal {

std::uint64_t encode_inode_number(InodeId inode_id);
InodeId decode_inode_number(std::uint64_t inode_number);

}  // namespace shoal
