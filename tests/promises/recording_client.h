// A client whose calls are recorded.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "promises/call_timer.h"
#include "promises/caller_thread.h"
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

  [[nodiscard]] bool is_mount() const { return file_system_->is_mount(); }

  // A write is then durable only after a sync.
  void enable_write_behind() { buffers_writes_ = true; }
  [[nodiscard]] bool buffers_writes() const { return buffers_writes_; }

  // From now on, one thread makes all calls. Their times exclude the wait for it.
  void start_caller_thread() { caller_thread_ = std::make_unique<CallerThread>(); }

  // Runs `function` and records it as `call`.
  Status record_change(Call call, const std::function<Status(FileSystem&)>& function) const {
    return to_status(record_observation(std::move(call), [&](FileSystem& file_system) -> Result<Observation> {
      SHOAL_TRY(function(file_system));
      return Observation();
    }));
  }

  Result<Observation> record_observation(
      Call call, const std::function<Result<Observation>(FileSystem&)>& function) const {
    if (!caller_thread_) return run_call(std::move(call), function);
    std::optional<Result<Observation>> observation;
    caller_thread_->run_function([&] { observation.emplace(run_call(std::move(call), function)); });
    return *std::move(observation);
  }

  // Records a call whose times and result are already set.
  void record_call(Call call) const {
    call.client = name_;
    record_.write_call(call);
  }

 private:
  Result<Observation> run_call(Call call,
                               const std::function<Result<Observation>(FileSystem&)>& function) const {
    call.client = name_;
    const auto pending_call = record_.begin_call(std::move(call));
    get_call_timer() = {};
    Result<Observation> observation = function(*file_system_);
    const std::string prefix = get_call_timer().finish_calls();
    if (observation) {
      record_.end_call(pending_call, 0, observation->versions, prefix + observation->result);
    } else {
      record_.end_call(pending_call, to_errno(observation.code()), {},
                       prefix + observation.error().to_string());
    }
    return observation;
  }

  std::string name_;
  std::unique_ptr<FileSystem> file_system_;
  RecordWriter& record_;
  std::unique_ptr<CallerThread> caller_thread_;
  bool buffers_writes_ = false;
};

using ClientList = std::vector<RecordingClient>;
constexpr std::size_t kMaxClientCount = 64;  // An index must fit into six permission bits.

}  // namespace shoal::promises
