#include <gtest/gtest.h>

#include "proto/set_service.pb.h"
#include "raft/replica.h"
#include "server/service/set_service.h"
#include "simulator/simulation.h"
#include "storage/storage_engine.h"

namespace shoal {
namespace {

TEST(SetServiceTest, KnowsNoCommandOfALaterRelease) {
  simulator::Simulation simulation(1);
  simulator::Process& process = simulation.add_machine("server:1").start_process();
  const auto engine =
      *open_storage_engine(process.get_loop(), process.get_disk(), process.get_index_factory(), {});
  Replica replica(process.get_transport(), *engine, {});
  VolumeLayout layout;
  const auto service = SetService::create(1, process.get_transport(), layout, *engine, replica);
  const auto is_known = [&](const pb::SetCommand& command) {
    return service->prepare_command(Bytes(command.SerializeAsString()));
  };
  const auto add_unknown_field = [](google::protobuf::Message& message) {
    message.GetReflection()->MutableUnknownFields(&message)->AddVarint(9999, 1);
  };
  EXPECT_FALSE(service->prepare_command(Bytes(std::string("\xff"))));

  pb::SetCommand command;
  add_unknown_field(*command.mutable_request());
  EXPECT_FALSE(is_known(command));
  // A client can send this request, and must not take the set out of service with it.
  command.mutable_request()->mutable_execute();
  EXPECT_TRUE(is_known(command));
  add_unknown_field(command);
  EXPECT_FALSE(is_known(command));
}

}  // namespace
}  // namespace shoal
