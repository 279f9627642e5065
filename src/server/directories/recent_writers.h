// Remembers which sessions have lately changed this set's shares of wide directories. It only decides when a
// share lease pays, so safety does not depend on it.
#pragma once

#include <array>

#include "base/common/generation_cache.h"
#include "base/runtime/event_loop.h"
#include "state/namespace/blockers.h"

namespace shoal {

class RecentWriters {
 public:
  explicit RecentWriters(EventLoop& loop) : loop_(loop) {}

  void record_request(const pb::SetRequest& request) {
    for (const pb::Step* step : get_steps(request)) {
      const pb::EntryName* name = find_entry_name(*step);
      if (name == nullptr || !name->wide()) continue;
      auto& [last_writer, other_writer] = writers_[name->directory_id()];
      if (last_writer.session_id != request.retry_id().session_id()) other_writer = last_writer;
      last_writer = {request.retry_id().session_id(), loop_.now() + kRetention};
    }
  }

  void add_writers(InodeId directory_id, pb::SetResponse& response) {
    const auto* writers = writers_.find(directory_id);
    if (writers == nullptr) return;
    for (const Writer& writer : *writers) {
      if (loop_.now() < writer.expiry_time) response.add_recent_writer_ids(writer.session_id);
    }
  }

 private:
  static constexpr Duration kRetention = 3s;

  struct Writer {
    std::uint64_t session_id = 0;
    MonotonicTime expiry_time = MonotonicTime::min();
  };

  EventLoop& loop_;
  GenerationCache<InodeId, std::array<Writer, 2>> writers_{4096};
};

}  // namespace shoal
