// Client::open_directory. A narrow directory is one reply, or if it exceeds one page, is pinned at its home
// and read in pages. A wide one is one reply if its home has a copy. Otherwise every set first reports the
// version and the approximate size of its share.
//
// A small directory is then read whole. If every share still has its version, the entries are those of the
// moment between the two rounds, and nothing was logged.
//
// Otherwise every set pins the directory and returns its clock. The greatest is the timestamp at which the
// entries are read, a bounded number ahead of the caller.
#include "client/names/directory_stream.h"

#include <algorithm>

#include "client/cache/leased_entries.h"
#include "client/names/directory_scan.h"
#include "client/session.h"
#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

// Beyond this size, returning the first entries early gains more than the two commits of a pin cost.
constexpr std::size_t kMaxUnpinnedEntryCount = 32768;
// A wide directory is worth a copy at its home after this many listings of at most this many entries.
constexpr std::uint8_t kSmallListingCount = 2;
constexpr std::size_t kMaxSmallEntryCount = 256;
// Short pages would multiply the kernel's requests.
constexpr std::size_t kMinPageSize = 1024;
// The first renewal logs the listing's timestamp. Until then, the sets keep every removed entry.
constexpr Duration kFirstRenewalDelay = 1s;

using Page = std::vector<DirectoryEntry>;

class Listing final : public DirectoryStream {
 public:
  Listing(Session& session, InodeId directory_id, bool is_internal)
      : session_(session), is_internal_(is_internal) {
    id_.set_directory_id(directory_id);
    id_.set_listing_id(session.get_loop().generate_random());
  }
  ~Listing() override { release_pins(); }

  Task<Result<Page>> read_page() override {
    if (!is_started_) SHOAL_CO_TRY(co_await start_listing());
    const bool is_first_page = !std::exchange(is_started_, true);
    if (pinned_scan_) {
      SHOAL_CO_TRY(co_await fill_page(*pinned_scan_, kMinPageSize));
      if (pinned_scan_->is_finished()) {
        release_pins();
        SHOAL_CO_TRY(check_entry_count());
      }
    }
    returned_count_ += page_.size();
    if (!is_internal_) session_.walks.record_page(id_.directory_id(), page_, is_first_page);
    co_return std::exchange(page_, {});
  }

 private:
  // For a finished scan. A wide directory has no count to compare with.
  [[nodiscard]] Status check_entry_count() const {
    const std::size_t found_count = returned_count_ + page_.size();
    if (found_count >= narrow_entry_count_) return {};
    return make_error(ErrorCode::kIo, "the scan of directory {} found {} entries, but its entry_count is {}",
                      id_.directory_id(), found_count, narrow_entry_count_);
  }

  Task<Status> start_listing() {
    if (!session_.is_wide(id_.directory_id())) {
      Status status = co_await list_narrow_directory();
      if (status && narrow_timestamp_) status = co_await start_narrow_scan();
      if (status.code() != ErrorCode::kDirectoryIsWide) co_return status;
    }
    const Status status = co_await start_wide_listing();
    if (!status) co_return status;
    Session::WideDirectory& directory = session_.record_wide_directory(id_.directory_id());
    directory.was_large = pinned_scan_ || page_.size() > kMaxSmallEntryCount;
    directory.small_listing_count =
        directory.was_large ? 0
                            : std::min<std::uint8_t>(directory.small_listing_count + 1, kSmallListingCount);
    co_return {};
  }

  // The home is also asked about a large directory, to confirm that it still exists.
  Task<Status> start_wide_listing() {
    const Session::WideDirectory directory = session_.record_wide_directory(id_.directory_id());
    std::vector<Task<Status>> calls;
    calls.push_back(list_copy(directory.small_listing_count == kSmallListingCount));
    if (directory.was_large) calls.push_back(fetch_shares());
    const std::vector<Status> statuses = co_await await_all(session_.get_loop(), std::move(calls));
    if (statuses.front().code() != ErrorCode::kDirectoryIsWide) co_return statuses.front();
    SHOAL_CO_TRY(directory.was_large ? statuses.back() : co_await fetch_shares());

    const Status status = co_await list_unchanged_directory();
    if (status) co_return {};
    page_.clear();
    co_return status.code() == ErrorCode::kConflict ? co_await start_wide_scan() : status;
  }

