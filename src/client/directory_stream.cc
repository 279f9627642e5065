// Client::open_directory. A narrow directory is one reply. For a wide one, every set pins the directory
// and returns its clock; the greatest is the listing's timestamp. The stream then reads the hash space in
// windows of slots, each sized to hold about one page, and one window ahead of its caller.
#include <algorithm>
#include <tuple>

#include "client/client.h"
#include "client/session.h"
#include "layout/protocol_limits.h"

namespace shoal {
namespace {

constexpr std::uint32_t kFirstPageSize = 2048;
constexpr std::uint32_t kPageSize = 8192;
constexpr std::uint32_t kMinOwnerLimit = 16;

using Page = std::vector<DirectoryEntry>;

auto get_sort_key(const pb::ListingCursor& cursor) {
  return std::tuple(cursor.hash(), std::string_view(cursor.name()));
}

DirectoryEntry import_entry(pb::NamedEntry& entry) {
  return {std::move(*entry.mutable_name()), entry.inode_id(), entry.file_type()};
}

class Listing final : public DirectoryStream {
 public:
  Listing(Session& session, InodeId directory_id) : session_(session) {
    id_.set_directory_id(directory_id);
    id_.set_listing_id(session.get_loop().generate_random());
  }
  ~Listing() override { release_pins(); }

  Task<Result<Page>> read_page() override {
    if (!is_started_) {
      Result<Page> entries = co_await list_narrow_directory();
      if (entries.code() != ErrorCode::kDirectoryIsWide) {
        is_started_ = static_cast<bool>(entries);
        co_return entries;
      }
      SHOAL_CO_TRY(co_await start_wide_listing());
    }
    if (!next_page_) co_return Page();
    Result<Page> page = co_await *next_page_;
    next_page_.reset();
    if (!is_finished_) prefetch_page();
    co_return page;
  }

 private:
  // The home also confirms that a wide directory still exists.
  Task<Result<Page>> list_narrow_directory() {
    pb::SetRequest request;
    request.set_list_narrow_directory(id_.directory_id());
    SetReply reply = co_await session_.router.call_slot(get_slot(id_.directory_id()), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
    Page page;
    std::ranges::transform(*reply.response.mutable_entries(), std::back_inserter(page), import_entry);
    co_return page;
  }

  Task<Status> pin() {
    pb::SetRequest request;
    *request.mutable_pin_listing() = id_;
    co_return to_status(co_await session_.router.call_owners(kAllSlots, std::move(request)));
  }

  Task<> renew_pins() {
    while (true) {
      co_await sleep_for(session_.get_loop(), kListingPinTimeout / 5);
      static_cast<void>(co_await pin());
    }
  }

  void release_pins() {
    if (!std::exchange(is_pinned_, false)) return;
    renewal_.cancel_all();
    pb::SetRequest request;
    *request.mutable_unpin_listing() = id_;
    session_.send_cleanup(kAllSlots, std::move(request));
  }

  Task<Status> start_wide_listing() {
    session_.record_wide_directory(id_.directory_id());
    is_pinned_ = true;
    SHOAL_CO_TRY(co_await pin());
    timestamp_ = session_.router.get_clock();
    is_started_ = true;
    renewal_.spawn(renew_pins());
    prefetch_page();
    co_return {};
  }

  void prefetch_page() {
    const Promise<Result<Page>> page(session_.get_loop());
    next_page_.emplace(page.get_future());
    prefetch_.spawn(fetch_page(page));
  }

  Task<> fetch_page(Promise<Result<Page>> promise) {
    Result<Page> page = Page();
    while (page && page->empty() && !is_finished_) page = co_await fetch_window();
    if (is_finished_) release_pins();
    promise.set_value(std::move(page));
  }

  Task<Result<Page>> fetch_window() {
    const Slot begin = get_slot(cursor_.hash());
    const SlotSet window({begin, std::min(begin + window_size_, kSlotCount)});
    const std::size_t owner_count = session_.layout.get_slot_map().group_by_owner(window).size();
    pb::SetRequest request;
    pb::ListWideDirectory& list = *request.mutable_list_wide_directory();
    *list.mutable_listing() = id_;
    *list.mutable_start() = cursor_;
    list.set_timestamp(timestamp_);
    // Until the density is known, the owners share the limit.
    list.set_limit(is_density_known_ ? kMaxListingPageSize
                                     : std::max<std::size_t>(kMinOwnerLimit, kFirstPageSize / owner_count));
    SHOAL_CO_ASSIGN(auto replies, co_await session_.router.call_owners(window, std::move(request)));

    std::optional<pb::ListingCursor> end;
    for (const SetReply& reply : replies) {
      if (reply.response.has_next_cursor() &&
          (!end || get_sort_key(reply.response.next_cursor()) < get_sort_key(*end))) {
        end = reply.response.next_cursor();
      }
    }
    Page page;
    for (SetReply& reply : replies) {
      for (pb::NamedEntry& entry : *reply.response.mutable_entries()) {
        if (!end || std::tuple(hash_name(id_.directory_id(), entry.name()), std::string_view(entry.name())) <
                        get_sort_key(*end)) {
          page.push_back(import_entry(entry));
        }
      }
    }
    advance(window.get_intervals().front(), std::move(end), page.size());
    co_return page;
  }

  void advance(Interval window, std::optional<pb::ListingCursor> end, std::size_t entry_count) {
    const std::uint64_t covered_count = (end ? get_slot(end->hash()) + 1 : window.end) - window.begin;
    window_size_ = std::clamp<std::uint64_t>(
        covered_count * kPageSize / std::max<std::size_t>(entry_count, kMinOwnerLimit), 1, kSlotCount);
    is_density_known_ = true;
    is_finished_ = !end && window.end == kSlotCount;
    cursor_ = end.value_or(pb::ListingCursor());
    if (!end) cursor_.set_hash(get_first_hash(window.end % kSlotCount));
  }

  Session& session_;
  pb::ListingId id_;
  Timestamp timestamp_ = 0;
  pb::ListingCursor cursor_;
  Slot window_size_ = kSlotCount;
  bool is_started_ = false;
  bool is_pinned_ = false;
  bool is_density_known_ = false;
  bool is_finished_ = false;
  std::optional<Future<Result<Page>>> next_page_;
  TaskScope renewal_;
  TaskScope prefetch_;
};

}  // namespace

std::unique_ptr<DirectoryStream> Client::open_directory(InodeId directory_id) {
  return std::make_unique<Listing>(*session_, directory_id);
}

}  // namespace shoal
