#include "fuse/reply_queue.h"

#include <unistd.h>

#include <atomic>

namespace shoal {
namespace {

// Waking a thread costs as much as writing a reply.
constexpr std::size_t kRepliesPerAwakeThread = 2;

std::atomic<int> unwritten_count = 0;

}  // namespace

ReplyQueue::ReplyQueue(int descriptor, int thread_count)
    : descriptor_(descriptor), awake_thread_count_(thread_count) {
  for (int index = 0; index < thread_count; ++index) threads_.emplace_back([this] { write_replies(); });
}

ReplyQueue::~ReplyQueue() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  reply_added_.notify_all();
}

ssize_t ReplyQueue::add_reply(std::span<const iovec> parts) {
  std::string reply;
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  const ssize_t size = std::ssize(reply);
  ++unwritten_count;
  std::unique_lock lock(mutex_);
  replies_.push_back(std::move(reply));
  const bool needs_thread = replies_.size() > kRepliesPerAwakeThread * awake_thread_count_;
  lock.unlock();
  if (needs_thread) reply_added_.notify_one();
  return size;
}

void ReplyQueue::wait_for_queued_replies() {
  while (const int count = unwritten_count) unwritten_count.wait(count);
}

void ReplyQueue::write_replies() {
  std::unique_lock lock(mutex_);
  while (true) {
    --awake_thread_count_;
    reply_added_.wait(lock, [this] { return is_stopping_ || !replies_.empty(); });
    ++awake_thread_count_;
    if (replies_.empty()) return;
    const std::string reply = std::move(replies_.front());
    replies_.pop_front();
    lock.unlock();
    std::ignore = ::write(descriptor_, reply.data(), reply.size());
    if (--unwritten_count == 0) unwritten_count.notify_all();
    lock.lock();
  }
}

}  // namespace shoal
