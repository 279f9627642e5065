#include "state/migration/change_log.h"

#include "state/namespace/records.h"

namespace shoal {

Status ChangeLoggingStore::set_logged_slots(SlotSet slots) {
  logged_slots_ = std::move(slots);
  SHOAL_ASSIGN(last_change_id_, get_integer_record(store_, make_key(Table::kChangeLog)));
  return checksum_.load();
}

void ChangeLoggingStore::log_change(std::string_view key, std::optional<std::string_view> value) {
  if (logged_slots_.empty()) return;
  const std::optional<Slot> slot = find_record_slot(key, value);
  if (!slot || !logged_slots_.contains(*slot)) return;
  checksum_.record_write(key, value);
  append_key(key);
  save_last_change_id();
}

void ChangeLoggingStore::append_key(std::string_view key) {
  store_.put(make_key(Table::kChangeLog, ++last_change_id_), key);
}

void ChangeLoggingStore::save_last_change_id() {
  store_.put(make_key(Table::kChangeLog), encode_integer(last_change_id_));
}

Status ChangeLoggingStore::extend_checksum(const SlotSet& slots) {
  SHOAL_ASSIGN(const std::vector<std::string> retry_keys, checksum_.add_next_page(slots));
  for (const std::string& key : retry_keys) append_key(key);
  // Written with every page, so that the confirmation of the last page covers the number of retry records.
  save_last_change_id();
  return {};
}

void ChangeLoggingStore::put(std::string_view key, std::string_view value) {
  log_change(key, value);
  store_.put(key, value);
}

void ChangeLoggingStore::put_blob(std::string_view key, std::size_t payload_index) {
  log_change(key, "");
  store_.put_blob(key, payload_index);
}

void ChangeLoggingStore::remove(std::string_view key) {
  log_change(key, std::nullopt);
  store_.remove(key);
}

}  // namespace shoal
