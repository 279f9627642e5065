// Reads that merge write layers with the index below them, and the write-back of a layer.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include <string>
#include <vector>

#include "storage/index/index.h"
#include "storage/index/write_layer.h"

namespace shoal::storage {

// Oldest first.
using LayerStack = std::vector<std::shared_ptr<const WriteLayer>>;

// Returns the newest write of `key`, or null.
const BufferedWrite* find_newest_write(std::span<const LayerStack::value_type> layers, HashedKey key);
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
