"""`shoal find` lists a file that is in its tree throughout exactly once, or fails.

Trigger: the search has listed the top directory, and waits for its reader. A file moves from a subdirectory into that
directory, and another the opposite way. With --control, both are only renamed within their directories.
"""
# Properties: seconds=10
import os
import subprocess

from harness import IS_CONTROL, SHOAL, LocalCluster, require, run_test

# Their paths exceed the capacity of a pipe.
OTHER_NAMES = [f"{index:0250}" for index in range(1000)]


def check_promise():
    cluster = LocalCluster(3)
    client = cluster.connect_client(raises_errors=True)
    client.mkdir("/runs", 0o755)
    client.mkdir("/runs/staging", 0o755)
    for name in *OTHER_NAMES, "retracted", "staging/published":
        client.publish_file("/runs/" + name)
    root = cluster.mount_volume() + "/runs"
    search = subprocess.Popen([SHOAL, "find", "--quiet", root], stdout=subprocess.PIPE)
    output = require(search.stdout.read(1), "the search has no output")
    os.rename(root + "/staging/published", root + ("/staging/new-published" if IS_CONTROL else "/published"))
    os.rename(root + "/retracted", root + ("/new-retracted" if IS_CONTROL else "/staging/retracted"))
    output += search.stdout.read()
    counts = {name: output.count(name.encode() + b"\n") for name in ("published", "retracted")}
    if search.wait() == 0 and set(counts.values()) != {1}:
        return f"shoal find exited with 0, and listed the moved files with {counts=}"


run_test(check_promise)
