"""`shoal cp --overwrite` must remove a hard link and a directory attribute that the source no longer has.

`--resume` must report the link. With --control, the second copy goes to a new directory.
"""
import os
import shutil

# Properties: seconds=5
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, run_shoal, run_test, write_file


def check_copies():
    mount, differences = LocalCluster(3).mount_volume(), []
    for source_parent, copy_parent in ((TEST_DIRECTORY, mount), (mount, TEST_DIRECTORY)):
        source, copy = source_parent + "/source", copy_parent + "/copy"
        write_file(source + "/first", b"old")
        for name in ("first-link", "second", "second-link"):
            os.link(source + "/first", f"{source}/{name}")
        os.setxattr(source, "user.state", b"approved")
        os.setxattr(source, "user.kept", b"value")
        run_shoal("cp", source, copy + "-unused" * IS_CONTROL)
        os.removexattr(source, "user.state")
        os.unlink(source + "/second")
        os.unlink(source + "/second-link")
        shutil.copy2(source + "/first", source + "/second")
        os.link(source + "/second", source + "/second-link")
        if not IS_CONTROL and run_shoal("cp", "--resume", source, copy, check=False).returncode != 1:
            differences.append(f"--resume accepted one inode of {copy} as the copy of two")
        run_shoal("cp", "--overwrite", source, copy)
        if (names := os.listxattr(copy)) != ["user.kept"]:
            differences.append(f"{copy} has the attributes {names}")
        for name in ("first", "second"):
            if not os.path.samefile(f"{copy}/{name}", f"{copy}/{name}-link"):
                differences.append(f"{copy}/{name} lost its hard link")
        run_shoal("cp", "--resume", source, copy)
        write_file(copy + "/first", b"new")
        if read_file(copy + "/second") != b"old":
            differences.append(f"a write to {copy}/first changed second")
    return differences


run_test(check_copies)
