#include "state/namespace/lease_marks.h"

#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr std::size_t kMarkedKeyOffset = 1 + sizeof(std::uint16_t);

std::string make_mark_key(const std::string& key) {
  return make_key(Table::kLeaseMark, to_key_field(*find_record_slot(key, std::nullopt))) + key;
}

}  // namespace

Status LeaseMarks::load(const SlotSet& owned_slots) {
  marks_.clear();
  return scan_owned_records(
      store_, Table::kLeaseMark, owned_slots, [this](std::string_view key, std::string_view value) {
        marks_.emplace(key.substr(kMarkedKeyOffset), parse_record<pb::LeaseMark>(value));
        return true;
      });
}

void LeaseMarks::put(const std::string& key, const pb::LeaseMark& mark) {
  put_record(store_, make_mark_key(key), mark);
  marks_.insert_or_assign(key, mark);
}

void LeaseMarks::remove(const std::string& key) {
  if (marks_.erase(key) != 0) store_.remove(make_mark_key(key));
}

const pb::LeaseMark* LeaseMarks::find(std::string_view key) const {
  const auto position = marks_.find(key);
  return position == marks_.end() ? nullptr : &position->second;
}

std::vector<std::string> LeaseMarks::list_keys(std::string_view prefix) const {
  std::vector<std::string> keys;
  for (auto position = marks_.lower_bound(prefix);
       position != marks_.end() && position->first.starts_with(prefix); ++position) {
    keys.push_back(position->first);
  }
  return keys;
}

}  // namespace shoal
