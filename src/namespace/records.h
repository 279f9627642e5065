// Typed access to the Protocol Buffers records of a Store.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/check.h"
#include "layout/interval_set.h"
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

// Visits the records of `table` that belong to `slots`, in key order, starting at `begin` if it is given.
inline void scan_owned_records(Store& store, Table table, const SlotSet& slots, ScanVisitor visitor,
                               const std::string& begin = {}) {
  const std::string prefix = make_key(table);
  store.scan(std::max(prefix, begin), get_prefix_end(prefix),
             [&](std::string_view key, std::string_view value) {
               return !slots.contains(*find_record_slot(key, value)) || visitor(key, value);
             });
}

inline std::string encode_integer(std::uint64_t integer) {
  std::string value;
  append_big_endian(value, integer);
  return value;
}

// Returns 0 if there is no record.
inline std::uint64_t get_integer_record(Store& store, std::string_view key) {
  const std::optional<std::string> value = store.get(key);
  return value ? read_big_endian<std::uint64_t>(*value, 0) : 0;
}

}  // namespace shoal
