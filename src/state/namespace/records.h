// Typed access to the Protocol Buffers records of a Store.
#pragma once

#include <absl/container/fixed_array.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/common/check.h"
#include "protocol/interval_set.h"
#include "state/namespace/keys.h"
#include "storage/store.h"

namespace shoal {

// `value` has passed the storage checksums, so a parse failure is a bug.
inline void parse_record(std::string_view value, google::protobuf::MessageLite& record) {
  SHOAL_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())), "{}",
              record.GetTypeName());
}

template <typename Record>
Record parse_record(std::string_view value) {
  Record record;
  parse_record(value, record);
  return record;
}

template <typename Record>
Result<std::optional<Record>> get_record(Store& store, std::string_view key) {
  std::optional<Record> record;
  SHOAL_ASSIGN(const std::optional<std::string_view> value, store.find(key));
  if (value) parse_record(*value, record.emplace());
  return record;
}

// Returns an empty record if there is none.
template <typename Record>
Result<Record> get_record_or_default(Store& store, std::string_view key) {
  SHOAL_ASSIGN(const std::optional<std::string_view> value, store.find(key));
  return parse_record<Record>(value.value_or(""));
}

inline void put_record(Store& store, std::string_view key, const google::protobuf::MessageLite& record) {
  absl::FixedArray<char, 512> value(record.ByteSizeLong());
  record.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(value.data()));
  store.put(key, {value.data(), value.size()});
}

inline Status scan_prefix(Store& store, const std::string& prefix, ScanVisitor visitor) {
  return store.scan(prefix, get_prefix_end(prefix), visitor);
}

// Visits the records of `table` that belong to `slots`, in key order, starting at `begin` if it is given.
// Requires keys that start with their slot. It seeks past the other slots, which may hold any number of
// records.
inline Status scan_owned_records(Store& store, Table table, const SlotSet& slots, ScanVisitor visitor,
                                 std::string begin = {}) {
  const std::string end = get_prefix_end(make_key(table));
  begin = std::max(begin, make_key(table));
  while (begin < end) {
    SHOAL_TRY(store.scan(std::exchange(begin, end), end, [&](std::string_view key, std::string_view value) {
      const Slot slot = *find_record_slot(key, value);
      if (slots.contains(slot)) return visitor(key, value);
      if (const Interval* next = slots.find_next(slot)) begin = make_key(table, to_key_field(next->begin));
      return false;
    }));
  }
  return {};
}

inline std::string encode_integer(std::uint64_t integer) {
  std::string value;
  append_big_endian(value, integer);
  return value;
}

// Returns 0 if there is no record.
inline Result<std::uint64_t> get_integer_record(Store& store, std::string_view key) {
  SHOAL_ASSIGN(const std::optional<std::string_view> value, store.find(key));
  return value ? read_big_endian<std::uint64_t>(*value, 0) : 0;
}

}  // namespace shoal
