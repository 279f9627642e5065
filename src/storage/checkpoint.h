// A reader of the whole state at one applied index.
#pragma once

#include <memory>

#include "storage/generation.h"

namespace shoal::storage {

std::unique_ptr<Checkpoint> create_checkpoint(EngineContext& context, std::shared_ptr<Generation> generation);

}  // namespace shoal::storage
