// Name resolution and non-blocking TCP sockets. Errors have the code kUnavailable.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/runtime/file_descriptor.h"
#include "rpc/address.h"

namespace shoal {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

// Returns "<operation>: <strerror>".
Error make_socket_error(int error_number, std::string_view operation);

// Returns nothing if the host is a name. Never blocks.
std::optional<SocketAddress> parse_numeric_address(const HostAndPort& address);
// Returns at least one address, IPv4 first. May block.
Result<std::vector<SocketAddress>> resolve_address(const HostAndPort& address);

Result<FileDescriptor> open_listening_socket(const SocketAddress& address);
Result<std::uint16_t> get_local_port(const FileDescriptor& socket);
// Returns no descriptor if no connection is pending.
Result<FileDescriptor> accept_socket(const FileDescriptor& listening_socket);
// Returns "unknown" if the socket is not connected.
Address get_remote_address(const FileDescriptor& socket);

// The socket becomes writable when the attempt has ended. get_connect_status then returns its result.
Result<FileDescriptor> start_connect(const SocketAddress& address);
Status get_connect_status(const FileDescriptor& socket);
bool is_connected(const FileDescriptor& socket);

// Returns the bytes that were written to `socket` and that the peer's host has not acknowledged.
std::size_t get_unacknowledged_size(const FileDescriptor& socket);

// Makes the kernel probe the peer's host, and fail `socket` once that acknowledges nothing for `timeout`.
void set_silence_timeout(const FileDescriptor& socket, Duration timeout);

}  // namespace shoal