  Task<Status> list_copy(bool is_small) {
    pb::SetRequest request;
    request.mutable_list_directory_copy()->set_directory_id(id_.directory_id());
    request.mutable_list_directory_copy()->set_is_small(is_small);
    const SetReply reply =
        co_await session_.router.call_slot(get_slot(id_.directory_id()), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
    SHOAL_CO_TRY(append_entries(reply.response.listing_page(), page_));
    // The order of a listing of the shares.
    std::ranges::sort(page_, {}, [&](const DirectoryEntry& entry) {
      const std::uint64_t hash = hash_name(id_.directory_id(), entry.name);
      return std::tuple(session_.router.find_owner(get_slot(hash)), hash, std::string_view(entry.name));
    });
    co_return {};
  }

  Task<Status> list_narrow_directory() {
    narrow_entry_count_ = 0;
    SHOAL_CO_ASSIGN(NarrowListing listing, co_await fetch_narrow_listing(session_, id_.directory_id()));
    narrow_timestamp_ = listing.snapshot_timestamp;
    narrow_entry_count_ = listing.snapshot_entry_count;
    page_ = std::move(listing.entries);
    co_return {};
  }

  // The timestamp must follow the pin, so the home is asked again. The directory may have shrunk or widened.
  Task<Status> start_narrow_scan() {
    const Slot home_slot = get_slot(id_.directory_id());
    pinned_slots_ = SlotSet({home_slot, home_slot + 1});
    Status status = to_status(co_await pin_directory());
    if (status) status = co_await list_narrow_directory();
    if (!status || !narrow_timestamp_) {
      release_pins();
      co_return status;
    }
    shares_.assign(1, {});
    *shares_.front().mutable_slots() = pinned_slots_.to_slot_list();
    shares_.front().set_estimated_entry_count(kEntryPageSize);
    pb::ListWideDirectory request = make_scan_request();
    request.set_is_narrow(true);
    start_pinned_scan(std::move(request), *narrow_timestamp_);
    co_return {};
  }

  [[nodiscard]] pb::ListWideDirectory make_scan_request() const {
    pb::ListWideDirectory request;
    *request.mutable_listing() = id_;
    return request;
  }

  Task<Status> fetch_shares() {
    pb::SetRequest request;
    request.set_describe_directory_share(id_.directory_id());
    SHOAL_CO_ASSIGN(auto replies, co_await session_.router.call_owners(kAllSlots, std::move(request)));
    shares_.clear();
    for (SetReply& reply : replies) shares_.push_back(std::move(*reply.response.mutable_directory_share()));
    co_return {};
  }

  // Fails with kConflict if the directory is too large or has changed.
  Task<Status> list_unchanged_directory() {
    std::uint64_t estimated_count = 0;
    for (const pb::DirectoryShare& share : shares_) estimated_count += share.estimated_entry_count();
    if (estimated_count > kMaxUnpinnedEntryCount) co_return ErrorCode::kConflict;
    DirectoryScan scan(session_.router, make_scan_request(), shares_);
    SHOAL_CO_TRY(co_await fill_page(scan, 2 * kMaxUnpinnedEntryCount));
    co_return scan.is_finished() ? Status() : ErrorCode::kConflict;
  }

  Task<Status> start_wide_scan() {
    pinned_slots_ = kAllSlots;
    // Not the session's clock, which no set may have reached after a revival.
    SHOAL_CO_ASSIGN(const Timestamp timestamp, co_await pin_directory());
    start_pinned_scan(make_scan_request(), timestamp);
    co_return {};
  }

  void start_pinned_scan(pb::ListWideDirectory request, Timestamp timestamp) {
    request.set_timestamp(timestamp);
    pinned_scan_.emplace(session_.router, request, shares_);
    renewal_.spawn(renew_pins(timestamp));
  }

  Task<Status> fill_page(DirectoryScan& scan, std::size_t min_entry_count) {
    while (page_.size() < min_entry_count && !scan.is_finished()) {
      SHOAL_CO_ASSIGN(Page entries, co_await scan.read_entries());
      if (page_.empty()) {
        page_ = std::move(entries);
      } else {
        page_.insert(page_.end(), std::move_iterator(entries.begin()), std::move_iterator(entries.end()));
      }
    }
    co_return {};
  }

  // Returns the greatest clock of the sets.
  Task<Result<Timestamp>> pin_directory(Timestamp snapshot_timestamp = 0) {
    pb::SetRequest request;
    *request.mutable_pin_listing() = id_;
    request.mutable_pin_listing()->set_snapshot_timestamp(snapshot_timestamp);
    SHOAL_CO_ASSIGN(const auto replies,
                    co_await session_.router.call_owners(pinned_slots_, std::move(request)));
    Timestamp clock = 0;
    for (const SetReply& reply : replies) clock = std::max(clock, reply.response.clock());
    co_return clock;
  }

  // A set that does not answer delays no renewal on another.
  Task<> renew_pins(Timestamp snapshot_timestamp) {
    TaskScope renewals;
    for (Duration delay = kFirstRenewalDelay;; delay = kListingPinTimeout / 5) {
      co_await sleep_for(session_.get_loop(), delay);
      renewals.spawn(pin_directory(snapshot_timestamp));
    }
  }

  void release_pins() {
    if (pinned_slots_.empty()) return;
    renewal_.cancel_all();
    pb::SetRequest request;
    *request.mutable_unpin_listing() = id_;
    session_.send_cleanup(std::exchange(pinned_slots_, {}), std::move(request));
    // That request must not release a later pin.
    id_.set_listing_id(session_.get_loop().generate_random());
  }

  Session& session_;
  bool is_internal_;
  pb::ListingId id_;
  std::vector<pb::DirectoryShare> shares_;
  Page page_;  // Read, and not yet returned.
  bool is_started_ = false;
  SlotSet pinned_slots_;
  std::optional<Timestamp> narrow_timestamp_;  // Present if the directory is narrow and exceeds one page.
  std::uint32_t narrow_entry_count_ = 0;       // At narrow_timestamp_. 0 if the directory is wide.
  std::size_t returned_count_ = 0;
  std::optional<DirectoryScan> pinned_scan_;
  TaskScope renewal_;
};

}  // namespace

std::unique_ptr<DirectoryStream> Client::open_directory(InodeId directory_id) {
  return std::make_unique<Listing>(*session_, directory_id, /*is_internal=*/false);
}

std::unique_ptr<DirectoryStream> open_internal_listing(Session& session, InodeId directory_id) {
  return std::make_unique<Listing>(session, directory_id, /*is_internal=*/true);
}

}  // namespace shoal
