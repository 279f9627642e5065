# shellcheck shell=bash disable=SC2154
# Milliseconds to list a directory that does not change, through the library and a mount. Requires python3.
parameters=([servers]=12 [files]=7000 [rounds]=5 [max_stat_count]=10000)

readonly SCANDIR_PROGRAM='import os, sys, time
start_time = time.perf_counter()
for entry in os.scandir(sys.argv[1]): entry.is_file()
print(time.perf_counter() - start_time)'

run_on_files() {
  run_load files "$@" --seed "$seed" --clients 1000 --files "${parameters[files]}" --file-size 256 \
    --record files.record --defer-verification
}

# Prints seconds, which include opening the connections.
list_through_library() {
  run_on_files list --count 1 --resume
  jq '.p50_ms / 1000' files.json
}

# Usage: time_command COMMAND ARGUMENT... Prints seconds.
time_command() {
  local start_time=$EPOCHREALTIME end_time
  "$@" >/dev/null
  end_time=$EPOCHREALTIME
  calculate "$end_time - $start_time"
}

# Usage: report_median NAME COMMAND ARGUMENT..., for a command that prints seconds.
report_median() {
  local round
  for ((round = 0; round < parameters[rounds]; ++round)); do "${@:2}"; done >seconds
  report_figure "$1_ms" "$(jq --slurp 'sort | .[length / 2 | floor] * 1000' seconds)"
}

run_experiment() {
  seed=$RANDOM
  start_cluster "${parameters[servers]}"
  run_on_files list --count 1 --create-with-content
  start_mount
  local directory
  directory=mount/$(jq --raw-output .directory files.json)/files-0
  report_median library list_through_library
  report_median ls_f time_command ls -f "$directory"
  report_median find time_command find "$directory"
  report_median scandir python3 -c "$SCANDIR_PROGRAM" "$directory"
  ((parameters[files] > parameters[max_stat_count])) || report_median ls_l time_command ls -l "$directory"
  report_figure mount_peak_memory_mib "$(get_memory_mib VmHWM "$mount_pid")"
}
