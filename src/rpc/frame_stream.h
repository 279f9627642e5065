// The non-blocking I/O of one connection: frames over TLS over a socket. It never waits for readiness.
// Thread safety: use it from one thread at a time. Meanwhile another may query the socket and the peer's
// credential.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>

#include "rpc/frame_parser.h"
#include "rpc/send_queue.h"
#include "rpc/socket.h"
#include "rpc/tls_session.h"

namespace shoal {

// The most that one connection reads or writes before its thread serves the others.
constexpr std::size_t kIoBatchSize = 256 * kKiB;

// One thread's scratch space for ciphertext, which a stream uses only during one call.
struct IoBuffers {
  const std::unique_ptr<char[]> input = std::make_unique_for_overwrite<char[]>(kIoBatchSize);
  std::string output;
};

class FrameStream {
 public:
  // May call close().
  using FrameHandler = absl::FunctionRef<void(Frame)>;

  // Returns a part of `buffer`, which is empty if the socket has no input.
  Result<std::string_view> read_handshake_input(std::span<char> buffer) const;
  // Writes the unsent ciphertext and then `output`.
  Status write_handshake_output(std::string_view output);

  // These three require a complete handshake. The first reads the socket once and returns the byte count.
  Result<std::size_t> receive_batch(IoBuffers& buffers, FrameHandler handler);
  Status receive_ciphertext(std::string_view ciphertext, FrameHandler handler);
  // Writes the socket once.
  Status send_batch(IoBuffers& buffers);

  // Discards unsent frames.
  void close();

  // True if the socket did not take all of the last write.
  [[nodiscard]] bool is_write_blocked() const { return !unsent_ciphertext_.empty(); }
  [[nodiscard]] std::size_t get_unsent_size() const { return send_queue.size() + unsent_ciphertext_.size(); }
  [[nodiscard]] bool is_receiving_message() const { return parser_.is_within_message(); }

  FileDescriptor socket;
  std::shared_ptr<TlsSession> session;  // A handshake step has exclusive use of it while it runs.
  SendQueue send_queue;

 private:
  Status write_socket(std::string_view ciphertext);

  FrameParser parser_;
  std::string unsent_ciphertext_;
  bool has_received_frame_ = false;
};

}  // namespace shoal
