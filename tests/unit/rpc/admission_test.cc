// Both sides of admission, over the simulated network.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/runtime/async.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using simulator::Machine;

class AdmissionTest : public testing::Test {
 protected:
  static constexpr std::size_t kBudget = 8 * kMiB;
  static constexpr Duration kCallTimeout = 1s;
  static constexpr Duration kServiceTime = 100ms;
  static constexpr Duration kLatency = 5ms;

  struct Call {
    Duration start_time;
    std::optional<ErrorCode> code;
    Duration duration{0};
  };

  // The body of a request says what the handler does.
  static constexpr const char* kWrite = "write";
  static constexpr const char* kBlockedWrite = "blocked write";
  static constexpr const char* kRead = "read";
  static constexpr const char* kBlockedRead = "blocked read";

  AdmissionTest() {
    simulation_.get_network().get_conditions() = {.min_latency = kLatency, .max_latency = kLatency};
    server_.get_transport().set_admission_budget(kBudget);
    for (const Service service : {Service::kSet, Service::kRaft}) {
      server_.get_transport().set_handler(
          service, [this](const Peer& peer, Message request, Responder responder) {
            server_.spawn(serve_request(peer, std::move(request), std::move(responder)));
          });
    }
  }
  void TearDown() override { simulation_.end_all_processes(); }

  Task<> serve_request(Peer peer, Message request, Responder responder) {
    ++request_count_;
    Message reply;
    if (request.body.view().ends_with(kRead)) {
      const bool is_admitted = co_await server_.get_transport().admit_reply(peer, content_.size());
      if (!is_admitted) co_return;
      reply.payloads.push_back(content_);
    }
    const std::size_t size = get_payload_size(request) + get_payload_size(reply);
    max_held_bytes_ = std::max(max_held_bytes_, held_bytes_ += size);
    if (request.body.view().starts_with("blocked")) co_await unblocked_.wait();
    co_await sleep_for(server_.get_loop(), kServiceTime);
    held_bytes_ -= size;
    responder(std::move(reply));
  }

  Machine& add_client() {
    Machine& machine = simulation_.add_machine(fmt::format("client{}", ++client_count_), Role::kClient);
    machine.start_process();
    return machine;
  }

  Message make_request(const char* action, std::size_t payload_size = kMiB) {
    Message request{.body = Bytes(action)};
    if (request.body.view().ends_with(kWrite)) request.payloads.push_back(content_.slice(0, payload_size));
    return request;
  }

  Task<> record_result(Future<Result<Message>> reply, Call& call) {
    const Result<Message> result = co_await reply;
    call.code = result.code();
    call.duration = simulation_.now() - call.start_time;
  }

  Call& start_call(Machine& client, Message request, Service service = Service::kSet) {
    Call& call = calls_.emplace_back(Call{.start_time = simulation_.now()});
    simulator::Process& process = client.get_process();
    process.spawn(record_result(
        process.get_transport().call("server", Channel::kDefault, service, std::move(request), kCallTimeout),
        call));
    return call;
  }

  std::vector<Machine*> start_burst(int client_count, const char* action) {
    std::vector<Machine*> clients;
    for (int index = 0; index < client_count; ++index)
      start_call(*clients.emplace_back(&add_client()), make_request(action));
    return clients;
  }

  Duration wait_for_success(const Call& call) {
    EXPECT_TRUE(simulation_.run_until([&call] { return call.code.has_value(); }, 5min));
    EXPECT_EQ(call.code, Status().code());
    return call.duration;
  }

  void expect_all_calls_succeed() {
    for (const Call& call : calls_) wait_for_success(call);
    expect_budget_released();
  }

  void expect_budget_released() {
    simulation_.run_for(3 * kWindowTerm);
    EXPECT_EQ(get_statistics().admitted_bytes, 0);
    EXPECT_EQ(get_statistics().window_bytes, 0);
    EXPECT_EQ(get_statistics().waiting_bytes, 0);
  }

  AdmissionStatistics get_statistics() { return server_.get_transport().get_admission_statistics(); }

