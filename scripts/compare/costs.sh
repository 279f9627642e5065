# shellcheck shell=bash disable=SC2154
# The ShoalFS group "costs" (docs/performance.md): requests and CPU time for each publish of the main job.

# Prints lines of "SOURCE NAME TOTAL": the requests of all mounts and servers, and their CPU time in microseconds.
list_cost_totals() {
  local mount_point server_pids
  mapfile -t server_pids < <(awk 1 cluster/servers/*/pid)
  for mount_point in "${mount_points[@]}"; do list_kernel_request_counts "$mount_point"; done
  list_server_request_counts
  echo "cpu mount $(calculate "$(get_cpu_seconds "${mount_pids[@]}") * 1e6")"
  echo "cpu server $(calculate "$(get_cpu_seconds "${server_pids[@]}") * 1e6")"
}

# The mix of the main job without growth or faults. Each publish has exactly one rename.
measure_costs() {
  # shellcheck disable=SC2034 # run_mount_daemon reads it.
  local has_mount_metrics=1
  replace_cluster
  add_mounts "$JOB_MOUNT_COUNT"
  SHOAL=$BENCH start_load costs mixed --large-file-size 4MiB "${JOB_OPTIONS[@]}" "${mount_points[@]/#/--mount=}" \
    --duration 600
  wait_until_loads_are_timing
  sleep 2
  list_cost_totals >initial.totals
  sleep "${parameters[seconds]}"
  list_cost_totals >final.totals
  stop_loads
  awk '{ totals[$1 " " $2] += FILENAME == "final.totals" ? $3 : -$3 }
    END { for (name in totals) print name, totals[name] / totals["kernel rename"] }' initial.totals final.totals |
    sort -k1,1 -k3,3gr >publish.costs
  awk '$3 >= 0.05 { lines[$1] = lines[$1] sprintf(" %s=%.2f", $2, $3) }
    END { for (source in lines) print "        " source ":" lines[source] }' publish.costs >&2
  awk '$1 == "cpu" { printf "%s CPU us/publish\t%.0f\n", $2, $3; next } { sums[$1] += $3 }
    END { printf "kernel requests/publish\t%.1f\nserver requests/publish\t%.1f\n", sums["kernel"], sums["server"] }' \
    publish.costs
  remove_mounts
}
