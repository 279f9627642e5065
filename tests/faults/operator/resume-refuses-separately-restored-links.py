"""Two directories that share a hard-linked file are restored separately. `shoal cp --resume` of the whole tree must
then succeed. With --control, the two names are separate files.
"""
# Properties: seconds=15
import os
import stat

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_shoal, run_test, write_file


def check_promise():
    cluster = LocalCluster(3)
    tree, root = TEST_DIRECTORY + "/tree", cluster.mount_volume() + "/genomes"
    for name in "run7", "run8", "run9":
        write_file(f"{tree}/runs/{name}/reference", b"ACGT")
    if not IS_CONTROL:
        os.unlink(tree + "/runs/run8/reference")
        os.link(tree + "/runs/run7/reference", tree + "/runs/run8/reference")
    os.makedirs(root + "/runs", 0o700)
    for name in "run7", "run8":
        run_shoal("cp", "--resume", f"{tree}/runs/{name}", f"{root}/runs/{name}")
    result = run_shoal("cp", "--resume", tree, root, check=False)
    if result.returncode != 0:
        mode = stat.S_IMODE(os.stat(root + "/runs").st_mode)
        return f"--resume exited with {result.returncode}, and left mode {mode:o}: {result.stderr}"


run_test(check_promise)
