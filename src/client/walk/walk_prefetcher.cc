#include "client/walk/walk_prefetcher.h"

#include "client/cache/leased_entries.h"
#include "client/names/directory_stream.h"
#include "client/session.h"

namespace shoal {
namespace {

// The fts functions of du, find and rm read 100,000 entries before they visit them.
constexpr std::size_t kMaxListedEntryCount = 131072;
constexpr std::size_t kMaxReloadedEntryCount = 4 << 20;
// The limits for the directories other than the largest. Each can be exceeded by as much again.
constexpr std::size_t kMaxDirectoryCount = 128;
constexpr std::size_t kMaxTotalEntryCount = 4 * kMaxListedEntryCount;
// A program may sort millions of names before its first lookup.
constexpr Duration kIdleTimeout = 10s;
constexpr std::uint32_t kMinAscendingCount = 128;
// A batch of this many entries costs a server about as much as one lookup.
constexpr std::uint32_t kBatchedEntriesPerLookup = 32;

}  // namespace

WalkPrefetcher::Directory* WalkPrefetcher::find_directory(InodeId directory_id) {
  const auto position = directories_.find(directory_id);
  return position == directories_.end() ? nullptr : &position->second;
}

void WalkPrefetcher::record_page(InodeId directory_id, std::span<const DirectoryEntry> page,
                                 bool is_first_page) {
  if (!session_.short_leases.is_enabled()) return;
  const MonotonicTime now = session_.get_loop().now();
  if (is_first_page) {
    const std::shared_ptr<WalkProfile>* visitor = visitors_.find(directory_id);
    const std::shared_ptr<WalkProfile> profile =
        visitor != nullptr ? *visitor : std::make_shared<WalkProfile>();
    if (visitor != nullptr) profile->record_listing(page.size(), now);
    visitors_.erase(directory_id);
    if (!page.empty())
      directories_.insert_or_assign(directory_id, Directory{.predictor = LookupPredictor(profile)});
  }
  Directory* directory = find_directory(directory_id);
  if (directory == nullptr) return;
  directory->last_use_time = now;
  directory->predictor.entries.add_page(page);
  directory->is_truncated |= directory->predictor.entries.limit_entry_count(kMaxListedEntryCount);
  added_entry_count_ += page.size();
  if (directories_.size() > 2 * kMaxDirectoryCount || added_entry_count_ > kMaxTotalEntryCount)
    limit_directories();
  if (removal_task_.empty()) removal_task_.spawn(remove_idle_directories());
}

std::optional<MonotonicTime> WalkPrefetcher::prepare_lookup(const Location& location) {
  Directory* directory = find_directory(location.directory_id);
  if (directory == nullptr || !directory->predictor.record_name(location.name)) return std::nullopt;
  LookupPredictor& predictor = directory->predictor;
  // A proxy answers for popular entries, and their owner must not get a batch from each client that uses a
  // few.
  const LeasedRead read{
      .inode_id = location.directory_id, .name = location.name, .operation = pb::SetRequest::kLookup};
  const bool is_popular =
      !predictor.profile->is_exhaustive() && session_.leases.history.is_probably_shared(read);
  const auto is_leased = [&](const DirectoryEntry& entry) {
    return is_popular || (session_.short_leases.find_attributes(entry.inode_id) != nullptr &&
                          session_.short_leases.find_target({location.directory_id, entry.name}) != nullptr);
  };
  const MonotonicTime now = session_.get_loop().now();
  LookupPredictor::Advice advice = predictor.predict_lookups(location.name, now, is_leased);
  if (predictor.has_plan()) directory->last_use_time = now;
  if (!advice.batch.empty())
    batches.start_batch(location.directory_id, std::move(advice.batch), *predictor.profile, now);
  return advice.request_time;
}

void WalkPrefetcher::record_lookup(const Location& location, InodeId inode_id) {
  Directory* directory = find_directory(location.directory_id);
  if (directory == nullptr) return;
  visitors_[inode_id] = directory->predictor.profile;
  DirectoryEntry& last = directory->last_entry;
  if (!directory->is_truncated || last.name == location.name) return;
  // Each set lists its entries by hash.
  const std::array are_ascending{
      (last.name < location.name), (last.inode_id < inode_id),
      hash_name(location.directory_id, last.name) < hash_name(location.directory_id, location.name)};
  last = {.name = location.name, .inode_id = inode_id};
  for (std::size_t index = 0; index < are_ascending.size(); ++index) {
    std::uint32_t& count = directory->ascending_counts.at(index);
    count = are_ascending.at(index) ? count + (directory->predictor.has_plan() ? 0 : 1) : 0;
  }
  if (std::ranges::max(directory->ascending_counts) < kMinAscendingCount || !reload_task_.empty()) return;
  directory->is_truncated = false;
  reload_task_.spawn(reload_listing(location.directory_id));
}

void WalkPrefetcher::count_fetched_entry(const Location& location) {
  const InodeId directory_id = location.directory_id;
  const pb::Attributes* attributes =
      session_.short_leases.is_enabled() ? find_leased_directory(session_, directory_id) : nullptr;
  if (attributes == nullptr || attributes->directory().spread() != pb::SPREAD_NARROW) return;
  const std::uint32_t entry_count = attributes->directory().entry_count();
  const Timestamp version = attributes->directory().modified_at();
  const Directory* directory = find_directory(directory_id);
  if (entry_count > kMaxReadBatchEntryCount || (directory != nullptr && directory->predictor.has_plan()))
    return;
  const MonotonicTime now = session_.get_loop().now();
  FetchedEntries& fetched = fetched_entries_[directory_id];
  if (fetched.directory_version != version || now >= fetched.last_time + kMinExpectedTerm) fetched.count = 0;
  fetched.directory_version = version;
  fetched.last_time = now;
  ++fetched.count;
  if (fetched.count < 2 + entry_count / kBatchedEntriesPerLookup || fetched.count >= entry_count ||
      now < fetched.next_batch_time ||
      session_.leases.history.is_probably_shared({directory_id, location.name, pb::SetRequest::kLookup}))
    return;
  fetched.count = 0;
  // Some entries get no lease, and their lookups must not repeat the batch at once.
  fetched.next_batch_time = now + 2 * kMinExpectedTerm;
  batches.start_directory_batch(directory_id, entry_count);
}

Task<> WalkPrefetcher::reload_listing(InodeId directory_id) {
  const std::unique_ptr<DirectoryStream> stream = open_internal_listing(session_, directory_id);
  LookupPredictor predictor(find_directory(directory_id)->predictor.profile);
  while (predictor.entries.get_entry_count() < kMaxReloadedEntryCount) {
    const Result<std::vector<DirectoryEntry>> page = co_await stream->read_page();
    if (!page || page->empty()) break;
    predictor.entries.add_page(*page);
  }
  directories_.insert_or_assign(
      directory_id, Directory{.predictor = std::move(predictor), .last_use_time = session_.get_loop().now()});
  limit_directories();
  if (removal_task_.empty()) removal_task_.spawn(remove_idle_directories());
}

void WalkPrefetcher::limit_directories() {
  added_entry_count_ = 0;
  std::erase_if(directories_,
                [](const auto& item) { return item.second.predictor.entries.get_entry_count() == 0; });
  std::vector<std::pair<MonotonicTime, InodeId>> uses;
  uses.reserve(directories_.size());
  for (const auto& [directory_id, directory] : directories_)
    uses.emplace_back(directory.last_use_time, directory_id);
  std::ranges::sort(uses, std::greater());
  std::size_t total_count = 0;
  std::size_t largest_count = 0;
  for (std::size_t index = 0; index < uses.size(); ++index) {
    const std::size_t entry_count = directories_.at(uses[index].second).predictor.entries.get_entry_count();
    total_count += entry_count;
    largest_count = std::max(largest_count, entry_count);
    if (index >= kMaxDirectoryCount || total_count - largest_count > kMaxTotalEntryCount)
      directories_.erase(uses[index].second);
  }
}

Task<> WalkPrefetcher::remove_idle_directories() {
  EventLoop& loop = session_.get_loop();
  while (!directories_.empty()) {
    co_await sleep_for(loop, kIdleTimeout / 2);
    const MonotonicTime now = loop.now();
    std::erase_if(directories_,
                  [now](const auto& item) { return now - item.second.last_use_time >= kIdleTimeout; });
  }
}

}  // namespace shoal
