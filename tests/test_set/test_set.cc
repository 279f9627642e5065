#include "test_set/test_set.h"

#include <google/protobuf/text_format.h>

#include "routing/chunk_content.h"
#include "server/admission/request_validation.h"
#include "server/service/record_reads.h"
#include "test_set/read_set_check.h"

namespace shoal {
namespace {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  SHOAL_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "{}", text);
  return message;
}

Task<> store_chunk_reply(SetState& state, const pb::ReadChunk& request, SetReply& reply) {
  const Status status = co_await read_chunk(state, request, reply);
  set_status(*reply.response.mutable_outcome(), status);
}

}  // namespace

pb::SetRequest parse_request(const std::string& text) { return parse_text<pb::SetRequest>(text); }
pb::SetCommand parse_command(const std::string& text) { return parse_text<pb::SetCommand>(text); }

TestSet::TestSet(SetId set_id, std::uint32_t widening_threshold) : machine_(set_id, store_) {
  reload();
  apply(
      parse_command(fmt::format("request {{ initialize_set {{ options {{ widening_threshold: {} }} "
                                "assignments {{ end: {} set_id: 1 epoch: 1 }} }} }}",
                                widening_threshold, kSlotCount)));
}

SetReply TestSet::call(pb::SetRequest request, std::vector<Bytes> payloads, Role role) {
  const Operation* operation = find_operation(request);
  if (operation == nullptr) return make_reply(validate_request(request, payloads, role, kWallTime));
  if (operation->get_slot != nullptr) request.set_slot(operation->get_slot(request));
  if (request.slot_epoch() == 0) request.set_slot_epoch(UINT64_MAX);
  if (operation->needs_retry_id && !request.has_retry_id()) {
    request.mutable_retry_id()->set_sequence(++last_sequence_);
    request.mutable_retry_id()->set_started_at(get_state().get_clock());
  }
  if (const Status status = validate_request(request, payloads, role, kWallTime); !status) {
    return make_reply(status);
  }
  if (const Status ownership = get_state().check_ownership(request); !ownership) return make_reply(ownership);
  if (operation->read != nullptr || request.has_read_chunk()) return read(request);
  pb::SetCommand command;
  command.set_version(kCommandVersion);
  *command.mutable_request() = std::move(request);
  return {.response = apply(std::move(command), std::move(payloads))};
}

SetReply TestSet::read(const pb::SetRequest& request) {
  const ReadSetCheck check(store_, get_read_set(get_state(), request), request);
  SetReply reply;
  if (request.has_read_chunk()) {
    TaskScope().spawn(store_chunk_reply(get_state(), request.read_chunk(), reply));
  } else {
    const Status status = find_operation(request)->read(request, {get_state(), get_moves(), reply.response});
    set_status(*reply.response.mutable_outcome(), status);
  }
  return reply;
}

pb::SetResponse TestSet::apply(pb::SetCommand command, std::vector<Bytes> payloads) {
  if (command.wall_time() == 0) command.set_agreed_time(kWallTime);
  std::vector<std::uint32_t> payload_sizes(payloads.size());
  std::ranges::transform(payloads, payload_sizes.begin(), &Bytes::size);
  store_.set_payloads(std::move(payloads));
  pb::SetResponse response;
  const ReadSetCheck check(store_, get_read_set(get_state(), command), command);
  machine_.apply(command, payload_sizes, response);
  return response;
}

InodeId TestSet::create_file(const std::string& name, const std::string& content) {
  const SetReply reply = call(
      parse_request(fmt::format("execute {{ steps {{ create_entry {{ name {{ directory_id: 1 name: '{}' }} "
                                "inode {{ mode: 0100644 }} }} }} }}",
                                name)),
      content.empty() ? std::vector<Bytes>() : std::vector{Bytes(content)});
  SHOAL_CHECK(reply.get_status());
  return reply.response.outcome().attributes().inode_id();
}

void TestSet::write_first_chunk(InodeId inode_id, std::uint32_t offset, const std::string& content) {
  pb::SetRequest request;
  request.mutable_write_inode()->set_inode_id(inode_id);
  request.mutable_write_inode()->set_offset(offset);
  SHOAL_CHECK(call(std::move(request), {Bytes(content)}).get_status());
}

std::string TestSet::read_first_chunk(InodeId inode_id) {
  const SetReply reply = call("read_chunk {{ inode_id: {} length: {} }}", inode_id, kChunkSize);
  SHOAL_CHECK(reply.get_status());
  const auto size =
      static_cast<std::uint32_t>(std::min(reply.response.outcome().attributes().size(), kChunkSize));
  return std::string(assemble_chunk_content(reply, {0, size}).view());
}

void TestSet::collect_orphans() {
  pb::SetCommand command;
  pb::CollectGarbage& garbage = *command.mutable_collect_garbage();
  for (const std::string& key : list_keys(Table::kOrphan)) garbage.add_keys(key);
  apply(std::move(command));
}

std::vector<std::string> TestSet::list_keys(Table table) const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : store_.get_records()) {
    if (get_table(key) == table) keys.push_back(key);
  }
  return keys;
}

}  // namespace shoal
