# shellcheck shell=bash disable=SC2154
# The group "programs": times the programs of programs/run.sh as an ordinary user (journal/specifications/benchmarking.md).

# The inputs are directories in it, so their files are at depth 7 or more.
readonly PROJECT_PATH=labs/genomics/users/analyst/projects/study
readonly PROGRAM_USER=nobody PROGRAM_GROUP=nogroup PROGRAM_TIMEOUT_SECONDS=300

# Prints lines of "SOURCE OPERATION COUNT" for the newest mount and the servers. shoalfs.sh replaces it.
list_request_counts() { :; }

# Usage: run_program_step ARGUMENT... Calls run.sh in the project directory of the newest mount.
run_program_step() {
  timeout --signal KILL "$PROGRAM_TIMEOUT_SECONDS" setpriv --reuid "$PROGRAM_USER" --regid "$PROGRAM_GROUP" --clear-groups \
    env --ignore-environment --chdir "${mount_points[-1]}/$PROJECT_PATH" HOME="$PWD/home" TMPDIR="$PWD/home" \
    INPUT_DIRECTORY="$PWD/home/inputs" "$PWD/home/programs/run.sh" "$@" 2>program.log && return
  tail -n 5 program.log >&2
  return 1
}

prepare_programs() {
  print_step "Copying the inputs"
  chmod 755 .
  mkdir -p home "${mount_points[0]}/$PROJECT_PATH"
  cp --archive "$REPOSITORY_ROOT/scripts/compare/programs" home/programs
  cp --archive "$PROGRAM_INPUT_DIRECTORY" home/inputs
  chown --recursive "$PROGRAM_USER:$PROGRAM_GROUP" home "${mount_points[0]}/$PROJECT_PATH"
  run_program_step prepare "$@"
  sync --file-system .
  sleep "${parameters[seconds]}"
}

# Prints a JSON object with the requests of each source since initial.counts, and logs them by operation.
summarize_requests() {
  list_request_counts | awk 'FILENAME != "-" { counts[$1, $2] = $3; next } ($3 -= counts[$1, $2]) > 0' initial.counts - |
    sort -k1,1 -k3,3nr >program.counts
  awk '{ lines[$1] = lines[$1] " " $2 "=" $3 } END { for (source in lines) print "        " source ":" lines[source] }' \
    program.counts >&2
  jq --null-input --raw-input 'reduce (inputs / " ") as [$source, $_, $count] ({}; .[$source] += ($count | tonumber))' \
    program.counts
}

# Writes program-$1.json, in the form that print_result reads.
time_program() {
  local start_time end_time cpu_seconds requests error_count=0 wrong_answer_count=0
  add_mounts 2 # The first wrote the inputs, and checks the result. The second has empty caches.
  print_step "Running $1"
  list_request_counts >initial.counts
  cpu_seconds=$(get_cpu_seconds "${mount_pids[-1]}")
  start_time=$EPOCHREALTIME
  run_program_step run "$1" >program.output </dev/null || error_count=1
  end_time=$EPOCHREALTIME
  cpu_seconds="$(get_cpu_seconds "${mount_pids[-1]}") - $cpu_seconds"
  requests=$(summarize_requests)

  remove_mounts 1
  if ((error_count == 0)); then
    run_program_step check "$1" <program.output | cmp - "home/inputs/expected/$1" >&2 || wrong_answer_count=1
  fi
  failure_count=$((failure_count + error_count + wrong_answer_count))
  calculate "{seconds: ($end_time - $start_time), cpu_seconds: ($cpu_seconds), requests: $requests,
    error_count: $error_count, wrong_answer_count: $wrong_answer_count}" >"program-$1.json"
}

measure_programs() {
  local program source programs
  IFS=, read -ra programs <<<"${parameters[programs]}"
  remove_mounts
  # shellcheck disable=SC2034 # run_mount_daemon reads it.
  local has_mount_metrics=1
  add_mounts 1
  prepare_programs "${programs[@]}"
  for program in "${programs[@]}"; do time_program "$program"; done

  for program in "${programs[@]}"; do print_result "$program wall s" .seconds "program-$program.json"; done
  jq --slurp '{seconds: (map(.seconds | log) | add / length | exp), cpu_seconds: (map(.cpu_seconds) | add),
    error_count: (map(.error_count) | add), wrong_answer_count: (map(.wrong_answer_count) | add)}' program-*.json >result.json
  print_result 'programs geometric mean s' .seconds
  for program in "${programs[@]}"; do print_result "$program mount CPU s" .cpu_seconds "program-$program.json"; done
  print_result 'programs total mount CPU s' .cpu_seconds
  for source in $(jq --raw-output --slurp 'map(.requests) | add | keys[]' program-*.json); do
    for program in "${programs[@]}"; do
      print_result "$program $source requests" ".requests.$source // 0" "program-$program.json"
    done
  done
  remove_mounts
}
