#include "engine_fixture.h"

#include "base/common/big_endian.h"
#include "storage/blob/blob_location.h"
#include "storage/byte_reader.h"

namespace shoal::storage {
namespace {

enum OperationCode : std::uint8_t { kPut, kPayload, kRemove };

void append_field(std::string& command, std::string_view field) {
  append_big_endian(command, static_cast<std::uint32_t>(field.size()));
  command += field;
}

}  // namespace

StorageOptions make_small_options() {
  return {.memory_bytes = 256 * kKiB,
          .reserve_bytes = 2 * kMiB,
          .min_segment_bytes = 64 * kKiB,
          .max_segment_bytes = kMiB,
          .max_inline_blob_bytes = 16,
          .index_flush_log_bytes = 512 * kKiB,
          .max_retained_log_bytes = 2 * kMiB,
          .reclaim_interval = 50ms,
          .scrub_bytes_per_second = 0};
}

std::string generate_content(simulator::Random& random, std::size_t size) {
  std::string content;
  while (content.size() < size) append_big_endian(content, random.generate());
  content.resize(size);
  return content;
}

LogEntryPointer make_entry(LogIndex index, Term term, const Operations& operations) {
  LogEntry entry{.index = index, .term = term, .kind = 1};
  std::string command;
  for (const auto& [key, value] : operations) {
    append_field(command, key);
    if (!value) {
      command += static_cast<char>(kRemove);
    } else if (key.empty() || is_blob_key(key)) {
      command += static_cast<char>(kPayload);
      entry.payloads.emplace_back(*value);
    } else {
      command += static_cast<char>(kPut);
      append_field(command, *value);
    }
  }
  entry.command = Bytes(std::move(command));
  return std::make_shared<const LogEntry>(std::move(entry));
}

void apply_to_model(KeyValues& model, const Operations& operations) {
  for (const auto& [key, value] : operations) {
    if (!value) {
      model.erase(key);
    } else if (!key.empty()) {
      model[key] = *value;
    }
  }
}

void apply_entry(StorageEngine& engine, const LogEntry& entry) {
  engine.begin_entry(entry.index);
  std::size_t payload_index = 0;
  for (ByteReader reader(entry.command); reader.has_input();) {
    const std::string_view key = reader.read_view(reader.read_integer<std::uint32_t>());
    const auto code = reader.read_integer<std::uint8_t>();
    if (code == kPut) engine.put(key, std::string(reader.read_view(reader.read_integer<std::uint32_t>())));
    if (code == kRemove) engine.remove(key);
    if (code == kPayload && !key.empty()) engine.put_blob(key, payload_index);
    if (code == kPayload) ++payload_index;
  }
  engine.set_applied_record(std::to_string(entry.index));
  engine.finish_entry();
}

Task<KeyValues> read_state(StorageEngine& engine) {
  KeyValues state;
  const Status scanned = engine.scan("", "\xFF\xFF", [&state](std::string_view key, std::string_view value) {
    SHOAL_CHECK(state.empty() || state.rbegin()->first < key);
    state.emplace(key, value);
    return true;
  });
  SHOAL_CHECK(scanned, "{}", scanned.error().to_string());
  for (auto& [key, value] : state) {
    if (!is_blob_key(key)) continue;
    const Result<Bytes> content = co_await engine.read_blob(key, 0, UINT64_MAX);
    value = content ? content->view() : content.error().to_string();
  }
  co_return state;
}

Task<Status> transfer_checkpoint(Checkpoint& checkpoint, CheckpointInstaller& installer) {
  for (CheckpointBatch batch; !batch.is_last;) {
    SHOAL_CO_ASSIGN(batch, co_await checkpoint.read_batch(batch.next_cursor, 100 * kKiB));
    SHOAL_CO_TRY(co_await installer.write_batch(batch.content));
  }
  co_return {};
}

EngineFixture::EngineFixture(simulator::Simulation& simulation, const std::string& name,
                             StorageOptions options)
    : simulation_(simulation), machine_(simulation.add_machine(name + ":1")), options_(options) {
  SHOAL_CHECK(start());
}

Status EngineFixture::start() {
  simulator::Process& process = machine_.start_process();
  fatal_error_.reset();
  SHOAL_ASSIGN(auto engine, open_storage_engine(process.get_loop(), process.get_disk(),
                                                process.get_index_factory(), options_));
  engine_ = &process.adopt(std::move(engine));
  engine_->set_callbacks(
      {.on_fatal_error = [this](const Error& error) { fatal_error_ = error; },
       .fetch_blob = [this](std::string key,
                            int /*attempt_index*/) { return fetch_from_peer(std::move(key)); }});
  return {};
}

Task<Result<Bytes>> EngineFixture::fetch_from_peer(std::string key) {
  if (peer_ == nullptr) co_return ErrorCode::kNotFound;
  co_return co_await peer_->engine_->read_local_blob(std::move(key));
}

void EngineFixture::commit(const Operations& operations, Term term) {
  engine_->append(make_entry(engine_->get_last_index() + 1, term, operations));
  sync();
  apply_until(engine_->get_last_index());
  engine_->set_retention_index(engine_->get_last_index() + 1);
}

void EngineFixture::sync() {
  engine_->request_sync();
  SHOAL_CHECK(simulation_.run_until(
      [this] { return engine_->get_durable_index() == engine_->get_last_index(); }, 60s));
}

void EngineFixture::apply_until(LogIndex last_index) {
  while (engine_->get_applied_position().index < last_index) {
    const auto entries =
        simulation_.run_task(engine_->read_entries(engine_->get_applied_position().index + 1, 64 * kKiB));
    for (const LogEntryPointer& entry : *entries) {
      if (entry->index <= last_index) apply_entry(*engine_, *entry);
    }
  }
}

void EngineFixture::restart() {
  machine_.lose_power();
  const Status status = start();
  SHOAL_CHECK(status, "{}", status.error().to_string());
  apply_until(engine_->get_last_index());
}

Result<Bytes> EngineFixture::read_blob(const std::string& key, std::uint64_t offset, std::uint64_t length) {
  return simulation_.run_task(engine_->read_blob(key, offset, length));
}

KeyValues EngineFixture::read_state() { return simulation_.run_task(storage::read_state(*engine_)); }

void EngineFixture::damage_blob(const std::string& key, std::uint64_t offset) {
  const BlobLocation location = decode_location(engine_->get(key)->value_or("")).value_or(BlobLocation());
  const auto node =
      machine_.get_disk_image().find_node(fmt::format("segments/1-{:016x}", location.position.segment_id));
  SHOAL_CHECK(node != nullptr, "key={}", key);
  node->content.flip_bit(location.position.offset + offset, 3);
}

std::unique_ptr<CheckpointInstaller> EngineFixture::receive_checkpoint(Checkpoint& checkpoint) {
  std::unique_ptr<CheckpointInstaller> installer = *simulation_.run_task(engine_->create_installer());
  SHOAL_CHECK(simulation_.run_task(transfer_checkpoint(checkpoint, *installer)));
  return installer;
}

}  // namespace shoal::storage
