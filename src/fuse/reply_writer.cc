#include "fuse/reply_writer.h"

#include <unistd.h>

namespace shoal {
namespace {

constexpr std::size_t kMaxBatchedReplySize = 256;

// Waking a writer costs as much as one reply.
constexpr std::size_t kMinSubmittedBatchSize = 2;
constexpr std::size_t kThreadCount = 2;

}  // namespace

ReplyWriter::Batch::~Batch() {
  for (const std::string& reply : replies) static_cast<void>(::write(descriptor, reply.data(), reply.size()));
}

ReplyWriter::ReplyWriter(AsioEventLoop& loop, int descriptor)
    : loop_(loop),
      descriptor_(descriptor),
      finish_call_(loop, [this] { finish_iteration(); }),
      pool_(loop, "fuse-reply", kThreadCount) {}

ssize_t ReplyWriter::write_reply(std::span<const iovec> parts) {
  std::size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  finish_call_.schedule();
  if (++reply_count_ == 1 || size > kMaxBatchedReplySize || !load_.has_spare_core(loop_.now()))
    return ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  if (!batch_) batch_ = std::make_unique<Batch>(descriptor_);
  std::string& reply = batch_->replies.emplace_back();
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  return static_cast<ssize_t>(size);
}

void ReplyWriter::finish_iteration() {
  reply_count_ = 0;
  std::unique_ptr<Batch> batch = std::move(batch_);
  if (batch && batch->replies.size() >= kMinSubmittedBatchSize)
    pool_.submit([batch = std::move(batch)]() mutable { batch.reset(); }, nullptr);
}

}  // namespace shoal
