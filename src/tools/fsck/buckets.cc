#include "tools/fsck/buckets.h"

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

std::vector<std::pair<std::size_t, std::size_t>> Buckets::group_suspects(std::size_t max_fact_count) const {
  std::vector<std::pair<std::size_t, std::size_t>> groups;
  std::size_t fact_count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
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
