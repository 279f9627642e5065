// Measures the accepting side of 12,000 TLS handshakes, in memory and on as many threads as a server uses:
// with certificates, with OpenSSL's own tickets, and with those of rpc/session_ticket.h. See
// journal/credentials.md.
#include <atomic>
#include <functional>
#include <thread>

#include "rpc/tcp_transport.h"
#include "rpc/tls_session.h"

namespace shoal {
namespace {

constexpr std::size_t kHandshakeCount = 12000;

using Ssl = std::unique_ptr<SSL, OpenSslDeleter<SSL_free>>;
using SslSession = std::unique_ptr<SSL_SESSION, OpenSslDeleter<SSL_SESSION_free>>;

Duration get_thread_cpu_time() {
  timespec time{};
  SHOAL_CHECK(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Each handshake returns the CPU time of the accepting side.
struct Handshakes {
  // Offers `ticket` if it has a value, and otherwise sets it.
  Duration run_with_shoal_ticket(std::optional<SessionTicket>& ticket) const {
    TlsSession client(client_context, TlsSide::kConnecting);
    TlsSession server(server_context, TlsSide::kAccepting);
    if (ticket) client.offer_ticket(*ticket);
    Duration cpu_time{0};
    std::string flight;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const std::string received = std::exchange(flight, {});
      std::string_view input = received;
      const Duration start_time = get_thread_cpu_time();
      SHOAL_CHECK(to_status(session->advance_handshake(input, flight)));
      if (session == &server) cpu_time += get_thread_cpu_time() - start_time;
    }
    SHOAL_CHECK(ticket.has_value() != server.issue_ticket().has_value());
    if (!ticket) ticket = server.issue_ticket();
    return cpu_time;
  }

  // The same. A resumed handshake issues no new ticket, which is the cheapest use of OpenSSL's tickets.
  Duration run_with_openssl_ticket(SslSession& ticket) const {
    const Ssl client(SSL_new(client_context.get_native_handle()));
    const Ssl server(SSL_new(server_context.get_native_handle()));
    BIO* client_bio = nullptr;
    BIO* server_bio = nullptr;
    SHOAL_CHECK(BIO_new_bio_pair(&client_bio, 0, &server_bio, 0) == 1);
    SSL_set_bio(client.get(), client_bio, client_bio);
    SSL_set_bio(server.get(), server_bio, server_bio);
    SSL_set_connect_state(client.get());
    SSL_set_accept_state(server.get());
    const unsigned char id_context = 1;
    SSL_set_session_id_context(server.get(), &id_context, 1);
    SSL_set_num_tickets(server.get(), ticket ? 0 : 1);
    if (ticket) SSL_set_session(client.get(), SslSession(SSL_SESSION_dup(ticket.get())).get());
    Duration cpu_time{0};
    for (SSL* session : {client.get(), server.get(), client.get(), server.get()}) {
      const Duration start_time = get_thread_cpu_time();
      SSL_do_handshake(session);
      if (session == server.get()) cpu_time += get_thread_cpu_time() - start_time;
    }
    SHOAL_CHECK(SSL_is_init_finished(server.get()) == 1 &&
                SSL_session_reused(server.get()) == (ticket ? 1 : 0));
    if (ticket) return cpu_time;
    char byte = 0;
    SSL_read(client.get(), &byte, 1);  // Processes the NewSessionTicket message.
    ticket.reset(SSL_SESSION_dup(SSL_get0_session(client.get())));
    return cpu_time;
  }

  std::string authority = *create_authority();
  TlsContext client_context = *TlsContext::parse_credential(*issue_credential(authority, Role::kClient));
  TlsContext server_context = *TlsContext::parse_credential(*issue_credential(authority, Role::kServer));
};

template <typename Ticket>
void measure_handshakes(std::string_view name, const std::function<Duration(Ticket&)>& run_handshake) {
  const std::size_t thread_count = TcpTransportOptions().handshake_thread_count;
  std::atomic<Duration::rep> total_ns = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Ticket ticket;
      for (std::size_t index = 0; index < kHandshakeCount / thread_count; ++index)
        total_ns += run_handshake(ticket).count();
    });
  }
  threads.clear();
  const Duration total_time(total_ns);
  fmt::print("{}: {} us of server CPU for each handshake, {} ms on each of {} threads\n", name,
             total_time / kHandshakeCount / 1us, total_time / thread_count / 1ms, thread_count);
}

void run_benchmarks() {
  using ShoalTicket = std::optional<SessionTicket>;
  const Handshakes handshakes;
  measure_handshakes<ShoalTicket>("certificates", [&](ShoalTicket& ticket) {
    ticket.reset();
    return handshakes.run_with_shoal_ticket(ticket);
  });
  measure_handshakes<SslSession>("OpenSSL tickets",
                                 std::bind_front(&Handshakes::run_with_openssl_ticket, &handshakes));
  measure_handshakes<ShoalTicket>("ShoalFS tickets",
                                  std::bind_front(&Handshakes::run_with_shoal_ticket, &handshakes));
}

}  // namespace
}  // namespace shoal

int main() { shoal::run_benchmarks(); }
