// A client whose calls are recorded.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "promises/file_system.h"
#include "promises/record.h"

namespace shoal::promises {

struct Observation {
  VersionSet versions;
  std::string result;
};

class RecordingClient {
 public:
  RecordingClient(std::string name, std::unique_ptr<FileSystem> file_system, RecordWriter& record)
      : name_(std::move(name)), file_system_(std::move(file_system)), record_(record) {}

  // Runs `function` and records it as `call`.
  Status record_change(Call call, const std::function<Status(FileSystem&)>& function) const {
    return to_status(record_observation(std::move(call), [&](FileSystem& file_system) -> Result<Observation> {
      SHOAL_TRY(function(file_system));
      return Observation();
    }));
  }

  Result<Observation> record_observation(
      Call call, const std::function<Result<Observation>(FileSystem&)>& function) const {
    call.client = name_;
    const auto pending_call = record_.begin_call(std::move(call));
    Result<Observation> observation = function(*file_system_);
    if (observation) {
      record_.end_call(pending_call, 0, observation->versions, observation->result);
    } else {
      record_.end_call(pending_call, to_errno(observation.code()), {}, observation.error().to_string());
    }
    return observation;
  }

  // Records a call whose times and result are already set.
  void record_call(Call call) const {
    call.client = name_;
    record_.write_call(call);
  }

 private:
  std::string name_;
  std::unique_ptr<FileSystem> file_system_;
  RecordWriter& record_;
};

using ClientList = std::vector<RecordingClient>;
constexpr std::size_t kMaxClientCount = 64;  // An index must fit into six permission bits.

}  // namespace shoal::promises
