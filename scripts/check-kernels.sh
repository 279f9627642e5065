#!/bin/bash
# Runs the fault tests whose triggers need Linux 6.12 or 6.18, in four concurrent guests. Build first.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

guest_pids=()

# Usage: start_guest VERSION TEST...
start_guest() {
  # shellcheck disable=SC2016
  local run_tests='for test; do echo "$test"; tests/faults/run.py "$test" || status=1; done; exit ${status:-0}'
  "$REPOSITORY_ROOT/scripts/run-on-kernel.sh" "$1" sh -c "$run_tests" sh "${@:2}" \
    >"$BUILD_DIRECTORY/guest-${#guest_pids[@]}.log" 2>&1 &
  guest_pids+=($!)
}

install_packages run faults kernels
squash_tests=(mount/refused-lookup-unhashes-open-files access/squashed-root-{uses-cached,finds-private,probes-cached}-name)
CORE_COUNT=4 start_guest 6.12 caches/growth-beside-recall-kills-users-of-mapping
start_guest 6.12 caches/writeback-during-arming-disables-mappings mount/watchdog-lock-blocks-exit-on-old-kernel \
  mount/failed-rmdir-detaches-mount
start_guest 6.12 "${squash_tests[@]}" mount/refused-lookup-gives-eintr-for-good mount/busy-job-fails-stat-of-rewritten-file \
  mount/lookup-timeout-detaches-file-mount
start_guest 6.18 "${squash_tests[@]}" mount/exec-after-{mapped-store,asynchronous-read}-deadlocks-mount

failure_count=0
for index in "${!guest_pids[@]}"; do
  wait "${guest_pids[index]}" || ((++failure_count))
  cat "$BUILD_DIRECTORY/guest-$index.log"
done
((failure_count == 0)) || exit_with_error "tests failed in $failure_count of ${#guest_pids[@]} guests"
echo "All tests passed on Linux 6.12 and 6.18"
