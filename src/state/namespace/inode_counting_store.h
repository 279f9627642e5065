// A Store that counts its inode records in a replicated record, whichever operation writes them. The copies
// that a move makes count too. A Store without that record counts nothing until count_next_page is called.
#pragma once

#include "proto/space.pb.h"
#include "storage/forwarding_store.h"

namespace shoal {

Result<pb::InodeCount> get_inode_count(Store& store);

class InodeCountingStore final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Status load();
  // Extends the count by a bounded number of existing records.
  Status count_next_page();

  void put(std::string_view key, std::string_view value) override;
  void remove(std::string_view key) override;

 private:
  [[nodiscard]] bool is_counted(std::string_view key) const;
  void update_count(std::string_view key, bool will_exist);
  void save_count(std::uint64_t count);

  pb::InodeCount count_;
};

}  // namespace shoal
