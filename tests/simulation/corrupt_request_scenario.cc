// A structure-aware fuzzer for the set service: it repeats the requests of a real workload with wrong fields.
// A valid request may damage files, so only this is checked: no server crashes, and every set stays healthy.
#include "protocol/protocol_limits.h"
#include "rpc/message_codec.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using Field = google::protobuf::FieldDescriptor;
using ProtoMessage = google::protobuf::Message;
using simulator::Random;

constexpr int kRequestCount = 600;

struct RecordedRequest {
  Address server_address;
  pb::SetRequest request;
  std::vector<Bytes> payloads;
};

std::uint64_t corrupt_integer(Random& random, std::uint64_t value) {
  const std::uint64_t power_of_two = std::uint64_t{1} << random.generate_below(64);
  return random.choose_value<std::uint64_t>({0, 1, value - 1, value + 1, value ^ power_of_two, power_of_two,
                                             power_of_two - 1, kChunkSize, kMaxFileSize, ~std::uint64_t{0}});
}

void corrupt_message(Random& random, ProtoMessage& message);

void corrupt_repeated_field(Random& random, ProtoMessage& message, const Field* field) {
  const auto& reflection = *message.GetReflection();
  if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
    const int size = reflection.FieldSize(message, field);
    const int index = random.generate_between(0, size);
    corrupt_message(random, index == size ? *reflection.AddMessage(&message, field)
                                          : *reflection.MutableRepeatedMessage(&message, field, index));
  } else if (field->cpp_type() == Field::CPPTYPE_UINT32) {
    reflection.AddUInt32(&message, field, corrupt_integer(random, 0));
  } else if (field->cpp_type() == Field::CPPTYPE_UINT64) {
    reflection.AddUInt64(&message, field, corrupt_integer(random, 0));
  }
}

void corrupt_field(Random& random, ProtoMessage& message, const Field* field) {
  const auto& reflection = *message.GetReflection();
  if (random.generate_bool(0.05)) return reflection.ClearField(&message, field);
  if (field->is_repeated()) return corrupt_repeated_field(random, message, field);
  switch (field->cpp_type()) {
    case Field::CPPTYPE_MESSAGE:
      return corrupt_message(random, *reflection.MutableMessage(&message, field));
    case Field::CPPTYPE_UINT32:
      return reflection.SetUInt32(&message, field,
                                  corrupt_integer(random, reflection.GetUInt32(message, field)));
    case Field::CPPTYPE_UINT64:
      return reflection.SetUInt64(&message, field,
                                  corrupt_integer(random, reflection.GetUInt64(message, field)));
    case Field::CPPTYPE_INT64:
      return reflection.SetInt64(&message, field,
                                 corrupt_integer(random, reflection.GetInt64(message, field)));
    case Field::CPPTYPE_BOOL:
      return reflection.SetBool(&message, field, !reflection.GetBool(message, field));
    case Field::CPPTYPE_ENUM:
      return reflection.SetEnumValue(&message, field,
                                     random.generate_between(0, field->enum_type()->value_count()));
    case Field::CPPTYPE_STRING:
      return reflection.SetString(
          &message, field,
          std::string(random.choose_value({0, 1, 255, 256}), random.choose_value({'a', '/'})));
    default:
      return reflection.ClearField(&message, field);
  }
}

// Prefers the fields that are present, so that most requests keep their operation.
void corrupt_message(Random& random, ProtoMessage& message) {
  const auto& descriptor = *message.GetDescriptor();
  std::vector<const Field*> fields;
  if (random.generate_bool(0.6)) message.GetReflection()->ListFields(message, &fields);
  if (fields.empty()) {
    for (int index = 0; index < descriptor.field_count(); ++index) fields.push_back(descriptor.field(index));
  }
  if (!fields.empty()) corrupt_field(random, message, random.choose_element(fields));
}

void corrupt_request(Random& random, pb::SetRequest& request) {
  // A known retry id would be answered from its record.
  if (request.has_retry_id()) request.mutable_retry_id()->set_session_id(random.generate());
  const Field* operation = pb::SetRequest::descriptor()->FindFieldByNumber(request.operation_case());
  for (std::uint64_t count = random.generate_between(0, 3); count > 0; --count) {
    random.generate_bool(0.85) ? corrupt_field(random, request, operation) : corrupt_message(random, request);
  }
}

// Returns the requests by operation, so that rare operations are chosen as often as frequent ones.
std::map<int, std::vector<RecordedRequest>> record_workload(TestBed& test_bed) {
  std::map<int, std::vector<RecordedRequest>> requests;
  const SetTraffic traffic(test_bed.get_simulation(), [&requests](const SetPacket& packet) {
    if (packet.packet.is_to_server()) {
      requests[packet.request.operation_case()].push_back(
          {packet.packet.connection->server_address, packet.request, packet.packet.message.payloads});
    }
    return 0s;
  });
  test_bed.run_burst(40);
  return requests;
}

}  // namespace

void run_corrupt_requests(Simulation& simulation) {
  Random& random = simulation.get_random();
  TestBed test_bed(simulation, ClusterOptions::generate(random));
  const auto recorded_requests = record_workload(test_bed);
  for (Worker& worker : test_bed.get_driver().get_workers()) worker.machine.crash();

  Transport& transport =
      simulation.add_machine("faulty-client", Role::kClient).start_process().get_transport();
  for (int index = 0; index < kRequestCount; ++index) {
    auto [address, request, payloads] =
        random.choose_element(random.choose_element(recorded_requests).second);
    corrupt_request(random, request);
    simulation.create_logger("scenario").debug("request: {}", request.ShortDebugString());
    std::ignore = simulation.run_task(
        transport.call(address, Channel::kDefault, Service::kSet, encode_message(request, payloads), 100ms));
  }
  simulation.run_for(1min);  // Transaction recovery and garbage collection read what the requests left.
  test_bed.get_cluster().wait_until_healthy();
}

}  // namespace shoal::simulation
