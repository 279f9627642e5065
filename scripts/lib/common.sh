# shellcheck shell=bash
# Functions shared by the scripts. Source this file.

REPOSITORY_ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
BUILD_DIRECTORY=$REPOSITORY_ROOT/build
readonly REPOSITORY_ROOT BUILD_DIRECTORY

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

# Prints the packages of the groups "$@" in packages.txt that are not installed.
list_missing_packages() {
  local group package architecture
  while read -r group package architecture; do
    [[ " $* " == *" $group "* && -n $package ]] || continue
    [[ -z $architecture || $architecture == "$(dpkg --print-architecture)" ]] || continue
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      echo "$package"
  done <"$REPOSITORY_ROOT/scripts/packages.txt"
}

# Installs the missing packages of the groups "$@".
install_packages() {
  command -v apt-get >/dev/null ||
    exit_with_error "apt-get not found: the scripts require Debian 12. scripts/packages.txt lists the dependencies."
  local packages
  mapfile -t packages < <(list_missing_packages "$@")
  ((${#packages[@]} > 0)) || return 0

  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 -o Acquire::Retries=3)
  if ((EUID != 0)); then
    command -v sudo >/dev/null ||
      exit_with_error "sudo not found. Run as root: apt-get install ${packages[*]}"
    apt_get=(sudo "${apt_get[@]}")
  fi
  echo "Installing ${packages[*]}"
  # An unrelated package source may fail to update; the installation reports what is really unavailable.
  "${apt_get[@]}" update || true
  "${apt_get[@]}" install --yes --no-install-recommends "${packages[@]}" >/dev/null
}

# Prints SHOAL_JOBS, or the number of cores, reduced so that each job has 1 GiB of memory.
get_job_count() {
  local core_count memory_gib
  core_count=$(nproc)
  memory_gib=$(awk '/^MemTotal:/ { print int($2 / 1048576) + 1 }' /proc/meminfo)
  echo "${SHOAL_JOBS:-$((core_count < memory_gib ? core_count : memory_gib))}"
}

# Usage: configure_build DIRECTORY CMAKE_OPTION...
configure_build() {
  cmake -S "$REPOSITORY_ROOT" -G Ninja --log-level=WARNING -B "$@"
}

# Usage: run_build DIRECTORY TARGET...
run_build() {
  cmake --build "$1" --parallel "$(get_job_count)" --target "${@:2}"
}

# Builds the CMake targets "$@" in BUILD_DIRECTORY. Concurrent calls run in turn, since CMake and Ninja take no lock.
build_targets() {
  mkdir -p "$BUILD_DIRECTORY"
  {
    flock 9
    # Ninja repeats it after a change. A needless run would rewrite the files that a concurrent CTest reads.
    [[ -e $BUILD_DIRECTORY/build.ninja ]] || configure_build "$BUILD_DIRECTORY"
    run_build "$BUILD_DIRECTORY" "$@"
  } 9>"$BUILD_DIRECTORY/build.lock"
}

# Usage: run_tests DIRECTORY TIMEOUT_SECONDS CTEST_OPTION... Most tests sleep, so a core has two of CTest's slots.
run_tests() {
  ctest --test-dir "$1" --timeout "$2" --parallel $((2 * $(get_job_count))) --no-tests=error --output-on-failure \
    --progress "${@:3}"
}

# Usage: wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || exit_with_error "timeout while waiting for: $*"
    sleep 0.1
  done
}

has_exited() {
  [[ ! -e /proc/$1/exe ]]
}

# Sends SIGKILL to the processes "$@" and waits until they have exited.
kill_processes() {
  local pid
  for pid in "$@"; do
    disown "$pid" 2>/dev/null || true # Suppresses bash's "Killed" message.
    kill -KILL "$pid" 2>/dev/null || true
  done
  for pid in "$@"; do wait_until 60 has_exited "$pid"; done
}
