#pragma once

#include "simulation/test_bed.h"

namespace shoal::simulation {

// By the seed: nothing, a crash of the file's leader, its planned stop, or a handoff of every slot.
// The file is on set 1.
void move_file_authority(TestBed& test_bed, InodeId inode_id);

}  // namespace shoal::simulation
