#!/bin/bash
# Runs a command on an older Debian kernel in QEMU, as root and without a network, and exits with its status.
# Usage: scripts/run-on-kernel.sh 6.1|6.12|6.18 COMMAND...
# The command starts in the checkout. The guest can read that and /usr, and writes only to its own memory.
# CORE_COUNT is the number of its cores, by default 2.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

# Uses private package lists, because only Debian 13's backports have Linux 6.18.
download_kernel() {
  local mirror package
  local options=(-qq -o APT::Sandbox::User=root -o Acquire::Retries=3 -o "Dir::State::Lists=$PWD/lists"
    -o "Dir::Cache=$PWD/cache")
  mkdir -p lists/partial cache
  apt-get "${options[@]}" update || true # An unrelated package source may fail.
  if [[ $version == 6.18 ]]; then
    # shellcheck disable=SC2016
    mirror=$(apt-get "${options[@]}" indextargets --format '$(REPO_URI)' 'Release: bookworm' | sed -n 1p)
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie-backports main" >sources.list
    options+=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-)
    apt-get "${options[@]}" update
  fi
  package=$(apt-cache "${options[@]}" pkgnames "linux-image-$version." | grep -E '[0-9]-amd64$' | sort -V | tail -n 1) ||
    exit_with_error "Debian has no package of Linux $version"
  apt-get "${options[@]}" download "$package"
}

build_initramfs() {
  dpkg-deb --extract linux-image-*.deb package
  cp package/boot/vmlinuz-* vmlinuz
  mkdir -p root/{bin,modules,proc,dev,next}
  cp /bin/busybox root/bin/
  local module path
  for module in virtio virtio_ring virtio_pci_{legacy,modern}_dev virtio_pci netfs fscache 9pnet 9pnet_virtio 9p fuse loop \
    crc16 crc32c_generic mbcache jbd2 ext4 libcrc32c nfnetlink nf_tables llc stp bridge veth; do
    path=$(find package -name "$module.ko*" -print -quit)
    [[ -n $path ]] || continue # It is built in.
    xz --decompress --stdout --force "$path" >"root/modules/$module.ko"
    echo "$module" >>root/modules/order
  done
  cat >root/init <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin
# The dependencies among the modules differ between kernels.
for pass in 1 2 3; do for module in $(cat /modules/order); do insmod "/modules/$module.ko" 2>/dev/null; done; done
mount -t tmpfs -o mode=755 root /next
cd /next
mkdir -p usr etc proc sys dev run var/tmp tmp output
chmod 1777 tmp
for name in bin sbin lib lib64; do ln -s "usr/$name" "$name"; done
options=trans=virtio,version=9p2000.L,msize=512000
mount -t 9p -o "$options,ro,cache=loose" usr usr
mount -t 9p -o "$options" output output
mkdir -p "./$(cat output/checkout)"
mount -t 9p -o "$options,ro,cache=loose" checkout "./$(cat output/checkout)"
tar -xf output/etc.tar
mount -t proc proc proc; mount -t sysfs sys sys; mount -t devtmpfs dev dev
mkdir dev/shm; mount -t tmpfs shm dev/shm; ln -s /proc/self/fd dev/fd; chmod 666 dev/fuse
exec switch_root /next /bin/bash /output/job
END
  chmod +x root/init
  (cd root && find . | cpio --quiet -o -H newc) >initramfs.partial
  mv initramfs.partial initramfs
}

prepare_kernel() {
  [[ ! -e initramfs ]] || return 0
  rm -rf package root linux-image-*.deb
  download_kernel
  build_initramfs
  rm -rf package root lists cache linux-image-*.deb
}

[[ $# -ge 2 && $1 =~ ^6\.(1|12|18)$ ]] || exit_with_error "usage: $0 6.1|6.12|6.18 COMMAND..."
version=$1
[[ $version != 6.1 ]] || CORE_COUNT=1 # It hangs while it starts a second core under -icount.
install_packages kernels
kernel_directory=$BUILD_DIRECTORY/kernels/$version
mkdir -p "$kernel_directory"
(
  cd "$kernel_directory"
  flock 9
  prepare_kernel
) 9>"$kernel_directory/lock"

output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
echo "$REPOSITORY_ROOT" >"$output_directory/checkout"
tar -C / -cf "$output_directory/etc.tar" etc/{alternatives,group,ld.so.cache,mke2fs.conf,passwd}
cat >"$output_directory/job" <<END
export PATH=/usr/sbin:/usr/bin
touch /etc/fstab
cd $(printf %q "$REPOSITORY_ROOT") && uname -r && $(printf '%q ' "${@:2}")
echo \$? >/output/status
echo o >/proc/sysrq-trigger; while true; do :; done
END
# The guest's clock advances by 2 ns for each instruction, so a loaded host causes no timeouts in it.
# Its cores take turns on one thread of the host.
timeout --foreground 3600 qemu-system-x86_64 -accel tcg -icount shift=1 -cpu Westmere -smp "${CORE_COUNT:-2}" -m 4G \
  -nic none -display none -serial stdio -no-reboot -kernel "$kernel_directory/vmlinuz" -initrd "$kernel_directory/initramfs" \
  -append "console=ttyS0 quiet loglevel=1 panic=-1 mitigations=off" \
  -virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap \
  -virtfs "local,path=$REPOSITORY_ROOT,mount_tag=checkout,security_model=none,readonly=on,multidevs=remap" \
  -virtfs "local,path=$output_directory,mount_tag=output,security_model=none" </dev/null
[[ -s $output_directory/status ]] || exit_with_error "Linux $version stopped before the command ended"
exit "$(<"$output_directory/status")"
