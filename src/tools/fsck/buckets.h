// Order-independent sums that show, in constant memory, which inodes and blobs may be inconsistent.
// A record that refers to an object adds a hash to the object's bucket, and the object subtracts the same
// hash once for each reference that it expects. A bucket of consistent objects therefore sums to zero.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "proto/scan_state.pb.h"
#include "tools/fsck/record_decoder.h"

namespace shoal::fsck {

class Buckets {
 public:
  explicit Buckets(std::size_t bucket_count) : buckets_(bucket_count) {}

  [[nodiscard]] std::size_t find_index(InodeId inode_id) const;
  [[nodiscard]] std::size_t find_index(BlobName blob) const;

  // Adds `weight` times the hash of `fact`.
  void add_fact(std::size_t index, std::int64_t weight, std::initializer_list<std::uint64_t> fact);
  void mark_suspect(std::size_t index) { buckets_[index].is_marked = true; }
  void clear_bucket(std::size_t index) { buckets_[index] = {}; }

  [[nodiscard]] pb::BucketList export_buckets() const;
  void import_buckets(const pb::BucketList& list);

  [[nodiscard]] bool is_suspect(std::size_t index) const {
    return buckets_[index].sum != 0 || buckets_[index].is_marked;
  }
  // Returns consecutive index ranges that cover the suspect buckets in [begin, end), each with about
  // `max_fact_count` facts in suspect buckets at most. An object has at least one fact.
  [[nodiscard]] std::vector<std::pair<std::size_t, std::size_t>> group_suspects(
      std::size_t begin, std::size_t end, std::size_t max_fact_count) const;

 private:
  struct Bucket {
    std::uint64_t sum = 0;
    std::uint32_t fact_count = 0;
    bool is_marked = false;
  };

  std::vector<Bucket> buckets_;
};

}  // namespace shoal::fsck
