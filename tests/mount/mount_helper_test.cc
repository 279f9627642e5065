// mount(8) with packaging/mount.shoal, in a mount namespace that has its own /sbin and /etc/fstab.
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

constexpr std::string_view kScriptPreamble = R"(
  cd "$1"; exec >output
  config=$2 point=$1/point
  mkdir bin sbin point
  ln -s "$3" bin/shoal
  cp "$4" sbin/mount.shoal
  mount -t tmpfs helpers /sbin
  for type in shoal fuse.shoal fuseblk.shoal; do ln -s "$1/sbin/mount.shoal" /sbin/mount.$type; done
  touch fstab; mount --bind fstab /etc/fstab
  trap 'umount -q "$point" || true' EXIT
  print_flags() { findmnt -no VFS-OPTIONS "$point" | sed s/,relatime//; }
)";

class MountHelperTest : public MountTest {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "a mount namespace requires root";
    MountTest::SetUp();
  }

  // Returns the standard output. Every command must succeed.
  std::string run_script(const std::string& commands) {
    const std::string script = std::string(kScriptPreamble) + commands;
    const path directory = mount_directory_.get_path();
    const path config_path = cluster_.get_path() / "client.toml";
    ChildProcess shell([&] {
      if (::unshare(CLONE_NEWNS) != 0 || ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0)
        return -1;
      return ::execlp("sh", "sh", "-euc", script.c_str(), "sh", directory.c_str(), config_path.c_str(),
                      SHOAL_EXECUTABLE, SHOAL_MOUNT_HELPER, nullptr);
    });
    EXPECT_EQ(shell.wait_for_exit(), 0);
    return read_file(directory / "output");
  }
};

TEST_F(MountHelperTest, SuidAndDevApplyOnlyOnRequest) {
  const std::string output = run_script(R"(
    for options in '' '-o defaults' '-o suid,dev' -osuid --options=dev '-o suid,dev -o nosuid'; do
      mount -t shoal $options "$config" "$point"; print_flags; umount "$point"
    done
    echo "$config $point shoal _netdev,suid 0 0" >/etc/fstab
    mount "$point"; print_flags)");
  EXPECT_EQ(output, "rw,nosuid,nodev\nrw,nosuid,nodev\nrw\nrw,nodev\nrw,nosuid\nrw,nosuid\nrw,nodev\n");
}

TEST_F(MountHelperTest, RemountChangesOnlyTheRequestedFlags) {
  const std::string output = run_script(R"(
    for line in '' "$config $point shoal _netdev,nofail,allow_other,connect_timeout=60s 0 0"; do
      echo "$line" >/etc/fstab
      if [ -n "$line" ]; then mount "$point"; else mount -t shoal "$config" "$point"; fi
      mount -o remount,ro "$point"; print_flags
      touch "$point/file" 2>/dev/null || echo refused
      mount -o remount,rw,dev "$point"; print_flags
      echo line >>"$point/file"
      umount "$point"
    done)");
  const std::string expected = "ro,nosuid,nodev\nrefused\nrw,nosuid\n";
  EXPECT_EQ(output, expected + expected);
  EXPECT_EQ(read_file(second_ / "file"), "line\nline\n");
}

TEST_F(MountHelperTest, RemountRefusesEachOptionThatItCannotApply) {
  const std::string output = run_script(R"(
    mount -t shoal -o read_cache=64MiB "$config" "$point"
    for option in allow_other read_cache=32MiB project=/other snapshot=first nodiratime dirsync nosymfollow \
        X-mount.subdir=project unknown read_cache=32MiB,read_cache=64MiB,sync_barrier; do
      if mount -o "remount,ro,$option" "$point"; then echo "accepted $option"; fi
    done
    echo "$config $point shoal read_cache=32MiB 0 0" >/etc/fstab
    if mount -o remount,ro "$point"; then echo "accepted the fstab line"; fi
    print_flags)");
  EXPECT_EQ(output, "rw,nosuid,nodev\n");
}

TEST_F(MountHelperTest, RemountAcceptsOptionsThatAreInEffect) {
  const std::string output = run_script(R"(
    echo "$config $point shoal user,exec,dirsync,x-systemd.automount,write_behind,connect_timeout=60s 0 0" >/etc/fstab
    mount -o write_through "$point"
    mount -o remount,ro,write_through,connect_timeout=1m,spin_duration=0s "$point"; print_flags)");
  EXPECT_EQ(output, "ro,nosuid,nodev\n");
}

TEST_F(MountHelperTest, TheMountTableMatchesTheFstabLine) {
  const std::string output = run_script(R"(
    echo "$config $point shoal _netdev 0 0" >/etc/fstab
    mount -a; mount -a
    findmnt -no SOURCE "$point")");
  EXPECT_EQ(output, (cluster_.get_path() / "client.toml\n").string());
}

TEST_F(MountHelperTest, OptionsOfAnotherFstabAreAppliedOrRefused) {
  const std::string output = run_script(R"(
    mkdir tables
    echo "$config $point shoal X-mount.subdir=project 0 0" >tables/shoal.fstab
    for arguments in "--fstab tables/shoal.fstab" --fstab=tables "-nT tables" -Ttables; do
      mount $arguments "$point" || echo refused
    done
    cat tables/shoal.fstab | mount -T /dev/stdin "$point" || echo refused
    echo "$config $point shoal suid 0 0" >tables/shoal.fstab
    mount -a -T tables; print_flags)");
  EXPECT_EQ(output, "refused\nrefused\nrefused\nrefused\nrefused\nrw,nodev\n");
}

TEST_F(MountHelperTest, EachOptionIsAppliedOrRefused) {
  create_directory(second_ / "project");
  const std::string output = run_script(R"(
    for options in user user,exec strictatime X-mount.subdir=project; do
      if mount -t shoal -o $options "$config" "$point"; then print_flags; umount "$point"; else echo refused; fi
    done
    echo "$config $point shoal X-mount.subdir=project 0 0" >/etc/fstab
    mount "$point" || echo refused
    : >/etc/fstab
    mount -t shoal "$config" "$point"
    mount -o remount,strictatime "$point" || echo refused
    mount -o remount,noatime "$point"; print_flags)");
  EXPECT_EQ(output,
            "rw,nosuid,nodev,noexec\nrw,nosuid,nodev\nrefused\nrefused\nrefused\nrefused\nrw,nosuid,nodev,"
            "noatime\n");
}

}  // namespace
}  // namespace shoal::mount_test
