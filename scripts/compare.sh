#!/bin/bash
# Runs the same workloads on ShoalFS and on other file systems, one after the other, and prints a table
# (docs/performance.md). Requires root. Each system runs in its own network and mount namespaces, under TMPDIR
# (default: /var/tmp), and is always stopped and deleted. SHOAL names an executable to use instead of building
# one, and BASELINE_SHOAL the executable of the system "baseline".
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly DEFAULT_SYSTEMS=(machine glusterfs glusterfs-strict moosefs cephfs shoalfs)
readonly DEFAULT_PARAMETERS=(
  "groups=files,publish,serial,pipeline,stream,wide,patterns,library,growth" seconds=3 stream_mib=2048 drop_caches=1)

exit_with_usage() {
  cat >&2 <<USAGE
error: invalid argument '$1'
usage: scripts/compare.sh [SYSTEM]... [PARAMETER=VALUE]...
Systems (default: all but baseline): ${DEFAULT_SYSTEMS[*]} baseline
Defaults: ${DEFAULT_PARAMETERS[*]}
USAGE
  exit 2
}

# Installs without starting the packages' services: Debian's maintainer scripts ask policy-rc.d first.
install_systems() (
  local policy_path=/usr/sbin/policy-rc.d
  if [[ ! -e $policy_path ]]; then
    trap 'rm -f /usr/sbin/policy-rc.d' EXIT
    printf '#!/bin/sh\nexit 101\n' >"$policy_path"
    chmod +x "$policy_path"
  fi
  install_packages run "${systems[@]%-strict}"
)

# Usage: print_table RESULT_FILE... Each file is a column, named by its first line, and has a figure on each line.
print_table() {
  awk -F '\t' '
    FNR == 1 { ++column_count }
    !($1 in is_listed) { is_listed[$1]; rows[++row_count] = $1 }
    { cells[$1, column_count] = $2 }
    END {
      for (row = 1; row <= row_count; ++row) {
        printf "%-34s", rows[row]
        for (column = 1; column <= column_count; ++column)
          printf " %16s", ((rows[row], column) in cells ? cells[rows[row], column] : "-")
        print ""
      }
    }' "$@"
}

systems=()
parameter_arguments=("${DEFAULT_PARAMETERS[@]}")
for argument in "$@"; do
  if [[ $argument =~ ^(groups=[a-z,]+|(seconds|stream_mib)=[1-9][0-9]{0,5}|drop_caches=[01])$ ]]; then
    parameter_arguments+=("$argument")
  elif [[ $argument =~ ^[a-z-]+$ && " ${DEFAULT_SYSTEMS[*]} baseline " == *" $argument "* ]]; then
    systems+=("$argument")
  else
    exit_with_usage "$argument"
  fi
done
((${#systems[@]} > 0)) || systems=("${DEFAULT_SYSTEMS[@]}")
((EUID == 0)) || exit_with_error "run as root: the namespaces and the other systems' daemons require it"
[[ " ${systems[*]} " != *" baseline "* || -x ${BASELINE_SHOAL:-} ]] ||
  exit_with_error "the system baseline requires BASELINE_SHOAL, the path of an executable"

install_systems >&2
if [[ -z ${SHOAL:-} ]]; then
  "$REPOSITORY_ROOT/scripts/build.sh" >&2
  SHOAL=$BUILD_DIRECTORY/bin/shoal
fi
export SHOAL

result_directory=$(mktemp --directory)
trap 'rm -rf "$result_directory"' EXIT
result_paths=()
failed_systems=()
for system in "${systems[@]}"; do
  result_paths+=("$result_directory/${#result_paths[@]}")
  unshare --net --mount "$REPOSITORY_ROOT/scripts/compare/measure.sh" "$system" "${parameter_arguments[@]}" \
    >"${result_paths[-1]}" || failed_systems+=("$system")
done
print_table "${result_paths[@]}"
((${#failed_systems[@]} == 0)) || exit_with_error "failed systems: ${failed_systems[*]}"
