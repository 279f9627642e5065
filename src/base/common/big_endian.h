// Big-endian integers, whose byte order equals their numeric order in index keys.
#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstring>
#include <string>
#include <string_view>

#include "base/common/check.h"

namespace shoal {

template <std::unsigned_integral T>
void append_big_endian(std::string& output, T value) {
  value = boost::endian::native_to_big(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <std::unsigned_integral T>
T read_big_endian(std::string_view input, std::size_t offset) {
  SHOAL_CHECK(offset + sizeof(T) <= input.size());
  T value;
  std::memcpy(&value, input.data() + offset, sizeof value);
  return boost::endian::big_to_native(value);
}

}  // namespace shoal
