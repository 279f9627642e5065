#!/bin/bash
# Measures what one publish costs the three servers of a new local replica set (docs/benchmarking.md).
# Usage: scripts/measure-server-cost.sh DIRECTORY [open-loop|peak|serial]...
# SHOAL runs the servers, and BENCH the load. WINDOW_SECONDS is the measured time of each load.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

SHOAL=${SHOAL:-$BUILD_DIRECTORY/bin/shoal}
BENCH=${BENCH:-$SHOAL}
WINDOW_SECONDS=${WINDOW_SECONDS:-8}
declare -rA LOAD_OPTIONS=(
  [open-loop]='--clients 2000 --separate-connections --rate 1500 --threads 2'
  [peak]='--clients 1500 --separate-connections --threads 8'
  [serial]='--clients 1 --internal-sessions --threads 1')

remove_cluster() {
  [[ -d $cluster ]] || return 0
  "$SHOAL" cluster down "$cluster" >/dev/null
  rm -rf "$cluster"
}

# Prints the time, the syncs of all servers, and each server's counters.
read_counters() {
  local path pid
  "$SHOAL" counters --config "$cluster/admin.toml" --json | jq '{time: now, sync_count: [.servers[].sync_count] | add}'
  for path in "$cluster"/servers/*/pid; do
    pid=$(<"$path")
    awk 'FILENAME ~ /io$/ { if ($1 == "write_bytes:") bytes = $2; next }
      FILENAME !~ /task/ { loop_ns = $1; next }
      { cpu_ns += $1; switches += $3 }
      END { printf "{\"loop_ns\": %.0f, \"cpu_ns\": %.0f, \"switches\": %.0f, \"bytes\": %.0f}\n", loop_ns, cpu_ns, switches, bytes }
    ' "/proc/$pid"/{io,schedstat,task/*/schedstat}
  done
}

# The window starts after the first two seconds of the load.
measure_load() {
  local options bench_pid
  read -ra options <<<"${LOAD_OPTIONS[$1]}"
  "$SHOAL" cluster up "$cluster" --servers 3 --memory 1GiB >/dev/null
  "$BENCH" bench publish --config "$cluster/client.toml" --duration $((WINDOW_SECONDS + 3)) --temporary-names suffix \
    --directories 64 --json "${options[@]}" >"$cluster/result.json" 2>"$cluster/bench.log" &
  bench_pid=$!
  wait_until 120 grep -Eqs '^ *2\.[0-9] s' "$cluster/bench.log"
  read_counters >"$cluster/start.json"
  sleep "$WINDOW_SECONDS"
  read_counters >"$cluster/end.json"
  wait "$bench_pid" || exit_with_error "shoal bench failed: $(tail -n 5 "$cluster/bench.log")"
  jq --raw-output --arg load "$1" --slurpfile first "$cluster/start.json" --slurpfile last "$cluster/end.json" '
    def format: . * 100 | round / 100;
    (.series[2:-1] | map(.operations_per_second) | add / length) as $rate
    | ($rate * ($last[0].time - $first[0].time)) as $count
    | def per_publish($key): [range($last | length) | ($last[.][$key] // empty) - $first[.][$key] | . / $count];
    "\($load): rate=\($rate | round) cpu_us=\(per_publish("cpu_ns") | add / 1000 | round)"
    + " loop_us=\(per_publish("loop_ns") | sort | reverse | map(. / 1000 | round) | join("+"))"
    + " switches=\(per_publish("switches") | add | format) syncs=\(per_publish("sync_count") | add | format)"
    + " disk_kib=\(per_publish("bytes") | add / 1024 | round) p50_ms=\(.p50_ms | format) p99_ms=\(.p99_ms | format)"
  ' "$cluster/result.json"
  remove_cluster
}

(($# > 0)) || exit_with_error "usage: $0 DIRECTORY [open-loop|peak|serial]..."
cluster=$1/measure-server-cost
[[ ! -e $cluster ]] || exit_with_error "$cluster exists"
loads=("${@:2}")
((${#loads[@]} > 0)) || loads=(open-loop peak serial)
trap remove_cluster EXIT
ulimit -n "$(ulimit -Hn)"
for load in "${loads[@]}"; do
  [[ -v LOAD_OPTIONS[$load] ]] || exit_with_error "unknown load: $load"
  measure_load "$load"
done
