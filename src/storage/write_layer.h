// Buffered index writes, and reads that merge them with the index below.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/index.h"

namespace shoal::storage {

// What is known about a key in the layers and the index below a write.
enum class LowerState : std::uint8_t { kAbsent, kUnknown, kProbablyPresent };

struct BufferedWrite {
  std::optional<std::string> value;  // Absent if the key is removed.
  LowerState lower_state = LowerState::kUnknown;
};

struct WriteLayer {
  absl::btree_map<std::string, BufferedWrite, std::less<>> writes;
  std::uint64_t byte_count = 0;  // Approximate memory use.
};

// Oldest first.
using LayerStack = std::vector<std::shared_ptr<const WriteLayer>>;

Result<std::optional<std::string>> get_from_layers(const LayerStack& layers, IndexReader& index,
                                                   std::string_view key);
Status scan_layers(const LayerStack& layers, IndexReader& index, std::string_view begin, std::string_view end,
                   ScanVisitor visitor);

// Writes `layer` atomically. Requires that the layers below it are written. Blocks.
Status write_layer(const WriteLayer& layer, Index& index);

// Returns a thread-safe reader of immutable `layers` on top of `index_snapshot`.
std::shared_ptr<IndexReader> create_layered_reader(LayerStack layers,
                                                   std::shared_ptr<IndexReader> index_snapshot);

}  // namespace shoal::storage
