#include <fmt/ranges.h>

#include "base/runtime/async.h"
#include "base/settings/quantity.h"
#include "tools/admin/rebalance_progress.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPrintInterval = 2s;

void print_progress(const AdminContext& context, const pb::ClusterStatus& status,
                    const RebalanceProgress& progress) {
  const pb::RebalanceSettings& settings = status.volume().rebalance();
  const std::optional<Duration> remaining_time =
      settings.is_paused() ? std::nullopt : progress.estimate_remaining_time();
  const bool is_blocked = !settings.is_paused() && progress.is_blocked();
  const std::vector<std::string> blockers =
      is_blocked ? list_rebalance_blockers(status) : std::vector<std::string>();
  if (context.prints_json) {
    print_json({{"balanced", status.is_balanced()},
                {"paused", settings.is_paused()},
                {"blockers", blockers},
                {"remaining_slot_count", status.remaining_slot_count()},
                {"remaining_bytes", status.remaining_bytes()},
                {"active_move_count", status.moves_size()},
                {"bytes_per_second", progress.get_bytes_per_second()},
                {"max_bytes_per_second", settings.max_bytes_per_second()},
                {"eta_seconds", remaining_time ? Json(*remaining_time / 1s) : Json()}});
    return;
  }
  if (status.is_balanced()) {
    fmt::print("Balanced: {} replica sets, configuration version {}\n", status.sets_size(),
               status.config_version());
    return;
  }
  if (!blockers.empty()) {
    fmt::print("Blocked: {} slots and about {} left: {}\n", status.remaining_slot_count(),
               format_rounded_size(status.remaining_bytes()), fmt::join(blockers, "; "));
    std::fflush(stdout);
    return;
  }
  const std::uint64_t limit = settings.max_bytes_per_second();
  fmt::print("{}: {} slots and about {} left, {} moves active, {}/s{}, ETA {}\n",
             settings.is_paused() ? "Paused" : "Rebalancing", status.remaining_slot_count(),
             format_rounded_size(status.remaining_bytes()), status.moves_size(),
             format_rounded_size(progress.get_bytes_per_second()),
             limit == 0 ? "" : fmt::format(" (limit {}/s)", format_rounded_size(limit)),
             remaining_time ? format_rounded_duration(*remaining_time) : "unknown");
  std::fflush(stdout);
}

// Polls until the volume is balanced or `duration` has passed, and returns whether it is balanced. Prints
// the final progress, and with `prints_periodically` also the earlier.
Task<Result<bool>> watch_rebalance(const AdminContext& context, Duration duration, bool prints_periodically) {
  EventLoop& loop = context.client.get_transport().get_loop();
  const MonotonicTime start_time = loop.now();
  MonotonicTime next_print_time = start_time;
  RebalanceProgress progress;
  while (true) {
    SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await context.client.get_status());
    if (!status.has_volume()) co_return make_error(ErrorCode::kNotFound, "the cluster has no volume");
    progress.add_sample(loop.now(), status);
    const bool is_finished = status.is_balanced() || loop.now() - start_time >= duration;
    if (is_finished || (prints_periodically && loop.now() >= next_print_time)) {
      print_progress(context, status, progress);
      next_print_time = loop.now() + kPrintInterval;
    }
    if (is_finished) co_return status.is_balanced();
    co_await sleep_for(loop, kPollInterval);
  }
}

Task<Status> wait_until_balanced(const AdminContext& context, Duration timeout) {
  SHOAL_CO_ASSIGN(const bool is_balanced,
                  co_await watch_rebalance(context, timeout == 0s ? Duration::max() : timeout, true));
  if (is_balanced) co_return {};
  co_return make_error(ErrorCode::kTimeout, "the volume is not balanced after timeout={}",
                       format_duration(timeout));
}

Task<Status> show_progress(const AdminContext& context) {
  co_return to_status(co_await watch_rebalance(context, kPrintInterval, false));
}

void add_pause_command(CLI::App& group, const std::string& name, const std::string& summary, bool is_paused) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  request->mutable_update_rebalance()->set_is_paused(is_paused);
  add_change_command(group, name, summary, {fmt::format("shoal rebalance {} --config admin.toml", name)},
                     request);
}

void add_limit_command(CLI::App& group) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  const auto rate = std::make_shared<std::uint64_t>();
  CLI::App& command = add_change_command(
      group, "limit", "Limit the bytes that all moves together copy per second",
      {"shoal rebalance limit --config admin.toml 500MiB", "shoal rebalance limit --config admin.toml 0"},
      request);
  add_size_option(command, "RATE", *rate, "Bytes per second; 0 removes the limit")->required();
  command.parse_complete_callback(
      [request, rate] { request->mutable_update_rebalance()->set_max_bytes_per_second(*rate); });
}

}  // namespace

void add_rebalance_command(CLI::App& parent) {
  CLI::App& group = add_command_group(
      parent, "rebalance", "Watch and control the movement of data between replica sets",
      {"shoal rebalance limit --config admin.toml 500MiB", "shoal rebalance wait --config admin.toml"});
  const auto timeout = std::make_shared<Duration>();
  CLI::App& wait = add_admin_command(
      group, "wait", "Show progress until the volume is balanced",
      {"shoal rebalance wait --config admin.toml", "shoal rebalance wait --config admin.toml --timeout 2h"},
      [timeout](const AdminContext& context) { return wait_until_balanced(context, *timeout); });
  add_duration_option(wait, "--timeout", *timeout, "Exit with 1 after this long; default: no limit");
  add_admin_command(group, "status", "Show what remains, the rate and the ETA",
                    {"shoal rebalance status --config admin.toml"}, show_progress);
  add_pause_command(group, "pause", "Stop copying data; files stay available", true);
  add_pause_command(group, "resume", "Continue a paused rebalance", false);
  add_limit_command(group);
}

}  // namespace shoal
