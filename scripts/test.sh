#!/bin/bash
# Installs missing packages, builds everything and runs the tests.
# Arguments go to ctest, for example: scripts/test.sh -R Rename
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages build run faults
build_targets all
run_tests "$BUILD_DIRECTORY" 900 "$@"
