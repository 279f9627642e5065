# shellcheck shell=bash disable=SC2016,SC2154
# The groups of workloads that run on every file system, through mounts. BENCH is the load generator.

readonly MOUNT_COUNT=4 WIDE_MOUNT_COUNT=32 WIDE_CLIENT_COUNT=256 BENCH_TIMEOUT_SECONDS=120
# A jq filter. It omits the first second, while the queues fill, unless the run ended soon after it.
readonly STEADY_RATE='if .duration_seconds < 2 then .operations_per_second else .series[0] as $first
  | (.operation_count - $first.operations_per_second * $first.end_seconds) / (.duration_seconds - $first.end_seconds) end'

# Usage: print_figure NAME VALUE
print_figure() {
  printf '%s\t%s\n' "$1" "$2"
}

# Usage: print_result NAME JQ_FILTER [RESULT_FILE]. Rounds to at least 3 digits, and marks a run that had failures.
print_result() {
  local value
  value=$(jq --raw-output '(if .wrong_answer_count > 0 then " WRONG" elif .error_count > 0 then " ERROR" else "" end) as $mark
    | '"$2"' | (if . < 1 then 1000 elif . < 10 then 100 elif . < 100 then 10 else 1 end) as $scale
    | "\(. * $scale | round / $scale)\($mark)"' "${3:-result.json}") || true
  print_figure "$1" "${value:-FAILED}"
}

# Usage: run_bench EXECUTABLE BENCH_ARGUMENT... The result goes to result.json, which is empty if there is none.
run_bench() {
  print_step "Running bench $2"
  timeout --foreground --signal KILL "$BENCH_TIMEOUT_SECONDS" "$1" bench "${@:2}" --json >result.json 2>result.log && return
  ((++failure_count))
  grep -vE 'operations/s|^verified|^preparing' result.log | tail -n 3 >&2 || true
}

# Usage: run_on_mounts ROTATION BENCH_ARGUMENT... Client i uses the mount i + ROTATION, and checks through the next.
run_on_mounts() {
  local index options=()
  for index in "${!mount_points[@]}"; do
    options+=(--mount "${mount_points[(index + $1) % ${#mount_points[@]}]}")
  done
  run_bench "$BENCH" "${@:2}" "${options[@]}"
}

# Usage: report_rate NAME BENCH_ARGUMENT...
report_rate() {
  run_on_mounts 0 "${@:2}" --duration "${parameters[seconds]}"
  print_result "$1/s" "$STEADY_RATE"
}

# Usage: run_before_remount BENCH_ARGUMENT... Leaves every check to remount_and_verify. On CephFS, opening a file
# that another mount has just renamed takes up to 5 s, which would stall the clients that check.
run_before_remount() {
  run_on_mounts 0 "$@" --check-fraction 0 --defer-verification --record "$(mktemp unverified-XXXXXX)"
}

remount_and_verify() {
  remove_mounts
  add_mounts "$MOUNT_COUNT"
  local path initial_failure_count=$failure_count
  for path in unverified-*; do
    run_on_mounts 0 verify --record "$path"
    rm "$path"
  done
  ((failure_count == initial_failure_count)) || print_figure "check after $group" FAILED
}

# All steps work on the files of the first. Only the last runs the final check, which would fill the caches.
measure_files() {
  local shared=(--files 0 --seed "$RANDOM" --record files.record) file_count
  local step=("${shared[@]}" --resume --defer-verification)
  report_rate create create "${shared[@]}" --defer-verification
  file_count=$(jq '[.file_sets[0].ranges[].end] | add' files.record)
  report_rate 'cold stat' cold-lookup "${step[@]}"
  report_rate 'missing stat' miss "${step[@]}"
  run_on_mounts 1 cold-read "${step[@]}" --duration "${parameters[seconds]}"
  print_result 'cold 4 KiB read/s' "$STEADY_RATE"
  run_on_mounts 0 list "${step[@]}" --clients $((16 * MOUNT_COUNT)) --count "$MOUNT_COUNT"
  print_result 'readdir entries/s' ".operations_per_second * $file_count"
  report_rate rename rename "${step[@]}"
  report_rate unlink unlink "${shared[@]}" --resume
  report_rate mkdir mkdir
}

measure_publish() {
  run_before_remount publish --duration "${parameters[seconds]}"
  print_result publish/s "$STEADY_RATE"
  print_result 'publish CPU us' .machine_cpu_us_per_operation
  remount_and_verify
}

measure_serial() {
  local workload
  for workload in create publish; do
    run_before_remount "$workload" --clients 1 --duration $(((parameters[seconds] + 1) / 2))
    print_result "1-thread $workload p50 ms" .p50_ms
  done
  remount_and_verify
}

measure_pipeline() {
  report_rate 'pipeline steps' pipeline
}

# One thread writes one file and syncs it. Another mount reads it, with the page cache of the machine empty.
measure_stream() {
  local options=(--clients 1 --count 1 --files 0 --file-size "${parameters[stream_mib]}MiB" --seed "$RANDOM"
    --record stream.record --defer-verification)
  run_on_mounts 0 create "${options[@]}"
  print_result 'stream write MiB/s' '.bytes_per_second / 1048576'
  sync --file-system .
  if ((parameters[drop_caches])); then echo 1 >/proc/sys/vm/drop_caches; fi
  run_on_mounts 0 cold-read "${options[@]}" --resume
  print_result 'stream read MiB/s' '.bytes_per_second / 1048576'
}

# Usage: time_dd BLOCK_SIZE SIZE_MIB. The time includes an fsync. Another mount checks the content.
time_dd() {
  local start_time end_time wrong_answer_count=0
  head --bytes "$2MiB" /dev/urandom >dd.input
  sync --file-system .
  start_time=$EPOCHREALTIME
  dd if=dd.input of="${mount_points[0]}/dd-$1" bs="$1" conv=fsync status=none
  end_time=$EPOCHREALTIME
  cmp dd.input "${mount_points[1]}/dd-$1" >&2 || wrong_answer_count=1
  failure_count=$((failure_count + wrong_answer_count))
  calculate "{seconds: ($end_time - $start_time), wrong_answer_count: $wrong_answer_count}" >result.json
  print_result "dd bs=$1 MB/s" "$2 * 1.048576 / .seconds"
}

measure_dd() {
  time_dd 8KiB $((parameters[stream_mib] / 16 + 1))
  time_dd 1MiB "${parameters[stream_mib]}"
}

measure_wide() {
  add_mounts "$WIDE_MOUNT_COUNT"
  local workload
  for workload in create publish; do
    run_before_remount "$workload" --clients "$WIDE_CLIENT_COUNT" --duration "${parameters[seconds]}"
    print_result "$WIDE_MOUNT_COUNT-mount $workload/s" "$STEADY_RATE"
  done
  remount_and_verify
}

# shoalfs.sh replaces these groups, which apply to no other system.
measure_patterns() { :; }
measure_library() { :; }
measure_growth() { :; }
measure_job() { :; }
measure_costs() { :; }
measure_deep() { :; }
measure_trees() { :; }
