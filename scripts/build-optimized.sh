#!/bin/bash
# Builds shoal and libshoal with profile-guided optimization in build-optimized, and the CMake targets "$@".
# The profile comes from a local cluster that runs several workloads of `shoal bench` for about a minute.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

# Both builds use one directory, because the profile names a static function by the relative path of its source.
readonly OUTPUT_DIRECTORY=$REPOSITORY_ROOT/build-optimized
readonly TRAINING_DIRECTORY=$OUTPUT_DIRECTORY/training PROFILE_PATH=$OUTPUT_DIRECTORY/shoal.profdata
readonly SHOAL=$OUTPUT_DIRECTORY/bin/shoal
readonly WORKLOADS=(
  'publish --clients 200 --separate-connections --rate 1000 --directories 16'
  'publish --clients 200 --internal-sessions'
  'mixed --clients 64 --depth 5 --large-file-size 4MiB'
  'mixed --clients 200 --internal-sessions --large-file-size 4MiB --mixed-sizes'
  'pipeline --clients 32'
  'cold-read --clients 32 --files 2000'
  'list --files 3000'
  'stream --large-file-size 16MiB --cleanup')

remove_training_directory() {
  if [[ -e $TRAINING_DIRECTORY/cluster/cluster.toml ]]; then
    "$SHOAL" cluster down "$TRAINING_DIRECTORY/cluster" >/dev/null
  fi
  rm -rf "$TRAINING_DIRECTORY"
}

record_profile() {
  local -x LLVM_PROFILE_FILE=$TRAINING_DIRECTORY/%m.profraw
  local cluster=$TRAINING_DIRECTORY/cluster workload arguments
  remove_training_directory
  mkdir "$TRAINING_DIRECTORY"
  "$SHOAL" cluster up "$cluster" --servers 6 >/dev/null
  for workload in "${WORKLOADS[@]}"; do
    echo "Training: $workload"
    read -ra arguments <<<"$workload"
    "$SHOAL" bench "${arguments[@]}" --config "$cluster/client.toml" --threads 2 --duration 3 \
      >"$TRAINING_DIRECTORY/bench.log" 2>&1 || exit_with_error "shoal bench: $(tail "$TRAINING_DIRECTORY/bench.log")"
  done
  # A process writes its counts when it exits.
  "$SHOAL" cluster down "$cluster" >/dev/null
  llvm-profdata-19 merge --output "$PROFILE_PATH" "$TRAINING_DIRECTORY"/*.profraw
  remove_training_directory
}

install_packages build run profile
ulimit -n "$(ulimit -Hn)"
trap 'LLVM_PROFILE_FILE=/dev/null remove_training_directory' EXIT
configure_build "$OUTPUT_DIRECTORY" -D SHOAL_BUILD_TESTS=OFF -D SHOAL_PROFILE=generate
run_build "$OUTPUT_DIRECTORY" shoal
record_profile
configure_build "$OUTPUT_DIRECTORY" -D SHOAL_PROFILE="$PROFILE_PATH"
run_build "$OUTPUT_DIRECTORY" shoal libshoal "$@"
echo "Built $SHOAL"
