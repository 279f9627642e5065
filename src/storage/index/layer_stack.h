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

struct LayerBatch {
  std::vector<IndexWrite> writes;  // They refer to the layer and to `key_checksum`.
  std::unique_ptr<std::string> key_checksum;
};

// Returns the writes of `layer` and of the new KeyChecksum. Requires that the layers below it are written,
// and that no write of `layer` was attempted. Blocks.
Result<LayerBatch> prepare_layer_batch(const WriteLayer& layer, IndexReader& index);

// Immutable layers on top of a snapshot of the index.
struct LayeredSnapshot {
  // Returns a thread-safe reader of the verified values.
  [[nodiscard]] std::shared_ptr<IndexReader> create_reader() const;

  LayerStack layers;
  std::shared_ptr<IndexReader> index;
};

}  // namespace shoal::storage
