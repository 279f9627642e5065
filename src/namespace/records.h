// Typed access to the Protocol Buffers records of a Store.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/check.h"
#include "namespace/keys.h"
#include "storage/store.h"

namespace shoal {

// `value` has passed the storage checksums, so a parse failure is a bug.
template <typename Record>
Record parse_record(std::string_view value) {
  Record record;
  SHOAL_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())), "{}",
              record.GetTypeName());
  return record;
}

template <typename Record>
std::optional<Record> get_record(Store& store, std::string_view key) {
  const std::optional<std::string> value = store.get(key);
  if (!value) return std::nullopt;
  return parse_record<Record>(*value);
}

inline void put_record(Store& store, std::string_view key, const google::protobuf::MessageLite& record) {
  store.put(key, record.SerializeAsString());
}

inline void scan_prefix(Store& store, const std::string& prefix, ScanVisitor visitor) {
  store.scan(prefix, get_prefix_end(prefix), visitor);
}

}  // namespace shoal
