# shellcheck shell=bash
# Functions for the experiments in scripts/scale. Requires common.sh. Figures go to stdout, progress to stderr.

# shellcheck disable=SC2034 # Each experiment assigns its defaults.
declare -A parameters=()
declare -A load_pids=() # By the name of the load.
missed_target_count=0
declare -A mount_pids_by_path=()
# The experiments load the servers with thousands of sessions, which libshoal would need a thread each for.
session_options=(--internal-sessions)

# Creates work_directory, which is the current directory from then on, and is deleted at exit.
create_work_directory() {
  SHOAL=$(realpath "$SHOAL")
  work_directory=$(mktemp --directory "${TMPDIR:-/var/tmp}/shoal-scale.XXXXXX")
  trap remove_work_directory EXIT
  trap 'exit 130' INT TERM HUP
  cd "$work_directory" || exit
}

remove_work_directory() {
  local exit_code=$?
  set +e
  trap '' INT TERM HUP PIPE
  ((exit_code == 0)) || grep -shE '\[(error|critical)\]|check failed' cluster/*/*/log mount*.log | tail -n 10 >&2
  remove_cluster
  rm -rf --one-file-system "$work_directory"
  exit "$exit_code"
}

print_step() {
  printf '[%3d s] %s\n' "$SECONDS" "$*" >&2
}

# Prints the value of a jq expression.
calculate() {
  jq --null-input "$1"
}

# Usage: get_elapsed_seconds START_TIME, a value of EPOCHREALTIME.
get_elapsed_seconds() {
  calculate "$EPOCHREALTIME - $1"
}

# Usage: report_figure NAME VALUE [TARGET], where TARGET is a comparison such as '<= 60'.
report_figure() {
  local verdict=
  if (($# > 2)); then
    verdict=" (target $3: met)"
    if [[ $(calculate "$2 $3") != true ]]; then
      verdict=" (target $3: MISSED)"
      ((++missed_target_count))
    fi
  fi
  echo "$1 $(calculate "($2) * 1000 | round / 1000")$verdict"
}

# Usage: start_cluster SERVER_COUNT OPTION... Also applies the parameter "layout", if the experiment has it.
start_cluster() {
  case ${parameters[layout]:-narrow-first} in
    narrow-first) ;;
    always-wide) set -- "$@" --always-wide ;;
    *) exit_with_error "layout must be narrow-first or always-wide, not ${parameters[layout]}" ;;
  esac
  print_step "Starting $1 servers"
  "$SHOAL" cluster up cluster --servers "$@" >/dev/null
}

grow_cluster() {
  print_step "Adding $1 servers"
  "$SHOAL" cluster grow cluster --servers "$1" >/dev/null
}

# Kills every process of the experiment and deletes the cluster.
remove_cluster() {
  local path
  kill_processes "${load_pids[@]}" "${mount_pids_by_path[@]}"
  for path in "${!mount_pids_by_path[@]}"; do fusermount3 -u -z -q "$path"; done
  load_pids=()
  mount_pids_by_path=()
  [[ ! -d cluster ]] || "$SHOAL" cluster down cluster >/dev/null
  rm -rf cluster
}

# Mounts the cluster at $1 (default: ./mount) and sets mount_pid.
start_mount() {
  local path=${1:-mount}
  mkdir -p "$path"
  "$SHOAL" mount --config cluster/client.toml -o write_behind --foreground "$path" &>"$path.log" &
  mount_pid=$!
  mount_pids_by_path[$path]=$mount_pid
  wait_until 60 mountpoint --quiet "$path"
}

# Usage: run_admin_command COMMAND ARGUMENT...
run_admin_command() {
  "$SHOAL" "$@" --config cluster/admin.toml
}

# Usage: query_status JQ_FILTER
query_status() {
  run_admin_command status --request-timeout 60s --json | jq --raw-output "$1"
}

# Usage: query_counters JQ_FILTER
query_counters() {
  run_admin_command counters --request-timeout 60s --json | jq --raw-output "$1"
}

count_elections() {
  query_counters '[.servers[].election_count] | add'
}

# Usage: count_imported_batches MAX_SET_ID. Prints the batches of moved data that the sets up to it received.
count_imported_batches() {
  query_counters "[.servers[] | select(.set_id <= $1).request_counts.import_batch // 0] | add"
}

is_cluster_healthy() {
  run_admin_command status --check &>/dev/null
}

wait_for_rebalance() {
  run_admin_command rebalance wait --timeout 20m >/dev/null
}

run_fsck() {
  print_step "Running fsck"
  run_admin_command fsck --json >fsck.json || exit_with_error "fsck failed: $(head -c 1000 fsck.json)"
}

get_server_pid() {
  cat "cluster/servers/$1/pid"
}

get_first_leader() {
  query_status '[.replica_sets[].leader | values][0]'
}

kill_first_leader() {
  local pid
  pid=$(get_server_pid "$(get_first_leader)")
  kill_processes "$pid"
}

# Usage: get_memory_mib FIELD PID, for a field of /proc/PID/status such as VmRSS or VmHWM.
get_memory_mib() {
  awk -v field="$1:" '$1 == field { print $2 / 1024 }' "/proc/$2/status"
}

# Usage: start_load NAME BENCH_ARGUMENT... The result goes to NAME.json.
start_load() {
  local name=$1 target=(--config cluster/client.toml "${session_options[@]}")
  shift
  [[ " $* " != *" --mount "* ]] || target=()
  print_step "Running bench $*"
  : >"$name.log"
  "$SHOAL" bench "$@" "${target[@]}" --json >"$name.json" 2>"$name.log" &
  load_pids[$name]=$!
}

is_load_timing() {
  grep -q operations/s "$1.log" && return
  has_exited "${load_pids[$1]}" && exit_with_error "the load $1 did not start: $(tail -n 5 "$1.log")"
  return 1
}

wait_until_loads_are_timing() {
  local name
  for name in "${!load_pids[@]}"; do wait_until 1200 is_load_timing "$name"; done
}

# Fails after any error or wrong answer.
wait_for_loads() {
  local name
  for name in "${!load_pids[@]}"; do
    wait "${load_pids[$name]}" ||
      exit_with_error "the load $name failed: $(grep -vE 'operations/s|^verified' "$name.log" | tail -n 8)"
    unset "load_pids[$name]"
  done
}

# Ends the timed phase of every load, and waits for the verification.
stop_loads() {
  kill -TERM "${load_pids[@]}"
  wait_for_loads
}

# Usage: run_load NAME BENCH_ARGUMENT...
run_load() {
  start_load "$@"
  wait_for_loads
}

# Usage: summarize_window START_TIME END_TIME RESULT_FILE... Requires loads with --histograms.
summarize_window() {
  jq --slurp --argjson start_time "$1" --argjson end_time "$2" \
    --from-file "$REPOSITORY_ROOT/scripts/lib/summarize_window.jq" "${@:3}"
}
