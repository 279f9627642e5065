#include "promises/workload_runner.h"

namespace shoal::promises {
namespace {

Duration generate_duration(Duration mean_duration) {
  return Duration(generate_random(2 * mean_duration.count() + 1));
}

void sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

}  // namespace

Status create_directories(const RecordingClient& client, const std::string& path) {
  return client.record_change({.operation = "mkdir", .path = path}, [&](FileSystem& file_system) -> Status {
    std::filesystem::path prefix;
    for (const std::filesystem::path& component : std::filesystem::path(path)) {
      prefix /= component;
      const Status status = file_system.create_directory(prefix);
      if (status.code() != ErrorCode::kExists) SHOAL_TRY(status);
    }
    return {};
  });
}

WorkloadRunner::WorkloadRunner(RunnerOptions options, const ClientList& clients, std::stop_token stop_token)
    : options_(std::move(options)), clients_(clients), stop_token_(std::move(stop_token)) {
  threads_.emplace_back([this] { options_.is_remote ? follow_remote_updater() : run_updater(); });
  for (const RecordingClient& client : clients) threads_.emplace_back([&] { run_observer(client); });
}

void WorkloadRunner::verify_objects(const RecordingClient& client) {
  if (options_.is_remote) return;
  for (const ObjectPointer& object : objects_) object->verify(client);
}

void WorkloadRunner::run_updater() {
  for (std::size_t generation = 0; !stop_token_.stop_requested(); std::this_thread::sleep_for(200ms)) {
    const auto& get_shared_directory = options_.get_shared_directory;
    if (get_shared_directory && !create_directories(choose_updater(), get_shared_directory(generation)))
      continue;
    if (create_directories(choose_updater(), get_object_directory(generation))) update_object(generation++);
  }
}

void WorkloadRunner::update_object(std::size_t generation) {
  TestObject& object = add_object(generation);
  for (Version version = 1; version <= object.get_final_version() && !stop_token_.stop_requested();
       ++version) {
    if (!object.update(choose_updater(), version)) return;
    object.raise_recent_version(version);
    if (options_.quiet_period > 0s) wait_for_quiet_period();
    const bool is_idle = options_.has_idle_periods && generate_random(40) == 0;
    sleep_unless_stopped(generate_duration(is_idle ? 700ms : options_.update_interval), stop_token_);
  }
  static_cast<void>(object.finish_updates());
}

void WorkloadRunner::wait_for_quiet_period() {
  {
    const std::scoped_lock lock(mutex_);
    ++quiet_period_count_;
  }
  quiet_period_started_.notify_all();
  sleep_unless_stopped(options_.quiet_period, stop_token_);
}

void WorkloadRunner::follow_remote_updater() {
  for (std::size_t generation = 0; !stop_token_.stop_requested(); std::this_thread::sleep_for(200ms)) {
    const std::string directory = get_object_directory(generation);
    static_cast<void>(choose_updater().record_change(
        {.operation = "stat", .path = directory}, [&](FileSystem& file_system) {
          const Status status = to_status(file_system.get_status(directory));
          if (status) add_object(generation++);
          return status.code() == ErrorCode::kNotFound ? Status() : status;
        }));
  }
}

void WorkloadRunner::run_observer(const RecordingClient& client) {
  std::size_t previous_count = 0;
  while (!stop_token_.stop_requested()) {
    if (TestObject* object = choose_object()) object->observe(client);
    std::unique_lock lock(mutex_);
    quiet_period_started_.wait_for(lock, stop_token_, generate_duration(options_.observation_interval),
                                   [&] { return quiet_period_count_ != previous_count; });
    previous_count = quiet_period_count_;
  }
}

TestObject& WorkloadRunner::add_object(std::size_t generation) {
  const std::scoped_lock lock(mutex_);
  return *objects_.emplace_back(options_.make_object(get_object_directory(generation), generation));
}

TestObject* WorkloadRunner::choose_object() {
  const std::scoped_lock lock(mutex_);
  if (objects_.empty()) return nullptr;
  return (generate_random(20) == 0 ? objects_[generate_random(objects_.size())] : objects_.back()).get();
}

const RecordingClient& WorkloadRunner::choose_updater() const {
  return clients_[options_.updater_index.value_or(generate_random(clients_.size())) % clients_.size()];
}

std::string WorkloadRunner::get_object_directory(std::size_t generation) const {
  return fmt::format("{}/{}", options_.directory, generation);
}

}  // namespace shoal::promises
