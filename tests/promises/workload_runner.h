// One instance of a workload: an updater thread, and an observer thread for each client. The updater replaces
// its object with the next generation after the final version, and after an error, whose outcome is unknown.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "promises/workloads.h"

namespace shoal::promises {

// Creates `path` and its parents where they are missing.
Status create_directories(const RecordingClient& client, const std::string& path);

struct RunnerOptions {
  std::string directory;  // Generation N is in the subdirectory N.
  std::function<ObjectPointer(const std::string& object_directory, std::size_t generation)> make_object;
  // A further directory that a generation needs, if any.
  std::function<std::string(std::size_t generation)> get_shared_directory;
  // Without it, each update uses a random client. With it, updates continue while other clients are paused.
  std::optional<std::size_t> updater_index;
  Duration update_interval{};  // Means of random pauses.
  Duration observation_interval{};
  // Added to each pause between updates. If it is positive, every update also ends the observers' pauses.
  Duration quiet_period{};
  bool has_idle_periods = true;  // They let clients obtain leases.
  bool is_remote = false;        // Another recorder makes the updates.
};

class WorkloadRunner {
 public:
  WorkloadRunner(RunnerOptions options, const ClientList& clients, std::stop_token stop_token);

  // Waits for the threads, which end when the stop token is set.
  void join_threads() { threads_.clear(); }
  // Verifies every generation. Call it after join_threads().
  void verify_objects(const RecordingClient& client);

 private:
  void run_updater();
  void update_object(std::size_t generation);
  void follow_remote_updater();
  void run_observer(const RecordingClient& client);
  void wait_for_quiet_period();
  TestObject& add_object(std::size_t generation);
  TestObject* choose_object();
  [[nodiscard]] const RecordingClient& choose_updater() const;
  [[nodiscard]] std::string get_object_directory(std::size_t generation) const;

  RunnerOptions options_;
  const ClientList& clients_;
  std::stop_token stop_token_;
  std::mutex mutex_;
  std::condition_variable_any quiet_period_started_;
  std::size_t quiet_period_count_ = 0;
  std::vector<ObjectPointer> objects_;
  std::vector<std::jthread> threads_;
};

}  // namespace shoal::promises
