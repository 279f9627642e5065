// Bounds-checked sequential parsing. After a read past the end, has_failed is true and reads return nothing.
#pragma once

#include <concepts>
#include <utility>

#include "base/common/big_endian.h"
#include "base/common/bytes.h"

namespace shoal::storage {

class ByteReader {
 public:
  explicit ByteReader(Bytes input) : input_(std::move(input)) {}

  std::string_view read_view(std::size_t size) {
    has_failed_ = has_failed_ || size > input_.size() - offset_;
    if (has_failed_) return {};
    return input_.view().substr(std::exchange(offset_, offset_ + size), size);
  }

  Bytes read_bytes(std::size_t size) {
    const std::size_t offset = offset_;
    return input_.slice(offset, read_view(size).size());
  }

  template <std::unsigned_integral T>
  T read_integer() {
    const std::string_view view = read_view(sizeof(T));
    return has_failed_ ? 0 : read_big_endian<T>(view, 0);
  }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool has_input() const { return !has_failed_ && offset_ < input_.size(); }

 private:
  Bytes input_;
  std::size_t offset_ = 0;
  bool has_failed_ = false;
};

}  // namespace shoal::storage
