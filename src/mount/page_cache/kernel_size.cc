#include "mount/page_cache/kernel_size.h"

#include <algorithm>
#include <utility>

namespace shoal {
namespace {

using SizeRange = boost::icl::interval<std::uint64_t>;

// Only a file whose barriers fail has more. Its ranges are then merged.
constexpr std::size_t kMaxRangeCount = 1024;

}  // namespace

void KernelSize::Bounds::add_bounds(Bounds other) {
  min = std::min(min, other.min);
  max = std::max(max, other.max);
}

KernelSize::KernelSize(std::uint64_t size) : target_(size), bounds_{size, size}, readable_sizes_(size) {}

std::uint64_t KernelSize::get_min() const {
  const bool may_assign = assignment_ && !assignment_->has_set_size;
  return std::min({bounds_.min, unapplied_shrink_size_, may_assign ? assignment_->size : kNoLimit});
}

std::uint64_t KernelSize::get_max_without_extension() const {
  const bool may_assign = assignment_ && !assignment_->has_set_size;
  return std::max({bounds_.max, max_raised_size_, may_assign ? assignment_->size : 0});
}

std::uint64_t KernelSize::get_max() const {
  return std::max(get_max_without_extension(), extension_ ? extension_->size : 0);
}

bool KernelSize::may_be_greater_without_extension() const { return get_max_without_extension() > target_; }

bool KernelSize::needs_shrink() const {
  if (!may_be_greater()) return false;
  KernelSize confirmed = *this;
  confirmed.confirm_callers();
  return confirmed.may_be_greater();
}

std::uint64_t KernelSize::get_truncation_offset() const {
  return std::min(shrink_truncation_offset_, assignment_ ? assignment_->size : kNoLimit);
}

bool KernelSize::may_have_been_read(std::uint64_t size) const { return contains(readable_sizes_, size); }

bool KernelSize::needs_barrier() const {
  return (assignment_ && assignment_->size != target_) || (extension_ && extension_->size > target_) ||
         !within(hull(readable_sizes_), SizeRange::closed(get_min(), get_max()));
}

bool KernelSize::has_shrunk_since(Sequence sequence) const {
  return observed_sequence_ > sequence && bounds_.max <= target_;
}

// Call it for each size that a new effect can give the kernel.
void KernelSize::add_sizes(std::uint64_t min, std::uint64_t max) {
  if (min > max) return;
  const auto add_range = [&](SizeSet& sizes) {
    sizes += SizeRange::closed(min, max);
    if (sizes.iterative_size() > kMaxRangeCount) sizes += hull(sizes);
  };
  add_range(readable_sizes_);
  if (barrier_) add_range(barrier_->sizes);
  if (extension_ && min <= extension_->size && extension_->size <= max) extension_->is_distinct = false;
  if (!assignment_) return;
  if (min <= assignment_->size && assignment_->size <= max) assignment_->is_distinct = false;
  if (min != assignment_->size || max != assignment_->size) assignment_->keeps_size = false;
}

// The effect may have followed any event whose proof is still to come.
void KernelSize::record_ended_effect(Bounds effect) {
  bounds_.add_bounds(effect);
  overlapping_raises_.add_bounds(effect);
  if (extension_) extension_->overlapping.add_bounds(effect);
  if (assignment_) assignment_->overlapping.add_bounds(effect);
  if (observation_) observation_->overlapping.add_bounds(effect);
}

bool KernelSize::record_write_request(std::uint64_t offset, std::uint64_t end) {
  finish_assignment();
  // Otherwise the WRITE may belong to the call of the pending extension.
  if (extension_ && (offset < extension_->min_end || offset > extension_->size))
    finish_extension(/*has_returned=*/offset < extension_->min_end);
  return !intersects(readable_sizes_, SizeRange::closed(end, kNoLimit)) && get_max() < end;
}

void KernelSize::record_extension_reply(const ExtensionReply& reply) {
  // The earlier WRITE either belongs to this call, or its caller had released the lock before this one.
  if (extension_ && extension_->sequence <= reply.arrival_sequence && extension_->size == reply.offset)
    finish_extension(/*has_returned=*/false);
  reply_sequence_ = ++sequence_;
  Extension extension{{reply.thread_id, sequence_, reply.end, /*is_distinct=*/reply.end > get_max(),
                       /*excludes_shrinks=*/!reply.is_write},
                      reply.end,
                      reply.is_certain};
  // The caller holds the inode's lock until its raise, so no later call reads a smaller size.
  if (reply.is_certain)
    readable_sizes_ -= SizeRange::right_open(0, std::min(reply.end, unapplied_shrink_size_));
  if (reply.end > get_min() || reply.may_continue_append) add_sizes(reply.end, reply.end);
  if (extension_) {
    if (extension.thread_id != extension_->thread_id) extension.thread_id = 0;
    extension.is_distinct = false;
    extension.is_certain = false;
    extension.excludes_shrinks = false;
    extension.min_end = std::min(extension.min_end, extension_->min_end);
    extension.size = std::max(extension.size, extension_->size);
  }
  extension_ = extension;
}

void KernelSize::record_failed_write() {
  if (extension_) extension_->is_certain = false;
}

void KernelSize::record_assignment_reply(pid_t thread_id, bool is_truncation) {
  reply_sequence_ = ++sequence_;
  const Assignment assignment{
      {thread_id, sequence_, target_, /*is_distinct=*/target_ < get_min() || target_ > get_max(),
       /*excludes_shrinks=*/is_truncation},
      /*keeps_size=*/is_exact()};
  if (!extension_ && raise_count_ == 0 && !is_shrinking()) readable_sizes_.clear();
  add_sizes(target_, target_);
  assignment_ = assignment;
}

void KernelSize::record_unknown_size() {
  record_ended_effect({.max = kNoLimit});
  if (assignment_) assignment_->keeps_size = false;
}

void KernelSize::finish_extension(bool has_returned) {
  const std::optional<Extension> extension = std::exchange(extension_, std::nullopt);
  if (!extension) return;
  record_ended_effect({.max = extension->size});
  if (has_returned && extension->is_certain)
    bounds_.min = std::max(bounds_.min, std::min(extension->size, extension->overlapping.min));
}

void KernelSize::apply_assigned_size() {
  if (!assignment_ || std::exchange(assignment_->has_set_size, true)) return;
  const Assignment& assignment = *assignment_;
  record_ended_effect({assignment.size, assignment.size});
  bounds_ = assignment.overlapping;
}

void KernelSize::finish_assignment() {
  apply_assigned_size();
  assignment_.reset();
}

void KernelSize::confirm_callers() {
  finish_assignment();
  finish_extension(/*has_returned=*/true);
}

void KernelSize::confirm_thread(pid_t thread_id) {
  if (thread_id != 0 && find_extending_thread() == thread_id) finish_extension(/*has_returned=*/true);
  confirm_idle_thread(thread_id);
}

void KernelSize::confirm_idle_thread(pid_t thread_id) {
  if (thread_id == 0) return;
  if (find_assigning_thread() == thread_id) finish_assignment();
  if (find_extending_thread() == thread_id) finish_extension(/*has_returned=*/false);
}

void KernelSize::confirm_sleeping_thread(pid_t thread_id) {
  if (thread_id == 0 || !assignment_ || assignment_->thread_id != thread_id) return;
  if (assignment_->keeps_size) return finish_assignment();
  apply_assigned_size();
}

void KernelSize::confirm_no_writers() {
  finish_extension(/*has_returned=*/true);
  readable_sizes_ &= SizeRange::closed(get_min(), get_max());
}

std::optional<pid_t> KernelSize::find_assigning_thread() const {
  return assignment_ ? std::optional(assignment_->thread_id) : std::nullopt;
}

std::optional<pid_t> KernelSize::find_extending_thread() const {
  return extension_ ? std::optional(extension_->thread_id) : std::nullopt;
}

void KernelSize::start_raise() {
  if (raise_count_++ == 0) overlapping_raises_ = {};
  max_raised_size_ = std::max(max_raised_size_, target_);
  add_sizes(target_, target_);
}

void KernelSize::finish_raise(std::uint64_t size) {
  record_ended_effect({.max = size});
  bounds_.min = std::max(bounds_.min, std::min(size, overlapping_raises_.min));
  if (--raise_count_ == 0) max_raised_size_ = 0;
}

bool KernelSize::may_start_shrink() const { return !may_be_smaller(); }

void KernelSize::start_shrink() {
  ++shrink_count_;
  // An extension that was below the size can now take effect.
  if (extension_ && extension_->size > target_ && !extension_->is_distinct)
    add_sizes(std::max(extension_->min_end, target_), extension_->size);
  add_sizes(target_, target_);
  unapplied_shrink_size_ = std::min(unapplied_shrink_size_, target_);
  shrink_truncation_offset_ = std::min(shrink_truncation_offset_, target_);
}

void KernelSize::finish_shrink() {
  if (--shrink_count_ != 0) return;
  record_invalidation();
  shrink_truncation_offset_ = kNoLimit;
}

void KernelSize::record_invalidation() {
  record_ended_effect({.min = std::exchange(unapplied_shrink_size_, kNoLimit)});
}

void KernelSize::start_observation() { observation_ = Observation{++sequence_}; }

void KernelSize::record_intermediate_size(std::uint64_t size) {
  if (!observation_) return;
  const Observation observation = *observation_;
  const auto has_set_size = [&](const CallerEffect& effect) {
    return effect.sequence < observation.sequence && effect.is_distinct && effect.size == size;
  };
  const auto has_returned = [&](CallerEffect& effect) {
    if (effect.sequence > observation.sequence) return false;
    effect.max_observed_size = std::max(effect.max_observed_size, size);
    return effect.excludes_shrinks && size < std::min(effect.max_observed_size, effect.size);
  };
  if (assignment_ && has_returned(*assignment_)) finish_assignment();
  if (assignment_ && has_set_size(*assignment_)) apply_assigned_size();
  if (extension_ && (has_returned(*extension_) || has_set_size(*extension_)))
    finish_extension(/*has_returned=*/true);
  // Those effects precede the last result.
  observation_ = observation;
}

void KernelSize::finish_observation(std::uint64_t size) {
  record_intermediate_size(size);
  if (!observation_) return;
  bounds_ = observation_->overlapping;
  bounds_.add_bounds({size, size});
  observed_sequence_ = observation_->sequence;
  observation_.reset();
}

void KernelSize::start_barrier() {
  barrier_ = Barrier{++sequence_, readable_sizes_ & SizeRange::closed(get_min(), get_max())};
}

void KernelSize::finish_barrier() {
  const std::optional<Barrier> barrier = std::exchange(barrier_, std::nullopt);
  if (!barrier) return;
  readable_sizes_ &= barrier->sizes;
  if (assignment_ && assignment_->sequence < barrier->sequence) finish_assignment();
  if (extension_ && extension_->sequence < barrier->sequence) finish_extension(/*has_returned=*/true);
}

}  // namespace shoal
