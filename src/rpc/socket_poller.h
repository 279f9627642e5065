// Reads and writes established FrameStreams as their sockets become ready. It takes commands and produces
// events, so that the streams' owners can be on another thread.
// Thread safety: use it from one thread at a time.
#pragma once

#include <absl/container/node_hash_map.h>

#include <variant>
#include <vector>

#include "rpc/frame_stream.h"

namespace shoal {

class SocketEventHandler;

struct SocketCommand {
  // The first command for a stream. Reading is initially disabled.
  struct Attach {
    SocketEventHandler* handler;
  };
  struct SetReadEnabled {
    bool is_enabled;
  };
  // The last command. Unsent frames stay in the stream.
  struct Detach {};

  FrameStream* stream;
  std::variant<Attach, Frame, SetReadEnabled, Detach> content;
};

struct SocketEvent {
  // Follows the frames that a read completed, if any.
  struct BytesReceived {
    bool is_receiving_message;
  };
  struct BytesSent {
    std::ptrdiff_t unsent_size_change;
  };
  // The last event of a stream, and the only one that can follow an Error.
  struct Detached {};

  SocketEventHandler* handler;
  std::variant<Frame, BytesReceived, BytesSent, Error, Detached> content;
};

class SocketEventHandler {
 public:
  virtual ~SocketEventHandler() = default;
  virtual void handle_socket_event(SocketEvent& event) = 0;
};

struct SocketEventBatch {
  // Whether reading must pause until the batch has been consumed.
  [[nodiscard]] bool is_full() const;
  // Leaves `other` empty.
  void append_events(SocketEventBatch& other);
  void clear();

  std::vector<SocketEvent> events;
  std::size_t read_count = 0;
  std::size_t received_size = 0;
};

class SocketPoller {
 public:
  // Throws std::system_error without a free descriptor.
  explicit SocketPoller(const FileDescriptor& wakeup_descriptor);

  // Frames for one stream leave in one system call. Leaves `commands` empty.
  void run_commands(std::vector<SocketCommand>& commands);
  // Serves a bounded number of ready sockets. If `may_block`, it first waits until a socket or
  // `wakeup_descriptor` is ready. Returns whether `wakeup_descriptor` is readable.
  bool poll_sockets(bool may_block);
  SocketEventBatch& get_events() { return batch_; }

 private:
  struct Entry {
    FrameStream* stream;
    SocketEventHandler* handler;
    std::uint32_t epoll_events = 0;  // 0: not in the epoll set, which would still report errors.
    bool is_read_enabled = false;
    bool is_stopped = false;  // After a failure, or during Detach.
  };

  void run_command(SocketCommand& command);
  void receive_batch(Entry& entry);
  void send_batch(Entry& entry);
  void report_failure(Entry& entry, const Error& error);
  void update_registration(Entry& entry);

  const FileDescriptor epoll_;
  absl::node_hash_map<FrameStream*, Entry> entries_;
  std::vector<FrameStream*> unflushed_streams_;
  IoBuffers buffers_;
  SocketEventBatch batch_;
};

}  // namespace shoal
