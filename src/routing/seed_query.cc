#include "routing/seed_query.h"

#include "base/runtime/task_scope.h"
#include "proto/set_service.pb.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// The most that silent servers delay a client which one server has answered.
constexpr Duration kSecondReplyTimeout = 500ms;

Task<Result<SeedReply>> query_seed(Transport& transport, Address address, Duration timeout) {
  SHOAL_CO_ASSIGN(Message reply, co_await transport.call(address, Channel::kDefault, Service::kLayout,
                                                         encode_message(pb::LayoutRequest()), timeout));
  SHOAL_CO_ASSIGN(const auto response, decode_body<pb::LayoutResponse>(reply.body));
  if (response.layout_delta().assignments().empty())
    co_return make_error(ErrorCode::kUnavailable, "{} has no volume layout", address);
  co_return SeedReply{std::move(address), std::move(reply)};
}

}  // namespace

Task<Result<SeedReply>> query_seeds(Transport& transport, std::set<Address> addresses, Duration timeout) {
  const Promise<Result<SeedReply>> finished(transport.get_loop());
  Result<SeedReply> result = ErrorCode::kUnavailable;
  std::size_t pending_count = addresses.size();
  std::size_t refusal_count = 0;
  Timer second_reply_timer(transport.get_loop());
  const auto run_query = [&](Address address) -> Task<> {
    Result<SeedReply> reply = co_await query_seed(transport, std::move(address), timeout);
    if (reply && result) co_return finished.set_value(std::move(reply));
    if (reply) second_reply_timer.start(kSecondReplyTimeout, [&] { finished.set_value(result); });
    const bool is_refusal = reply.code() == ErrorCode::kAccessDenied;
    refusal_count += is_refusal ? 1 : 0;
    if (2 * refusal_count > addresses.size()) co_return finished.set_value(std::move(reply));
    if (!result && (reply || is_refusal || refusal_count == 0)) result = std::move(reply);
    if (--pending_count == 0) finished.set_value(result);
  };
  TaskScope queries;
  for (const Address& address : addresses) queries.spawn(run_query(address));
  co_return co_await finished.get_future();
}

}  // namespace shoal
