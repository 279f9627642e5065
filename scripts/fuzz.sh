#!/bin/bash
# Runs each target in tests/fuzz under AddressSanitizer and UndefinedBehaviorSanitizer, in parallel.
# Usage: scripts/fuzz.sh [SECONDS]. The default is 60.
# build-fuzz/runs/TARGET keeps the corpus for the next run, the log, and any input that fails.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly FUZZ_DIRECTORY=$REPOSITORY_ROOT/build-fuzz
readonly DURATION_SECONDS=${1:-60}
# An input that takes longer, or causes a larger allocation, is a failure.
readonly INPUT_TIMEOUT_SECONDS=10 MAX_ALLOCATION_MIB=256

# Usage: run_fuzzer TARGET
run_fuzzer() {
  local directory=$FUZZ_DIRECTORY/runs/$1
  mkdir -p "$directory/corpus"
  if ! "$FUZZ_DIRECTORY/bin/$1" -max_total_time="$DURATION_SECONDS" -timeout="$INPUT_TIMEOUT_SECONDS" \
    -malloc_limit_mb="$MAX_ALLOCATION_MIB" -artifact_prefix="$directory/" "$directory/corpus" &>"$directory/log"; then
    tail -n 60 "$directory/log" >&2
    return 1
  fi
  echo "$1: $(tail -n 1 "$directory/log")"
}

[[ $# -le 1 && $DURATION_SECONDS =~ ^[1-9][0-9]*$ ]] || exit_with_error "usage: scripts/fuzz.sh [SECONDS]"
install_packages build sanitize
mapfile -t targets < <(basename --suffix=.cc "$REPOSITORY_ROOT"/tests/fuzz/*_fuzzer.cc)
configure_build "$FUZZ_DIRECTORY" -DSHOAL_BUILD_FUZZERS=ON -DSHOAL_SANITIZER=address,undefined
run_build "$FUZZ_DIRECTORY" "${targets[@]}"

declare -A pids_by_target=()
for target in "${targets[@]}"; do
  run_fuzzer "$target" &
  pids_by_target[$target]=$!
done
failed_targets=()
for target in "${targets[@]}"; do wait "${pids_by_target[$target]}" || failed_targets+=("$target"); done
((${#failed_targets[@]} == 0)) || exit_with_error "failed targets: ${failed_targets[*]}"
echo "All ${#targets[@]} targets passed"
