#include "storage/index/layer_stack.h"

#include "storage/index/key_checksum.h"
#include "storage/index/record_checksum.h"

namespace shoal::storage {
namespace {

// Iterates over the newest write of each key in a range.
class LayerCursor {
 public:
  LayerCursor(const LayerStack& layers, std::string_view begin, std::string_view end) : end_key_(end) {
    for (const auto& layer : layers) layer->append_ranges(begin, end, ranges_);
    find_current();
  }

  // Null at the end.
  [[nodiscard]] const BufferedWrite* get_current() const { return current_; }

  void advance() {
    for (auto& [next, end] : ranges_) {
      if (next != end && next->write->key == current_->key) ++next;
    }
    find_current();
  }

 private:
  void find_current() {
    current_ = nullptr;
    for (const auto& [next, end] : ranges_) {
      if (next == end || next->write->key >= end_key_) continue;
      if (current_ == nullptr || next->write->key <= current_->key) current_ = next->write;
    }
  }

  std::string_view end_key_;
  WriteLayer::RangeList ranges_;
  const BufferedWrite* current_ = nullptr;
};

class LayeredReader final : public IndexReader {
 public:
  LayeredReader(LayerStack layers, std::shared_ptr<IndexReader> index)
      : layers_(std::move(layers)), index_(std::move(index)) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    return get_from_layers(layers_, *index_, key);
  }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return scan_layers(layers_, *index_, begin, end, visitor);
  }

 private:
  LayerStack layers_;
  std::shared_ptr<IndexReader> index_;
};

}  // namespace

const BufferedWrite* find_newest_write(std::span<const LayerStack::value_type> layers, HashedKey key) {
  for (std::size_t count = layers.size(); count > 0; --count) {
    if (const BufferedWrite* const write = layers[count - 1]->find_write(key)) return write;
  }
  return nullptr;
}

Result<std::optional<std::string>> get_from_layers(const LayerStack& layers, IndexReader& index,
                                                   std::string_view key) {
  if (const BufferedWrite* const write = find_newest_write(layers, HashedKey(key)))
    return std::optional<std::string>(write->value);
  return index.get(key);
}

Status scan_layers(const LayerStack& layers, IndexReader& index, std::string_view begin, std::string_view end,
                   ScanVisitor visitor) {
  if (begin >= end) return {};
  LayerCursor cursor(layers, begin, end);
  bool should_continue = true;
  const auto visit_current = [&] {
    const BufferedWrite& write = *cursor.get_current();
    should_continue = !write.value || visitor(write.key, *write.value);
    cursor.advance();
  };
  SHOAL_TRY(index.scan(begin, end, [&](std::string_view key, std::string_view value) {
    bool is_shadowed = false;
    while (should_continue && cursor.get_current() != nullptr && cursor.get_current()->key <= key) {
      is_shadowed = cursor.get_current()->key == key;
      visit_current();
    }
    if (should_continue && !is_shadowed) should_continue = visitor(key, value);
    return should_continue;
  }));
  while (should_continue && cursor.get_current() != nullptr) visit_current();
  return {};
}

Result<LayerBatch> prepare_layer_batch(const WriteLayer& layer, IndexReader& index) {
  SHOAL_ASSIGN(KeyChecksum checksum, load_key_checksum(index));
  const std::vector<OrderedKey> keys = layer.sort_writes();
  LayerBatch batch;
  batch.writes.reserve(keys.size() + 1);
  for (const OrderedKey& key : keys) {
    const BufferedWrite& write = *key.write;
    bool is_stored = write.lower.state != LowerState::kAbsent;
    RecordChecksum stored_checksum = write.lower.checksum;
    const bool is_uncertain = is_stored && write.lower.state != LowerState::kPresent;
    // A filter probe is cheaper than a tombstone, which later scans would have to skip.
    const bool may_avoid_tombstone = !write.value && write.lower.state == LowerState::kUnknown;
    if (may_avoid_tombstone || (is_uncertain && checksum.covers_key(write.key))) {
      SHOAL_ASSIGN(const std::optional<std::string> stored_value, index.get(write.key));
      is_stored = stored_value.has_value();
      if (is_stored) stored_checksum = get_stored_checksum(*stored_value);
    }
    if (is_stored) checksum.remove_key(write.key, stored_checksum);
    if (write.value) checksum.add_key(write.key, get_stored_checksum(*write.value));
    if (write.value || is_stored) batch.writes.push_back({write.key, write.value});
  }
  batch.key_checksum = std::make_unique<std::string>(encode_key_checksum(checksum));
  batch.writes.push_back({kKeyChecksumKey, *batch.key_checksum});
  return batch;
}

std::shared_ptr<IndexReader> LayeredSnapshot::create_reader() const {
  return create_verifying_reader(std::make_shared<LayeredReader>(layers, index));
}

}  // namespace shoal::storage
