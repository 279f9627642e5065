// Saves a WriteBuffer beyond the file's first chunk (journal/write-streams.md).
//
// It holds one append's epoch for as long as the buffer has segments, and sends each as soon as it is sealed.
// Meanwhile it repeatedly publishes the whole writes that have no unacknowledged segment before their end.
// The append stays pending until every sent byte is published, so a failure cannot expose the others.
#pragma once

#include <set>

#include "client/data/file_writer.h"
#include "client/data/write_buffer.h"

namespace shoal {

class WriteStream {
 public:
  // It must remove the published writes from the buffer.
  using PublicationHandler = std::function<void(WriteBoundary)>;

  WriteStream(EventLoop& loop, FileWriter& writer, WriteBuffer& buffer, PublicationHandler handler)
      : loop_(loop), writer_(writer), buffer_(buffer), handler_(std::move(handler)), replies_(loop) {}

  // Needs a segment. Returns after a publication that began when no further one was sealed.
  Task<Status> save_segments();
  // Call it after the buffer has sealed a segment.
  void send_segments();

 private:
  void record_status(const Status& status);
  Task<Status> save_in_epoch();
  Task<> send_segment(std::uint64_t offset, Bytes content);
  [[nodiscard]] WriteBoundary find_acknowledged_boundary() const;

  EventLoop& loop_;
  FileWriter& writer_;
  WriteBuffer& buffer_;
  PublicationHandler handler_;
  std::uint32_t attempt_index_ = 0;  // The number of epochs that were lost since the last publication.
  // These describe the current epoch.
  std::optional<pb::StripeState> stripes_;  // It has no value while no segment may be sent.
  std::uint64_t sent_end_ = 0;
  std::set<std::uint64_t> unacknowledged_offsets_;
  Status status_;
  Notifier replies_;
  TaskScope requests_;
};

}  // namespace shoal
