#!/bin/bash
# Copies the dynamic loader and the libraries of PREFIX/libexec/shoal/shoal beside it, and their license
# notices to PREFIX/share/doc/shoalfs/licenses.
# Usage: bundle-libraries.sh PREFIX
set -euo pipefail

runtime_directory=$1/libexec/shoal
license_directory=$1/share/doc/shoalfs/licenses
# The client contains code from the headers of these packages.
packages=(libboost1.81-dev libcli11-dev nlohmann-json3-dev)

# Usage: bundle_file PATH NAME
bundle_file() {
  local real_path owner
  real_path=$(realpath "$1")
  install -D "$real_path" "$runtime_directory/$2"
  # dpkg records some files of /usr/lib under /lib.
  owner=$(dpkg-query --search "*${real_path#/usr}")
  packages+=("${owner%%:*}")
}

dependencies=$(env --unset=LD_LIBRARY_PATH --unset=LD_PRELOAD ldd "$runtime_directory/shoal")
bundle_file "$(awk '$1 ~ /^\// { print $1 }' <<<"$dependencies")" loader/shoal
mapfile -t library_paths < <(awk '$2 == "=>" { print $3 }' <<<"$dependencies")
# NSS modules can load these parts of glibc, which work only with the libc.so.6 of the same build.
glibc_directory=$(dirname "$(awk '$1 == "libc.so.6" { print $3 }' <<<"$dependencies")")
for path in "${library_paths[@]}" "$glibc_directory"/lib{resolv,nss_compat,nss_hesiod}.so.2; do
  bundle_file "$path" "${path##*/}"
done

mkdir -p "$license_directory"
for package in "${packages[@]}"; do cp "/usr/share/doc/$package/copyright" "$license_directory/$package"; done
cp --recursive --dereference /usr/share/common-licenses "$license_directory"
dpkg-query --show --showformat='${Package} ${source:Package}=${source:Version}\n' "${packages[@]}" |
  sort --unique >"$license_directory/SOURCES"
