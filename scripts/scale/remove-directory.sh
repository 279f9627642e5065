# shellcheck shell=bash disable=SC2154
# `rm -rf` of one large directory through a mount. It makes one call at a time, so it runs for long.
parameters=([files]=2000000 [file_size]=256 [servers]=12 [workload]=create)

# fsck counts an entry until its set has resolved the transaction that removed it.
is_fsck_without_intents() {
  run_fsck
  (($(jq .intent_count fsck.json) == 0))
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  run_load fill "${parameters[workload]}" --clients 2000 --file-size "${parameters[file_size]}" --count "${parameters[files]}"
  start_mount
  print_step "Running rm -rf"
  local start_time=$EPOCHREALTIME
  rm -rf "mount/$(jq --raw-output .directory fill.json)"
  report_figure rm_seconds "$(get_elapsed_seconds "$start_time")"
  report_figure mount_peak_memory_mib "$(get_memory_mib VmHWM "$mount_pid")"
  wait_until 60 is_fsck_without_intents
  report_figure remaining_entry_count "$(jq .entry_count fsck.json)" '== 0'
}