  simulator::Simulation simulation_{1};
  simulator::Process& server_ = simulation_.add_machine("server").start_process();
  const Bytes content_{std::string(kMiB, 'a')};
  Notifier unblocked_{server_.get_loop()};
  std::deque<Call> calls_;
  int client_count_ = 0;
  std::size_t request_count_ = 0;
  std::size_t held_bytes_ = 0;
  std::size_t max_held_bytes_ = 0;
};

TEST_F(AdmissionTest, BurstOfWritesStaysWithinTheBudgetAndNeverTimesOut) {
  start_burst(1000, kWrite);
  expect_all_calls_succeed();
  EXPECT_EQ(max_held_bytes_, kBudget);
  EXPECT_EQ(request_count_, 1000);
  EXPECT_LT(calls_.back().duration, 1000 / (kBudget / kMiB) * (kServiceTime + 2 * kLatency) * 11 / 10);
}

TEST_F(AdmissionTest, RequestIsPassedByFewLaterOnesOfItsSize) {
  for (int index = 0; index < 1000; ++index) {
    start_call(add_client(), make_request(kWrite));
    simulation_.run_for(1ms);
  }
  expect_all_calls_succeed();
  // One budget of calls is served together, and another may pass a call during each of its polls.
  for (const Call& call : calls_) {
    const auto has_passed = [&call](const Call& other) {
      return other.start_time > call.start_time &&
             other.start_time + other.duration < call.start_time + call.duration;
    };
    ASSERT_LE(std::ranges::count_if(calls_, has_passed), 4 * kBudget / kMiB);
  }
}

TEST_F(AdmissionTest, BurstOfReadsStaysWithinTheBudgetAndNeverTimesOut) {
  start_burst(1000, kRead);
  expect_all_calls_succeed();
  EXPECT_EQ(max_held_bytes_, kBudget);
}

TEST_F(AdmissionTest, BurstOfSmallWritesIsBoundedByTheBudgetAndTheBaseWindows) {
  constexpr int kClientCount = 50;
  for (int client_index = 0; client_index < kClientCount; ++client_index) {
    Machine& client = add_client();
    for (int index = 0; index < 200; ++index) start_call(client, make_request(kWrite, 4 * kKiB));
  }
  expect_all_calls_succeed();
  EXPECT_LE(max_held_bytes_, kBudget + kClientCount * kBaseWindowSize);
}

TEST_F(AdmissionTest, SmallRequestsAndRaftTakeOneRoundTripWhileTheBudgetIsExhausted) {
  start_burst(100, kBlockedWrite);
  simulation_.run_for(5s);
  EXPECT_EQ(wait_for_success(start_call(add_client(), make_request(kWrite, kBaseWindowSize))) / kLatency,
            kServiceTime / kLatency + 2);
  EXPECT_EQ(wait_for_success(start_call(add_client(), make_request(kWrite), Service::kRaft)) / kLatency,
            kServiceTime / kLatency + 2);
}

TEST_F(AdmissionTest, UncontendedWriterOffersOncePerWindowTerm) {
  Machine& client = add_client();
  const Duration end_time = simulation_.now() + 10 * kWindowTerm;
  while (simulation_.now() < end_time) wait_for_success(start_call(client, make_request(kWrite)));
  EXPECT_GE(request_count_, 85);
  EXPECT_LE(get_statistics().admission_count, 10);
}

TEST_F(AdmissionTest, ConnectionWithManyRequestsDoesNotDelayAnother) {
  Machine& busy_client = add_client();
  for (int index = 0; index < 1000; ++index) start_call(busy_client, make_request(kWrite));
  simulation_.run_for(2s);
  EXPECT_LT(wait_for_success(start_call(add_client(), make_request(kWrite))), 3 * kServiceTime);
}

TEST_F(AdmissionTest, ConnectionsShareTheBudgetByBytes) {
  start_burst(1000, kWrite);
  simulation_.run_for(2s);
  EXPECT_LT(wait_for_success(start_call(add_client(), make_request(kWrite, 32 * kKiB))), 3 * kServiceTime);
}

