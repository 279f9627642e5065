// Readers of the whole state: checkpoints and the scrub.
#pragma once

#include <memory>

#include "storage/generation.h"

namespace shoal::storage {

std::unique_ptr<Checkpoint> create_checkpoint(EngineContext& context, std::shared_ptr<Generation> generation);

// Verifies and repairs all keys and blobs. `generation` is read anew for each batch, and must outlive the
// task. 0 for `bytes_per_second` means no limit.
Task<Result<ScrubReport>> scrub_state(EngineContext& context, const std::shared_ptr<Generation>& generation,
                                      std::uint64_t bytes_per_second);

}  // namespace shoal::storage
