#include "test_set/memory_store.h"

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

template <typename Value>
Future<Result<Value>> make_ready_future(Value value) {
  static EpollEventLoop idle_loop;
  const Promise<Result<Value>> promise(idle_loop);
  promise.set_value(std::move(value));
  return promise.get_future();
}

}  // namespace

void MemoryStore::set_payloads(std::vector<Bytes> payloads) {
  payloads_ = std::move(payloads);
  used_payload_indexes_.clear();
}

Status MemoryStore::count_read() {
  has_failed_ = has_failed_ || remaining_read_count_-- == 0;
  return has_failed_ ? ErrorCode::kUnavailable : Status();
}

Result<std::optional<std::string_view>> MemoryStore::find(std::string_view key) {
  SHOAL_TRY(count_read());
  read_log_.keys.emplace(key);
  const auto record = records_.find(key);
  return record == records_.end() ? std::nullopt : std::optional<std::string_view>(record->second);
}

Status MemoryStore::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  SHOAL_TRY(count_read());
  if (begin < end) read_log_.ranges.push_back({std::string(begin), std::string(end)});
  const auto visit_record = [&](const std::string& key, std::string_view value) {
    const auto scanned = scanned_values_.find(key);
    if (scanned == scanned_values_.end()) return visitor(key, value);
    return !scanned->second || visitor(key, *scanned->second);
  };
  auto record = records_.lower_bound(begin);
  while (record != records_.end() && record->first < end && visit_record(record->first, record->second))
    ++record;
  return {};
}

void MemoryStore::put(std::string_view key, std::string_view value) {
  read_log_.written_keys.emplace(key);
  SHOAL_CHECK(!key.empty() && !is_blob_key(key));
  records_.insert_or_assign(std::string(key), value);
}

void MemoryStore::put_blob(std::string_view key, std::size_t payload_index) {
  read_log_.written_keys.emplace(key);
  SHOAL_CHECK(payload_index < payloads_.size() && used_payload_indexes_.insert(payload_index).second);
  records_.insert_or_assign(std::string(key), std::string(payloads_[payload_index].view()));
}

void MemoryStore::remove(std::string_view key) {
  read_log_.written_keys.emplace(key);
  records_.erase(std::string(key));
}

Future<Result<Bytes>> MemoryStore::read_blob(std::string_view key, std::uint64_t offset,
                                             std::uint64_t length) {
  const auto blob = records_.find(key);
  SHOAL_CHECK(blob != records_.end() && offset + length <= blob->second.size());
  return make_ready_future<Bytes>(Bytes(blob->second.substr(offset, length)));
}

Future<Result<std::vector<Bytes>>> MemoryStore::read_blobs(std::vector<BlobRecord> blobs) {
  std::vector<Bytes> contents;
  contents.reserve(blobs.size());
  for (const BlobRecord& blob : blobs) contents.emplace_back(records_.at(blob.key));
  return make_ready_future(std::move(contents));
}

}  // namespace shoal
