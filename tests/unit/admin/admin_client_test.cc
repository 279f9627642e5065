#include "tools/admin/admin_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "protocol/outcome.h"
#include "rpc/message_codec.h"
#include "simulator/simulation.h"
#include "support/result_matchers.h"

namespace shoal {
namespace {

// Three configuration servers, of which the last leads and first answers with `leader_errors`.
class AdminClientTest : public testing::Test {
 protected:
  AdminClientTest() {
    for (const Address& address : addresses) {
      machines.push_back(&simulation.add_machine(address));
      machines.back()->start_process().get_transport().set_handler(
          Service::kConfig, [this, address](const Peer& /*peer*/, Message request, Responder respond) {
            respond(encode_message(handle_request(address, *decode_body<pb::ConfigRequest>(request.body))));
          });
    }
  }

  pb::ConfigResponse handle_request(const Address& address, const pb::ConfigRequest& request) {
    pb::ConfigResponse response;
    if (address != addresses.back()) {
      set_status(*response.mutable_outcome(), ErrorCode::kNotLeader);
      response.set_leader_address(addresses.back());
      return response;
    }
    request_ids.push_back(request.request_id());
    if (!leader_errors.empty()) {
      set_status(*response.mutable_outcome(), Error{leader_errors.front(), "planted"});
      leader_errors.pop_front();
    }
    return response;
  }

  Status call(pb::ConfigRequest request = {}) {
    return to_status(simulation.run_task(client.call(std::move(request))));
  }

  simulator::Simulation simulation{1};
  std::vector<Address> addresses{"a:1", "b:1", "c:1"};
  std::vector<simulator::Machine*> machines;
  std::deque<ErrorCode> leader_errors;
  std::vector<std::uint64_t> request_ids;
  AdminClient client{simulation.add_machine("admin:1", Role::kAdministrator).start_process().get_transport(),
                     addresses};
};

TEST_F(AdminClientTest, FindsTheLeaderBehindASilentServer) {
  machines[0]->lose_power();
  EXPECT_THAT(call(), IsOk());
}

TEST_F(AdminClientTest, RepeatsAChangeUnderOneRequestId) {
  leader_errors = {ErrorCode::kUnavailable, ErrorCode::kConflict};
  EXPECT_THAT(call(), IsOk());
  EXPECT_THAT(call(), IsOk());
  const std::uint64_t first_id = request_ids.front();
  EXPECT_THAT(request_ids, testing::ElementsAre(first_id, first_id, first_id, testing::Ne(first_id)));
}

TEST_F(AdminClientTest, ReturnsAConflictWithTheExpectedVersion) {
  leader_errors = {ErrorCode::kConflict};
  pb::ConfigRequest request;
  request.set_expected_version(3);
  EXPECT_THAT(call(request), IsError(ErrorCode::kConflict, "planted"));
}

TEST_F(AdminClientTest, NamesTheServersOnTimeout) {
  machines[2]->crash();
  EXPECT_THAT(call(), IsError(ErrorCode::kTimeout, "a:1, b:1, c:1"));
}

}  // namespace
}  // namespace shoal
