#include "tools/fsck/buckets.h"

#include <utility>

#include "base/common/hash.h"

namespace shoal::fsck {
namespace {

std::uint64_t hash_integers(std::initializer_list<std::uint64_t> values) {
  return hash_bytes({reinterpret_cast<const char*>(values.begin()), values.size() * sizeof(std::uint64_t)});
}

}  // namespace

std::size_t Buckets::find_index(InodeId inode_id) const {
  return hash_integers({inode_id}) % buckets_.size();
}

std::size_t Buckets::find_index(BlobName blob) const {
  return hash_integers({blob.slot, blob.id}) % buckets_.size();
}

void Buckets::add_fact(std::size_t index, std::int64_t weight, std::initializer_list<std::uint64_t> fact) {
  buckets_[index].sum += static_cast<std::uint64_t>(weight) * hash_integers(fact);
  ++buckets_[index].fact_count;
}

pb::BucketList Buckets::export_buckets() const {
  pb::BucketList list;
  for (std::size_t index = 0, previous_index = 0; index < buckets_.size(); ++index) {
    const Bucket& bucket = buckets_[index];
    if (bucket.fact_count == 0 && !is_suspect(index)) continue;
    list.add_index_steps(index - std::exchange(previous_index, index));
    list.add_sums(bucket.sum);
    list.add_fact_counts(bucket.fact_count);
    list.add_marks(bucket.is_marked);
  }
  return list;
}

void Buckets::import_buckets(const pb::BucketList& list) {
  std::size_t index = 0;
  for (int item = 0; item < list.index_steps_size(); ++item) {
    index += list.index_steps(item);
    buckets_.at(index) = {list.sums(item), list.fact_counts(item), list.marks(item)};
  }
}

std::vector<std::pair<std::size_t, std::size_t>> Buckets::group_suspects(std::size_t begin, std::size_t end,
                                                                         std::size_t max_fact_count) const {
  std::vector<std::pair<std::size_t, std::size_t>> groups;
  std::size_t fact_count = 0;
  for (std::size_t index = begin; index < end; ++index) {
    if (!is_suspect(index)) continue;
    fact_count += buckets_[index].fact_count;
    if (groups.empty() || fact_count > max_fact_count) {
      groups.emplace_back(index, index);
      fact_count = buckets_[index].fact_count;
    }
    groups.back().second = index + 1;
  }
  return groups;
}

}  // namespace shoal::fsck
