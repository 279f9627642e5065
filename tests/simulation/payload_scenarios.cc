// Bits that flip in a request's payload between its sender and the leader's proposal.
#include <set>

#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// The first copy of each payload is damaged. The append crosses a chunk boundary, so the leader stages it.
void run_flipped_payloads(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(test_bed.create_unrecorded_file());
  std::set<std::string> seen_payloads;
  SetTraffic traffic(simulation, [&](const SetPacket& sent) -> std::optional<Duration> {
    if (!sent.packet.is_to_server() || sent.packet.message.payloads.empty()) return 0s;
    std::string payload(sent.packet.message.payloads.front().view());
    if (!seen_payloads.insert(payload).second) return 0s;
    payload.back() = static_cast<char>(static_cast<unsigned char>(payload.back()) ^ 1U);
    simulator::Packet damaged = sent.packet;
    damaged.message.payloads.front() = Bytes(std::move(payload));
    traffic.send_packet(std::move(damaged));
    return std::nullopt;
  });
  const std::string first_part(kChunkSize - 100, 'a');
  const std::string appended_part(300, 'b');
  const std::string last_part(kChunkSize, 'c');
  expect_value(simulation.run_task(file->write(0, Bytes(first_part))), "first write");
  expect_value(simulation.run_task(file->append(Bytes(appended_part))), "append");
  expect_value(simulation.run_task(file->write(kChunkSize + 200, Bytes(last_part))), "last write");
  const Bytes content = expect_value(simulation.run_task(file->read(0, 3 * kChunkSize)), "read");
  expect_true(seen_payloads.size() >= 3, "only {} payloads were damaged", seen_payloads.size());
  expect_true(content.view() == first_part + appended_part + last_part, "the file has a flipped bit");
}

const DirectedScenarios kScenarios{{"flipped-payloads", run_flipped_payloads}};

}  // namespace
}  // namespace shoal::simulation
