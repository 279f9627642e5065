#include "routing/replica_reader.h"

#include <algorithm>

#include "rpc/message_codec.h"

namespace shoal {
namespace {

// The delay that a silent member adds to a read, unless the network is congested.
constexpr Duration kMinFetchTimeout = 500ms;
// A fetch over a new connection takes three round trips, and a lost packet several more.
constexpr int kFetchTimeoutInRoundTrips = 8;
constexpr Duration kMaxFetchTimeout = 3s;
constexpr Duration kProbeInterval = 1s;
// A member that answers probes but not reads in time would otherwise delay a read every second.
constexpr Duration kExclusionPeriod = 10s;

}  // namespace

Task<SetReply> ReplicaReader::read_chunk(Slot slot, pb::SetRequest request) {
  return request.read_chunk().length() >= router_.get_options().min_replica_read_bytes
             ? read_by_reference(slot, std::move(request))
             : router_.call_slot(slot, std::move(request));
}

Task<SetReply> ReplicaReader::read_by_reference(Slot slot, pb::SetRequest request) {
  pb::SetRequest reference_request = request;
  pb::ReadChunk& read = *reference_request.mutable_read_chunk();
  read.set_returns_blob_ranges(true);
  // Only the leader knows whether a first chunk is a small file, which is not worth a second round trip.
  if (read.chunk_index() == 0) read.set_min_referenced_bytes(router_.get_options().min_replica_read_bytes);
  const MonotonicTime start_time = router_.get_loop().now();
  SetReply reply = co_await router_.call_slot(slot, std::move(reference_request));
  if (!reply.get_status() || reply.response.blob_ranges().ranges().empty()) co_return reply;

  const SetId set_id = router_.get_layout().get_slot_map().find_owner(slot).set_id;
  if (const Address address = choose_member(set_id); !address.empty()) {
    const Duration timeout = std::clamp(kFetchTimeoutInRoundTrips * (router_.get_loop().now() - start_time),
                                        kMinFetchTimeout, kMaxFetchTimeout);
    if (auto payloads = co_await fetch_blobs(set_id, address, reply.response.blob_ranges(), timeout)) {
      reply.payloads = *std::move(payloads);
      co_return reply;
    }
  }
  co_return co_await router_.call_slot(slot, std::move(request));
}

Address ReplicaReader::choose_member(SetId set_id) {
  const pb::ReplicaSet* replica_set = router_.get_layout().find_set(set_id);
  if (replica_set == nullptr) return {};
  EventLoop& loop = router_.get_loop();
  std::vector<Address> addresses;
  for (const pb::ServerEndpoint& server : replica_set->servers()) {
    const auto excluded = next_probe_times_.find(server.address());
    if (excluded == next_probe_times_.end()) {
      addresses.push_back(server.address());
    } else if (loop.now() >= excluded->second) {
      excluded->second = loop.now() + kProbeInterval;
      probes_.spawn(fetch_blobs(set_id, server.address(), {}, kMinFetchTimeout));
    }
  }
  return addresses.empty() ? Address() : addresses[loop.generate_random() % addresses.size()];
}

Task<Result<std::vector<Bytes>>> ReplicaReader::fetch_blobs(SetId set_id, Address address,
                                                            pb::BlobRangeList blobs, Duration timeout) {
  pb::SetRequest request;
  request.set_volume_id(router_.get_layout().get_volume_id());
  request.set_set_id(set_id);
  request.set_layout_version(router_.get_layout().get_version());
  *request.mutable_read_blobs() = std::move(blobs);
  Result<Message> reply =
      co_await transport_.call(address, Channel::kStream, Service::kSet, encode_message(request), timeout);
  const Result<pb::SetResponse> response = reply ? decode_body<pb::SetResponse>(reply->body) : reply.error();
  const Status status = response ? to_status(response->outcome()) : response.error();
  // A missing blob is normal: the member has not applied its write yet, or has applied its removal.
  if (status || status.code() == ErrorCode::kNotFound) {
    next_probe_times_.erase(address);
  } else {
    const bool is_probe = request.read_blobs().ranges().empty();
    next_probe_times_[address] = router_.get_loop().now() + (is_probe ? kProbeInterval : kExclusionPeriod);
  }
  SHOAL_CO_TRY(status);
  if (!std::ranges::equal(reply->payloads, request.read_blobs().ranges(), {}, &Bytes::size,
                          &pb::BlobRange::length)) {
    co_return make_error(ErrorCode::kCorruption, "{} returned blob ranges of unexpected lengths", address);
  }
  co_return std::move(reply->payloads);
}

}  // namespace shoal
