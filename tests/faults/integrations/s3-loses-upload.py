"""`rclone serve s3` as in docs/gateways.md agrees with a second mount, also after a leader's death."""
# Properties: seconds=40
import os
import pathlib
import re
import signal
import subprocess

from gateway import LARGE_CONTENT, S3_CLIENT_COMMAND, UPLOAD_PATH, Gateway, run_s3_client, start_s3_gateway
from harness import MIB, require, require_within, run_command, run_test, write_file

BUCKET = "shoal:runs/"


class S3Gateway(Gateway):
    def __init__(self):
        super().__init__("/buckets/runs")
        start_s3_gateway(self.gateway_mount + "/buckets", RCLONE_BWLIMIT="2M")

    def list_names(self):
        return run_s3_client("lsf", BUCKET).stdout.split()

    def upload_file(self, path, name):
        run_s3_client("copyto", path, BUCKET + name)

    def download_file(self, name, path):
        run_s3_client("copyto", BUCKET + name, path)

    def rename_file(self, name, new_name):
        run_s3_client("moveto", BUCKET + name, BUCKET + new_name)

    def delete_file(self, name):
        run_s3_client("deletefile", BUCKET + name)

    def start_partial_upload(self, name):
        """rclone writes to the volume only once it has the whole body, so this stops rclone during that copy."""
        rclone_pid = int(re.search(r"pid=(\d+)", run_command("ss", "-Hltnp", "sport = 9001").stdout)[1])
        write_file(UPLOAD_PATH, LARGE_CONTENT)
        client = subprocess.Popen([*S3_CLIENT_COMMAND, "copyto", UPLOAD_PATH, BUCKET + name])
        directory = pathlib.Path(self.observed_directory)
        find_partial_files = lambda: [path for path in directory.glob("*.partial") if path.stat().st_size >= MIB]
        [path] = require_within(find_partial_files, 120, "the partial upload is visible")
        os.kill(rclone_pid, signal.SIGSTOP)
        require(path.stat().st_size < len(LARGE_CONTENT), "the copy ended before rclone stopped")

        def complete_upload():
            os.kill(rclone_pid, signal.SIGCONT)
            return client.wait()

        return path.name, complete_upload


run_test(lambda: S3Gateway().check_operations())
