#include "raft/entries.h"

#include <algorithm>
#include <iterator>

#include "rpc/message_codec.h"

namespace shoal::raft {
namespace {

Status validate_command(const LogEntry& entry) {
  if (get_kind(entry) != EntryKind::kMembership) return {};
  SHOAL_ASSIGN(const wire::Membership membership, decode_body<wire::Membership>(entry.command));
  if (membership.index() == entry.index && !membership.voters().empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid membership entry: index={}", entry.index);
}

}  // namespace

void encode_entry(const LogEntry& entry, ChecksumScope verified_scope, wire::Append& append,
                  std::vector<Bytes>& payloads) {
  append.add_terms(entry.term);
  append.add_kinds(entry.kind);
  append.add_checksums(verify_entry_checksum(entry, verified_scope).get_sum());
  append.add_payload_counts(static_cast<std::uint32_t>(entry.payloads.size()));
  payloads.push_back(entry.command);
  payloads.insert(payloads.end(), entry.payloads.begin(), entry.payloads.end());
}

Result<std::vector<LogEntryPointer>> decode_entries(const wire::Append& append, std::vector<Bytes> payloads,
                                                    Term leader_term) {
  const int entry_count = append.terms_size();
  if (append.kinds_size() != entry_count || append.payload_counts_size() != entry_count ||
      append.checksums_size() != entry_count || std::cmp_greater(entry_count, payloads.size())) {
    return make_error(ErrorCode::kInvalidArgument, "inconsistent Append: entry_count={}", entry_count);
  }
  std::vector<LogEntryPointer> entries;
  entries.reserve(entry_count);
  auto next_payload = std::make_move_iterator(payloads.begin());
  Term previous_term = append.previous_term();
  for (int position = 0; position < entry_count; ++position) {
    auto entry = std::make_shared<LogEntry>();
    entry->index = append.previous_index() + 1 + position;
    entry->term = append.terms(position);
    const std::ptrdiff_t payload_count = append.payload_counts(position);
    if (entry->term < std::max<Term>(previous_term, 1) || entry->term > leader_term ||
        append.kinds(position) > static_cast<std::uint32_t>(EntryKind::kEmpty) ||
        payload_count >= payloads.end() - next_payload.base()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid entry: index={} term={} kind={} payload_count={}", entry->index, entry->term,
                        append.kinds(position), payload_count);
    }
    entry->kind = static_cast<std::uint8_t>(append.kinds(position));
    entry->command = *next_payload++;
    entry->payloads.assign(next_payload, next_payload + payload_count);
    next_payload += payload_count;
    entry->checksum = compute_entry_checksum(*entry);
    if (entry->checksum->get_sum() != append.checksums(position))
      return make_error(ErrorCode::kInvalidArgument, "entry checksum mismatch: index={}", entry->index);
    SHOAL_TRY(validate_command(*entry));
    previous_term = entry->term;
    entries.push_back(std::move(entry));
  }
  return entries;
}

Task<Status> visit_unapplied_entries(StorageEngine& engine, std::function<void(const LogEntry&)> visit) {
  constexpr std::uint64_t kReadBytes = 4 * kMiB;
  for (LogIndex index = engine.get_applied_position().index + 1; index <= engine.get_last_index();) {
    SHOAL_CO_ASSIGN(const auto entries, co_await engine.read_entries(index, kReadBytes));
    for (const LogEntryPointer& entry : entries) visit(*entry);
    index += entries.size();
  }
  co_return Status();
}

LogPosition get_last_position(const StorageEngine& engine) {
  return {engine.get_term(engine.get_last_index()).value(), engine.get_last_index()};
}

std::optional<LogIndex> find_last_index(const StorageEngine& engine, LogIndex max_index, Term max_term) {
  LogIndex low = engine.get_first_index() - 1;
  LogIndex high = std::min(max_index, engine.get_last_index());
  if (high < low || engine.get_term(low) > max_term) return std::nullopt;
  while (low < high) {
    const LogIndex middle = high - (high - low) / 2;
    if (engine.get_term(middle) <= max_term) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

}  // namespace shoal::raft
