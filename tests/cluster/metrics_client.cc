#include "cluster/metrics_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <regex>

#include "base/runtime/whole_file.h"
#include "base/settings/client_settings.h"
#include "rpc/address.h"

namespace shoal {
namespace {

// `matchers` is as in PromQL, possibly with JSON's escapes. Only a label with "=" must have its value.
// Prometheus adds the label "job".
bool has_sample(const MetricSamples& samples, const std::string& name, const std::string& matchers) {
  static const std::regex kMatcherPattern(R"re((\w+)(=|!=|=~)\\?"([^"\\]*))re");
  std::vector<std::string> labels;
  for (auto match = std::sregex_iterator(matchers.begin(), matchers.end(), kMatcherPattern);
       match != std::sregex_iterator(); ++match)
    if (match->str(1) != "job")
      labels.push_back(
          fmt::format("{}=\"{}", match->str(1), match->str(2) == "=" ? match->str(3) + '"' : ""));
  return std::ranges::any_of(samples, [&](const auto& sample) {
    const std::string& key = sample.first;
    return key.substr(0, key.find('{')) == name && std::ranges::all_of(labels, [&](const std::string& label) {
             return key.find(label) != std::string::npos;
           });
  });
}

}  // namespace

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

void expect_monitored_metrics(const MetricSamples& samples, MetricSource source) {
  const std::regex selector_pattern(R"((shoal_\w+)(\{[^}]*\})?)");
  for (const char* file_name : {"prometheus-alerts.yml", "grafana-dashboard.json"}) {
    const std::string text =
        *read_whole_file(std::filesystem::path(SHOAL_MONITORING_DIRECTORY) / file_name, kMiB);
    int selector_count = 0;
    for (auto match = std::sregex_iterator(text.begin(), text.end(), selector_pattern);
         match != std::sregex_iterator(); ++match) {
      if (match->str().starts_with("shoal_mount_") != (source == MetricSource::kMount)) continue;
      ++selector_count;
      EXPECT_TRUE(has_sample(samples, match->str(1), match->str(2))) << file_name << ": " << match->str();
    }
    EXPECT_GT(selector_count, 0) << file_name;
  }
}

}  // namespace shoal
