#!/bin/bash
# Tests the documented configurations of Samba, rclone and nginx, and the alert rules with Prometheus.
# Usage: scripts/check-integrations.sh [CHECK...]. The checks are samba, s3 and alerts, and the default is all.
# It extracts those programs into build/integrations, because their Debian packages would start system services.
# Needs root. The check s3 needs micromamba, because Debian's rclone lacks `serve s3`.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly PREFIX=$BUILD_DIRECTORY/integrations

# Uses private package lists, since the system's may be outdated or absent.
extract_package() {
  local apt_get=(apt-get -qq -o Acquire::Retries=3 -o APT::Sandbox::User=root -o "Dir::State::Lists=$PREFIX/lists"
    -o "Dir::Cache=$PREFIX/cache")
  # An unrelated package source may fail to update; the download reports what is really unavailable.
  "${apt_get[@]}" update || true
  (cd "$PREFIX" && "${apt_get[@]}" download "$1")
  dpkg-deb --extract "$PREFIX/${1%=*}"_*.deb "$PREFIX"
}

(($# > 0)) || set -- samba s3 alerts
"$REPOSITORY_ROOT/scripts/build.sh"
install_packages faults integrations
rm -rf "$PREFIX"
mkdir -p "$PREFIX/lists/partial" "$PREFIX/cache"
export PATH=$PREFIX/usr/sbin:$PREFIX/usr/bin:$PREFIX/rclone/bin:$PATH

test_names=()
for check; do
  case $check in
    samba)
      test_names+=(samba-loses-upload samba-listing-omits-names-during-outage samba-listing-omits-names-after-mount-dies
        samba-lists-removed-snapshot-as-empty samba-rmdir-ends-connection listing-check-rejects-removed-directory
        gateway-listing-omits-lost-file.{samba,snapshot} samba-listing-omits-link-to-lost-file{,.exact})
      extract_package "samba=$(dpkg-query --show --showformat='${Version}' samba-libs)"
      ;;
    s3)
      test_names+=(s3-gateway-{refuses-changes,denies-keys-after-mount-dies,hides-change-of-mount,spins-after-change}
        s3-listing-{is-empty-after-rmdir,is-unsorted,never-ends{,.complete},omits-unreadable-directory{,.unsearchable}}
        s3-listing-omits-keys-during-outage s3-request-is-misinterpreted s3-suffix-range-has-type-of-error
        s3-download-{mixes-renamed-versions,has-etag-of-replaced-file{,.unconditional}}
        gateway-listing-omits-lost-file{,.bucket})
      micromamba create --quiet --yes --prefix "$PREFIX/rclone" --override-channels --channel conda-forge rclone=1.73
      install_packages s3-gateway
      extract_package nginx
      ;;
    alerts)
      test_names+=(alerts-miss-faults unavailable-volume-activates-no-alert unavailable-volume-activates-no-alert.recovery)
      extract_package prometheus
      ;;
    *) exit_with_error "unknown check: $check. Expected samba, s3 or alerts" ;;
  esac
done

# Prints a test's output in one piece.
# shellcheck disable=SC2016
run_test='output=$("$0" "integrations/$1" 2>&1); status=$?; printf "%s\n" "Running $1" "$output"; exit "$status"'
printf '%s\n' "${test_names[@]}" | xargs --max-procs=4 --max-args=1 sh -c "$run_test" "$REPOSITORY_ROOT/tests/faults/run.py"
