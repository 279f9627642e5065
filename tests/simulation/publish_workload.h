// The main job: clients publish files into one directory, and read, list and delete each other's files.
// Each file passes through fixed stages, so every answer is checked at once against the stages that the file
// was in during the call.
#pragma once

#include <deque>

#include "client/client.h"
#include "simulator/random.h"

namespace shoal::simulation {

class PublishWorkload {
 public:
  PublishWorkload(simulator::Random& random, InodeId directory_id);

  // The methods return the error of a call that failed. A wrong answer fails the scenario.
  Task<Status> run_random_operation(Client& client);
  Task<Status> publish_file(Client& client);
  Task<Status> verify_all_files(Client& client);

 private:
  enum class Stage : std::uint8_t { kAbsent, kTemporary, kPublished, kDeleted };
  struct File {
    std::size_t index = 0;
    std::uint64_t size = 0;
    Stage acknowledged_stage = Stage::kAbsent;
    Stage requested_stage = Stage::kTemporary;
  };

  [[nodiscard]] Location get_temporary_location(const File& file) const;
  [[nodiscard]] Location get_final_location(const File& file) const;
  std::uint64_t choose_size();
  Task<Status> verify_file(Client& client, const File& file);
  Task<Status> verify_listing(Client& client);
  Task<Status> delete_file(Client& client, File& file);

  simulator::Random& random_;
  InodeId directory_id_;
  std::deque<File> files_;
};

}  // namespace shoal::simulation
