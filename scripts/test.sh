#!/bin/bash
# Installs missing packages, builds everything and runs the tests.
# Usage: scripts/test.sh [--quick|--release] [CTEST_OPTION...], for example: scripts/test.sh -R Rename
#   --quick    Leaves out the slow tests.
#   --release  Adds the tests that sleep for over 10 minutes, and those of open bugs that show only in some runs.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

case ${1:-} in
  --quick) set -- --label-exclude 'slow$' "${@:2}" ;;
  --release) set -- --build-config Full "${@:2}" ;;
esac
install_packages build run faults
build_targets all
run_tests "$BUILD_DIRECTORY" 900 "$@"
