#include "rpc/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <memory>

namespace shoal {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

// Accepted sockets inherit these from the listening socket.
constexpr auto kSocketOptions = std::to_array<SocketOption>({
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // Also on outbound sockets: one that took a stopped server's port must not prevent its restart.
    {SOL_SOCKET, SO_REUSEADDR, 1},
    {SOL_SOCKET, SO_KEEPALIVE, 1},
});

// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

const sockaddr* get_native_address(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

sockaddr* get_native_address(SocketAddress& address) { return reinterpret_cast<sockaddr*>(&address.storage); }

// These options are tuning: a socket on which one fails still carries data correctly.
void set_option(const FileDescriptor& socket, const SocketOption& option) {
  ::setsockopt(socket.get(), option.level, option.name, &option.value, sizeof option.value);
}

Result<FileDescriptor> open_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return make_socket_error(errno, "socket");
  for (const SocketOption& option : kSocketOptions) set_option(socket, option);
  return socket;
}

Result<std::vector<SocketAddress>> look_up_address(const HostAndPort& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (status == EAI_SYSTEM) return make_socket_error(errno, "resolve host");
  if (status != 0) return make_error(ErrorCode::kUnavailable, "resolve host: {}", ::gai_strerror(status));
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(list, ::freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& result = addresses.emplace_back(SocketAddress{.size = entry->ai_addrlen});
    std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  }
  std::ranges::partition(addresses, [](const auto& entry) { return entry.storage.ss_family == AF_INET; });
  return addresses;
}

// `query` is getsockname or getpeername.
Result<HostAndPort> query_address(const FileDescriptor& socket, decltype(&::getsockname) query) {
  SocketAddress address;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (query(socket.get(), get_native_address(address), &address.size) < 0 ||
      ::getnameinfo(get_native_address(address), address.size, host.data(), host.size(), port.data(),
                    port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return make_socket_error(errno, "get socket address");
  }
  return HostAndPort{host.data(), static_cast<std::uint16_t>(std::stoi(port.data()))};
}

}  // namespace

Error make_socket_error(int error_number, std::string_view operation) {
  return {ErrorCode::kUnavailable, make_system_error(error_number, operation).message};
}

std::optional<SocketAddress> parse_numeric_address(const HostAndPort& address) {
  const auto addresses = look_up_address(address, AI_NUMERICHOST);
  return addresses ? std::optional(addresses->front()) : std::nullopt;
}

Result<std::vector<SocketAddress>> resolve_address(const HostAndPort& address) {
  return look_up_address(address, 0);
}

Result<FileDescriptor> open_listening_socket(const SocketAddress& address) {
  SHOAL_ASSIGN(FileDescriptor socket, open_socket(address));
  if (::bind(socket.get(), get_native_address(address), address.size) < 0)
    return make_socket_error(errno, "bind");
  if (::listen(socket.get(), kListenBacklog) < 0) return make_socket_error(errno, "listen");
  return socket;
}

Result<std::uint16_t> get_local_port(const FileDescriptor& socket) {
  SHOAL_ASSIGN(const HostAndPort address, query_address(socket, ::getsockname));
  return address.port;
}

Result<FileDescriptor> accept_socket(const FileDescriptor& listening_socket) {
  FileDescriptor socket(::accept4(listening_socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && errno != EAGAIN && errno != ECONNABORTED) return make_socket_error(errno, "accept");
  return socket;
}

Address get_remote_address(const FileDescriptor& socket) {
  const Result<HostAndPort> address = query_address(socket, ::getpeername);
  return address ? format_address(*address) : "unknown";
}

Result<FileDescriptor> start_connect(const SocketAddress& address) {
  SHOAL_ASSIGN(FileDescriptor socket, open_socket(address));
  if (::connect(socket.get(), get_native_address(address), address.size) < 0 && errno != EINPROGRESS) {
    return make_socket_error(errno, "connect");
  }
  return socket;
}

Status get_connect_status(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size) < 0) error_number = errno;
  if (error_number != 0) return make_socket_error(error_number, "connect");
  return {};
}

bool is_connected(const FileDescriptor& socket) {
  return static_cast<bool>(query_address(socket, ::getpeername));
}

std::size_t get_unacknowledged_size(const FileDescriptor& socket) {
  int size = 0;
  ::ioctl(socket.get(), SIOCOUTQ, &size);
  return size;
}

void set_silence_timeout(const FileDescriptor& socket, Duration timeout) {
  const int timeout_s = static_cast<int>(timeout / 1s);
  set_option(socket, {IPPROTO_TCP, TCP_KEEPIDLE, std::max(timeout_s / 2, 1)});
  set_option(socket, {IPPROTO_TCP, TCP_KEEPINTVL, std::max(timeout_s / 8, 1)});
  set_option(socket, {IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms)});
}

}  // namespace shoal
