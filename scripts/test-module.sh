#!/bin/bash
# Builds and runs the unit tests of one module.
# Usage: scripts/test-module.sh MODULE [CTEST_OPTION...], for example: scripts/test-module.sh storage -R Scrubber
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

cd "$REPOSITORY_ROOT/tests/unit"
modules=(*)
[[ " ${modules[*]} " == *" ${1:-} "* ]] || exit_with_error "unknown module '${1:-}': expected one of ${modules[*]}"

install_packages build run
build_targets "$1_unit_test"
run_tests "$BUILD_DIRECTORY" 900 --label-regex "^unit-$1\$" "${@:2}"