TEST_F(AdmissionTest, RequestLargerThanTheBudgetIsNotStarvedBySmallOnes) {
  Machine& busy_client = add_client();
  for (int index = 0; index < 10000; ++index) start_call(busy_client, make_request(kWrite, 64 * kKiB));
  simulation_.run_for(1s);
  Message request = make_request(kWrite);
  request.payloads.resize(2 * kBudget / kMiB, content_);
  wait_for_success(start_call(add_client(), request));
  EXPECT_LT(request_count_, 2000);
}

TEST_F(AdmissionTest, SilentConnectionIsNotStarvedByActiveOnesOnASlowServer) {
  server_.get_transport().set_admission_budget(kMiB);
  start_burst(1, kBlockedWrite);
  simulation_.run_for(3s);
  const Call& silent_call = start_call(add_client(), make_request(kWrite));
  simulation_.run_for(3s);
  start_burst(1, kBlockedWrite);
  unblocked_.notify_all();
  wait_for_success(silent_call);
}

TEST_F(AdmissionTest, IndependentRequestPassesRequestsThatHoldTheWholeBudget) {
  start_burst(100, kBlockedWrite);
  simulation_.run_for(20s);
  ASSERT_EQ(get_statistics().admitted_bytes, kBudget);
  Message flush = make_request(kWrite);
  flush.is_independent = true;
  EXPECT_LT(wait_for_success(start_call(add_client(), flush)), 2 * kServiceTime);
  EXPECT_EQ(std::ranges::count(calls_, std::optional(ErrorCode::kTimeout), &Call::code), 0);
}

TEST_F(AdmissionTest, ThousandPausedClientsDelayAnotherByOneStallTimeout) {
  for (const char* action : {kWrite, kRead}) {
    const std::vector<Machine*> clients = start_burst(1000, action);
    for (Machine* client : clients) client->get_process().get_loop().pause();
    const std::uint64_t initial_count = get_statistics().stalled_connection_count;
    EXPECT_LT(wait_for_success(start_call(add_client(), make_request(action))), 3s);
    EXPECT_LE(get_statistics().stalled_connection_count - initial_count, kBudget / kMiB);
    for (Machine* client : clients) client->get_process().get_loop().resume();
    simulation_.run_for(1min);
    EXPECT_TRUE(std::ranges::all_of(calls_, [](const Call& call) { return call.code.has_value(); }));
    expect_budget_released();
  }
  EXPECT_LE(max_held_bytes_, kBudget);
}

TEST_F(AdmissionTest, OnePausedClientDelaysNobody) {
  Machine& client = add_client();
  for (int index = 0; index < 100; ++index) start_call(client, make_request(kWrite));
  client.get_process().get_loop().pause();
  EXPECT_LT(wait_for_success(start_call(add_client(), make_request(kWrite))), 2 * kServiceTime);
}

TEST_F(AdmissionTest, CrashedClientsReleaseTheirBudgetAtOnce) {
  for (Machine* client : start_burst(100, kWrite)) client->crash();
  EXPECT_LT(wait_for_success(start_call(add_client(), make_request(kWrite))), 2 * kServiceTime);
  expect_budget_released();
}

TEST_F(AdmissionTest, AbandonedCallIsNotSent) {
  simulator::Process& client = add_client().get_process();
  const Promise<Result<Message>> reply(client.get_loop());
  client.get_transport().start_call("server", Channel::kBulk, Service::kSet, make_request(kWrite), 1min,
                                    reply);
  reply.set_value(ErrorCode::kNotLeader);
  expect_budget_released();
  EXPECT_EQ(request_count_, 0);
}

TEST_F(AdmissionTest, TimeoutOfAGrantedCallReleasesItsBudget) {
  simulation_.get_network().set_filter([](const simulator::Packet&) { return std::nullopt; });
  const Call& call = start_call(add_client(), make_request(kWrite));
  simulation_.run_for(2 * kMinTimeoutAfterGrant);
  EXPECT_EQ(call.code, ErrorCode::kTimeout);
  expect_budget_released();
}

TEST_F(AdmissionTest, ReadsThatWaitBehindAStalledDiskAreRefused) {
  start_burst(20, kBlockedRead);
  simulation_.run_for(5s);
  EXPECT_EQ(calls_.front().code, ErrorCode::kTimeout);
  EXPECT_EQ(calls_.back().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace shoal
