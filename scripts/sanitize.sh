#!/bin/bash
# Runs the tests under AddressSanitizer with UndefinedBehaviorSanitizer, and under ThreadSanitizer.
# Usage: scripts/sanitize.sh [address|thread] [CTEST_OPTION...]. The default is both builds.
# Fails if a test fails or if any process writes a report, including a server or a mount that a test killed.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

declare -rA SANITIZERS_BY_BUILD=([address]='address,undefined' [thread]=thread)
readonly TEST_TIMEOUT_SECONDS=3600

# Usage: export_sanitizer_options REPORT_DIRECTORY
export_sanitizer_options() {
  # A daemon's stderr is /dev/null or a log that its test deletes, so each process reports to its own file.
  local options=log_path=$1/report:log_exe_name=1:external_symbolizer_path=/usr/bin/llvm-symbolizer-19
  export ASAN_OPTIONS=$options:check_initialization_order=1:strict_init_order=1
  export LSAN_OPTIONS=suppressions=$1.suppressions:print_suppressions=0
  export UBSAN_OPTIONS=$options:print_stacktrace=1
  # Debian's RocksDB is not instrumented, so ThreadSanitizer does not see its atomic operations.
  export TSAN_OPTIONS=$options:ignore_noninstrumented_modules=1:second_deadlock_stack=1
}

# Usage: check_build BUILD_NAME CTEST_OPTION...
check_build() {
  local name=$1 directory=$REPOSITORY_ROOT/build-$1 report_directory
  configure_build "$directory" -DSHOAL_SANITIZER="${SANITIZERS_BY_BUILD[$name]}"
  run_build "$directory" all

  report_directory=$(mktemp --directory --tmpdir "shoal-$name-reports.XXXXXX")
  chmod 1777 "$report_directory" # Some tests change their user id.
  install --mode=644 "$REPOSITORY_ROOT/scripts/leak-suppressions.txt" "$report_directory.suppressions"
  export_sanitizer_options "$report_directory"
  run_tests "$directory" "$TEST_TIMEOUT_SECONDS" "${@:2}" || failures+=("$name: tests failed")
  rm "$report_directory.suppressions"
  if ! rmdir "$report_directory" 2>/dev/null; then
    grep --no-filename '^SUMMARY' "$report_directory"/* | sort | uniq --count || true
    failures+=("$name: reports in $report_directory")
  fi
}

build_names=(address thread)
if [[ ${1:--} != -* ]]; then
  [[ -n ${SANITIZERS_BY_BUILD[$1]:-} ]] || exit_with_error "unknown build '$1': expected address or thread"
  build_names=("$1")
  shift
fi

install_packages build run sanitize
failures=()
for build_name in "${build_names[@]}"; do check_build "$build_name" "$@"; done
((${#failures[@]} == 0)) || exit_with_error "$(printf '%s; ' "${failures[@]}")"
echo "All tests passed with no sanitizer report: ${build_names[*]}"
