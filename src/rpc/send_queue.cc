#include "../x/trace.h" //TRACE
#include "rpc/send_queue.h"

namespace shoal {
namespace {

// Copying less than this is cheaper than starting a TLS record.
constexpr std::size_t kMinSharedFieldSize = 16 * kKiB;
constexpr std::size_t kInitialTailCapacity = 1000;
constexpr std::size_t kMaxTailSize = 48 * kKiB;

}  // namespace

void SendQueue::append_frame(const Frame& frame) {
  if (tail_.empty()) tail_.reserve(K(17) ? kMaxTailSize + kMinSharedFieldSize - 1 : kInitialTailCapacity);
  const std::size_t previous_size = tail_.size();
  append_frame_prefix(tail_, frame);
  size_ += tail_.size() - previous_size;
  append_field(frame.message.body);
  for (const Bytes& payload : frame.message.payloads) append_field(payload);
}

std::string_view SendQueue::get_front() const { return chunks_.empty() ? tail_ : chunks_.front().view(); }

void SendQueue::remove_front(std::size_t size) {
  size_ -= size;
  if (chunks_.empty()) {
    tail_.erase(0, size);
    if (tail_.empty()) tail_.shrink_to_fit();
  } else if (size == chunks_.front().size()) {
    chunks_.pop_front();
  } else {
    chunks_.front() = chunks_.front().slice(size);
  }
}

void SendQueue::append_field(const Bytes& field) {
  size_ += field.size();
  if (field.size() >= kMinSharedFieldSize) {
    seal_tail();
    chunks_.push_back(field);
    return;
  }
  tail_.append(field.view());
  if (tail_.size() >= kMaxTailSize) seal_tail();
}

void SendQueue::seal_tail() {
  if (!tail_.empty()) chunks_.emplace_back(std::exchange(tail_, {}));
}

}  // namespace shoal
