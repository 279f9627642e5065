"""In a user namespace without an id map, shoal_connect gives -EPERM (docs/library.md).

With --control, the namespace maps the user to 0.
"""
# Properties: seconds=5
import errno
import subprocess
import sys

from harness import IS_CONTROL, Cluster, log, run_test

PROGRAM = """
import sys
from harness import Client
try:
    print("published:", Client(sys.argv[1]).publish_file("/shared/output"))
except OSError as error:
    print(error.errno)
"""


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    client.mkdir("/shared", 0o777)
    client.chmod("/shared", 0o1777)
    command = ["unshare", "-r" if IS_CONTROL else "-U", sys.executable, "-c", PROGRAM, cluster.client_config]
    output = subprocess.check_output(command, text=True).strip()
    log(description := f"the process in the namespace printed {output!r}")
    return output != str(errno.EPERM) and description


run_test(check_promise)
