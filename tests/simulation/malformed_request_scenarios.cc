// Requests that no client of this release sends, and that corrupt-requests cannot produce.
#include <google/protobuf/unknown_field_set.h>

#include "protocol/outcome.h"
#include "rpc/message_codec.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// The parser's default limit is 100 levels, and a log entry adds one to those of its request.
void run_deeply_nested_request(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  Transport& transport =
      simulation.add_machine("faulty-client", Role::kReadOnlyClient).start_process().get_transport();
  pb::SetRequest request;
  request.set_set_id(1);
  request.set_slot(get_slot(inode_id));
  request.set_slot_epoch(UINT64_MAX);
  request.mutable_set_file_locks()->set_inode_id(inode_id);
  auto* innermost_group = pb::SetRequest::GetReflection()->MutableUnknownFields(&request);
  int accepted_count = 0;
  for (int depth = 1; depth <= 110; ++depth) {
    innermost_group = innermost_group->AddGroup(9999);
    request.mutable_retry_id()->set_sequence(depth);
    const Node* leader = test_bed.get_cluster().find_leader(1);
    expect_true(leader != nullptr, "the set has no leader after a request with depth={}", depth - 1);
    const Message reply =
        expect_value(simulation.run_task(transport.call(leader->get_address(), Channel::kDefault,
                                                        Service::kSet, encode_message(request), 10s)),
                     "a nested request");
    if (to_status(expect_value(decode_body<pb::SetResponse>(reply.body), "its reply").outcome()))
      ++accepted_count;
  }
  expect_true(accepted_count > 0, "the set accepted no request with an unknown field");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"deeply-nested-request", run_deeply_nested_request}};

}  // namespace
}  // namespace shoal::simulation
