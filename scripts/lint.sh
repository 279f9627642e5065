#!/bin/bash
# Installs missing packages and runs clang-format, shellcheck and clang-tidy on all code, including tests.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

# Prints the files that match the patterns "$@" and are not ignored, separated by NUL.
list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

install_packages build lint
cd "$REPOSITORY_ROOT"
failed_checks=()

echo "Running clang-format"
list_files '*.h' '*.cc' '*.c' | xargs -0 clang-format-19 --dry-run --Werror || failed_checks+=(clang-format)

echo "Running shellcheck"
list_files '*.sh' .ci/run | xargs -0 shellcheck --external-sources || failed_checks+=(shellcheck)

echo "Running clang-tidy"
build_targets shoal_proto # The generated headers and compile_commands.json.
# clang-tidy prints the number of suppressed warnings in system headers even with --quiet.
list_files '*.cc' |
  xargs -0 --max-args=1 --max-procs="$(get_job_count)" clang-tidy-19 --quiet -p "$BUILD_DIRECTORY" 2>&1 |
  sed -E '/^[0-9]+ warnings? generated\.$/d' || failed_checks+=(clang-tidy)

((${#failed_checks[@]} == 0)) || exit_with_error "failed checks: ${failed_checks[*]}"
echo "All checks passed"
