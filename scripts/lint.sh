#!/bin/bash
# Installs missing packages and runs clang-format, shellcheck, flake8, mypy, checks of the source layout, and clang-tidy.
# Usage: scripts/lint.sh [SOURCE...]. Sources limit clang-tidy, which is the only slow check, to those files.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

# Prints the files that match the patterns "$@" and are not ignored, separated by NUL.
list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

check_format() {
  list_files '*.h' '*.cc' '*.c' | xargs -0 clang-format-19 --dry-run --Werror
}

check_scripts() {
  list_files '*.sh' .ci/run packaging/{mount.shoal,shoal-backup-project} 'packaging/debian*/p*' | xargs -0 shellcheck --external-sources
}

check_python() {
  list_files '*.py' | xargs -0 flake8
}

check_python_types() {
  list_files '*.py' ':!tests' | xargs -0 mypy --strict --ignore-missing-imports --cache-dir=/dev/null
}

# A module may include only itself and its direct or indirect dependencies in CMakeLists.txt.
check_module_includes() {
  local -A allowed_patterns=([proto]=proto)
  local directory directories module dependencies dependency status=0
  while read -r directory dependencies; do
    module=${directory##*/}
    mapfile -t directories < <(echo "$directory" &&
      sed -nE "s/^add_module_directory\(shoal_$module (.*)\)/\1/p" CMakeLists.txt)
    allowed_patterns[$module]=$(IFS='|' && echo "${directories[*]}")
    for dependency in $dependencies; do
      [[ $dependency == shoal_* ]] && allowed_patterns[$module]+="|${allowed_patterns[${dependency#shoal_}]}"
    done
    grep --recursive --line-number --perl-regexp "^#include \"(?!(${allowed_patterns[$module]}|shoal)/)\\w+/" \
      "${directories[@]/#/src/}" && status=1
  done < <(tr '\n' ' ' <CMakeLists.txt | grep --only-matching --perl-regexp 'add_shoal_module\(\K[^)]*')
  return "$status"
}

# In src/mount, only procfs/ reads /proc. Other code may name its own executable, thread and descriptors there.
check_procfs_readers() {
  ! grep --recursive --line-number --exclude-dir=procfs --perl-regexp \
    'make_thread_file_path|process_vm_readv|"/proc(?!/(self/exe|thread-self"|(self|thread-self|\{\})/fd\b))' src/mount
}

check_with_clang_tidy() {
  # For the generated headers and compile_commands.json. A separate directory lets a build run meanwhile.
  # Without precompiled headers, a missing #include is an error.
  local directory=$REPOSITORY_ROOT/build-lint
  configure_build "$directory" -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON && run_build "$directory" shoal_proto || return
  # clang-tidy prints the number of suppressed warnings in system headers even with --quiet.
  list_files "${sources[@]}" |
    xargs -0 --max-args=1 --max-procs="$(get_job_count)" clang-tidy-22 --quiet -p "$directory" 2>&1 |
    sed --unbuffered -E '/^[0-9]+ warnings? generated\.$/d'
}

sources=('*.cc')
(($# == 0)) || mapfile -t sources < <(realpath "$@")
install_packages build lint
cd "$REPOSITORY_ROOT"

failed_checks=()
for check in check_format check_scripts check_python check_python_types check_module_includes check_procfs_readers \
  check_with_clang_tidy; do
  echo "Running $check"
  "$check" || failed_checks+=("$check")
done
((${#failed_checks[@]} == 0)) || exit_with_error "failed checks: ${failed_checks[*]}"
echo "All checks passed"
