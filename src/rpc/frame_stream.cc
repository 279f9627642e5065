#include "rpc/frame_stream.h"

#include <algorithm>
#include <array>
#include <cerrno>

namespace shoal {
namespace {

// A peer refuses another wire version by closing the connection.
Error make_closure_error(bool is_before_first_frame) {
  if (!is_before_first_frame) return {ErrorCode::kUnavailable, "connection closed by the peer"};
  return make_error(ErrorCode::kUnavailable,
                    "connection closed by the peer before its first message: it has stopped, or its release "
                    "does not use wire version {}",
                    kWireVersion);
}

Result<std::string_view> read_socket(const FileDescriptor& socket, std::span<char> buffer,
                                     bool is_before_first_frame) {
  const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return std::string_view();
  if (size < 0) return make_socket_error(errno, "receive");
  if (size == 0) return make_closure_error(is_before_first_frame);
  return std::string_view(buffer.data(), size);
}

}  // namespace

Result<std::string_view> FrameStream::read_handshake_input(std::span<char> buffer) const {
  return read_socket(socket, buffer, /*is_before_first_frame=*/false);
}

Status FrameStream::write_handshake_output(std::string_view output) {
  return write_socket(unsent_ciphertext_.append(output));
}

Result<std::size_t> FrameStream::receive_batch(IoBuffers& buffers, FrameHandler handler) {
  SHOAL_ASSIGN(const std::string_view ciphertext,
               read_socket(socket, {buffers.input.get(), kIoBatchSize}, !has_received_frame_));
  SHOAL_TRY(receive_ciphertext(ciphertext, handler));
  return ciphertext.size();
}

Status FrameStream::receive_ciphertext(std::string_view ciphertext, FrameHandler handler) {
  std::array<char, kMaxTlsRecordSize> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): output only.
  while (!ciphertext.empty() && socket) {
    SHOAL_ASSIGN(std::string_view plaintext, session->decrypt_record(ciphertext, buffer));
    while (!plaintext.empty() && socket) {
      SHOAL_ASSIGN(std::optional<Frame> frame, parser_.parse_frame(plaintext));
      if (!frame) continue;
      has_received_frame_ = true;
      handler(*std::move(frame));
    }
  }
  return {};
}

Status FrameStream::send_batch(IoBuffers& buffers) {
  std::string& ciphertext = buffers.output;
  ciphertext = unsent_ciphertext_;
  while (!send_queue.empty() && ciphertext.size() < kIoBatchSize) {
    const std::string_view plaintext = send_queue.get_front().substr(0, 4 * kMaxTlsRecordSize);
    SHOAL_TRY(session->encrypt(plaintext, ciphertext));
    send_queue.remove_front(plaintext.size());
  }
  return write_socket(ciphertext);
}

void FrameStream::close() {
  socket = {};
  session.reset();
  send_queue = {};
}

// Replaces unsent_ciphertext_ with the part of `ciphertext` that the socket does not take.
Status FrameStream::write_socket(std::string_view ciphertext) {
  if (ciphertext.empty()) return {};
  const ssize_t size = ::send(socket.get(), ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return make_socket_error(errno, "send");
  std::string(ciphertext.substr(std::max<ssize_t>(size, 0))).swap(unsent_ciphertext_);
  return {};
}

}  // namespace shoal
