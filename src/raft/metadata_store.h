// The replica's identity, term and vote. Changes are visible at once and durable later.
#pragma once

#include "base/runtime/async.h"
#include "raft/membership.h"

namespace shoal::raft {

class MetadataStore {
 public:
  MetadataStore(EventLoop& loop, StorageEngine& engine) : loop_(loop), engine_(engine), saved_(loop) {}

  // Reads the engine's record, or creates a member id if there is none.
  Status load();

  [[nodiscard]] const wire::Metadata& get() const { return metadata_; }
  // Changes stay in memory until save() is called.
  wire::Metadata& edit() { return metadata_; }
  // Starts saving, if anything has changed. The record is durable before any entry that is appended later.
  void save();
  // Returns once the saves that started before the call are durable.
  Task<> wait_until_saved();

  [[nodiscard]] bool is_saving() const { return durable_sequence_ != metadata_.sequence(); }
  [[nodiscard]] Term get_durable_term() const { return durable_term_; }
  [[nodiscard]] std::uint64_t get_durable_sequence() const { return durable_sequence_; }

 private:
  Task<> run_save();

  EventLoop& loop_;
  StorageEngine& engine_;
  wire::Metadata metadata_;
  std::string last_record_;
  Term durable_term_ = 0;
  std::uint64_t durable_sequence_ = 0;
  Notifier saved_;
  TaskScope tasks_;
};

}  // namespace shoal::raft
