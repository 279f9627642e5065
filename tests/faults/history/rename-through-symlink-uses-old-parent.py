"""A rename whose path has a symbolic link to `../results` must use the directory's new parent.

With --control, the mount that holds the descriptor moves the directory itself.
"""
import os
import time
from pathlib import Path

# Properties: seconds=30 timeout=150
from harness import IS_CONTROL, LocalCluster, log, run_test


def check_renames():
    cluster = LocalCluster(3)
    mounts = [cluster.mount_volume() for _ in range(2)]
    violation_count = 0
    for index, delay in enumerate([0, 0, 0, 2, 20]):
        other, own = (Path(mount, f"round{index}") for mount in mounts)
        for project in ("old", "new"):
            (other / project / "results").mkdir(parents=True)
            (other / project / "results/output").write_text(f"{project} result")
        (other / "old/job").mkdir()
        (other / "old/job/results").symlink_to("../results")
        job = os.open(own / "old/job", os.O_RDONLY | os.O_DIRECTORY)
        (own / "old/job/output.tmp").write_text("job output")
        os.stat("output.tmp", dir_fd=job)

        mover = own if IS_CONTROL else other
        os.rename(mover / "old/job", mover / "new/job")
        time.sleep(delay)
        try:
            os.rename("output.tmp", "results/output", src_dir_fd=job, dst_dir_fd=job)
        except OSError as error:
            log(f"renameat was refused: {error}")
        os.close(job)
        contents = {project: (other / project / "results/output").read_text() for project in ("old", "new")}
        log(f"delay={delay} s: old/results/output={contents['old']!r} new/results/output={contents['new']!r}")
        violation_count += contents["old"] != "old result"
    log(f"{violation_count} of 5 renames replaced the file of the old parent")
    return violation_count


run_test(check_renames)
