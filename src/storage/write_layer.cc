#include "storage/write_layer.h"

#include <absl/container/inlined_vector.h>

namespace shoal::storage {
namespace {

// Iterates over the newest write of each key in a range.
class LayerCursor {
 public:
  using Iterator = decltype(WriteLayer::writes)::const_iterator;

  LayerCursor(const LayerStack& layers, std::string_view begin, std::string_view end) : end_key_(end) {
    for (const auto& layer : layers)
      ranges_.push_back({layer->writes.lower_bound(begin), layer->writes.end()});
    find_current();
  }

  // Null at the end.
  [[nodiscard]] Iterator::pointer get_current() const { return current_; }

  void advance() {
    const std::string_view key = current_->first;
    for (Range& range : ranges_) {
      if (range.next != range.end && range.next->first == key) ++range.next;
    }
    find_current();
  }

 private:
  struct Range {
    Iterator next;
    Iterator end;
  };

  void find_current() {
    current_ = nullptr;
    for (const Range& range : ranges_) {
      if (range.next == range.end || range.next->first >= end_key_) continue;
      if (current_ == nullptr || range.next->first <= current_->first) current_ = &*range.next;
    }
  }

  std::string_view end_key_;
  absl::InlinedVector<Range, 4> ranges_;
  Iterator::pointer current_ = nullptr;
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

Result<std::optional<std::string>> get_from_layers(const LayerStack& layers, IndexReader& index,
                                                   std::string_view key) {
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
    const auto& writes = (*layer)->writes;
    if (const auto write = writes.find(key); write != writes.end()) return write->second.value;
  }
  return index.get(key);
}

Status scan_layers(const LayerStack& layers, IndexReader& index, std::string_view begin, std::string_view end,
                   ScanVisitor visitor) {
  if (begin >= end) return {};
  LayerCursor cursor(layers, begin, end);
  bool should_continue = true;
  const auto visit_current = [&] {
    const auto& [key, write] = *cursor.get_current();
    should_continue = !write.value || visitor(key, *write.value);
    cursor.advance();
  };
  SHOAL_TRY(index.scan(begin, end, [&](std::string_view key, std::string_view value) {
    bool is_shadowed = false;
    while (should_continue && cursor.get_current() != nullptr && cursor.get_current()->first <= key) {
      is_shadowed = cursor.get_current()->first == key;
      visit_current();
    }
    if (should_continue && !is_shadowed) should_continue = visitor(key, value);
    return should_continue;
  }));
  while (should_continue && cursor.get_current() != nullptr) visit_current();
  return {};
}

Status write_layer(const WriteLayer& layer, Index& index) {
  std::vector<IndexWrite> batch;
  batch.reserve(layer.writes.size());
  for (const auto& [key, write] : layer.writes) {
    if (!write.value && write.lower_state == LowerState::kUnknown) {
      // A filter probe is cheaper than a tombstone, which later scans would have to skip.
      SHOAL_ASSIGN(const std::optional<std::string> stored_value, index.get(key));
      if (!stored_value) continue;
    }
    batch.push_back({key, write.value});
  }
  return index.write(batch);
}

std::shared_ptr<IndexReader> create_layered_reader(LayerStack layers,
                                                   std::shared_ptr<IndexReader> index_snapshot) {
  return std::make_shared<LayeredReader>(std::move(layers), std::move(index_snapshot));
}

}  // namespace shoal::storage
