#include "cluster/metrics_client.h"

#include <boost/asio/ip/tcp.hpp>

#include "rpc/address.h"
#include "settings/client_settings.h"

namespace shoal {

std::string get_metrics_address(const LocalCluster& cluster, std::size_t index) {
  constexpr std::size_t kFirstPort = 19000;
  const Address server = load_client_settings(cluster.get_path() / "client.toml")->servers.front();
  return format_address({parse_address(server)->host, static_cast<std::uint16_t>(kFirstPort + index)});
}

MetricSamples scrape_metrics(const std::string& address) {
  const HostAndPort endpoint = *parse_address(address);
  boost::asio::ip::tcp::iostream stream(endpoint.host, std::to_string(endpoint.port));
  stream << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
  MetricSamples samples;
  for (std::string line; std::getline(stream, line);) {
    const std::size_t separator = line.rfind(' ');
    if (line.starts_with("shoal_")) samples[line.substr(0, separator)] = std::stod(line.substr(separator));
  }
  return samples;
}

}  // namespace shoal
