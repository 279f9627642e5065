"""`rclone serve s3` as in docs/gateways.md agrees with a second mount, also after a leader's death."""
# Properties: seconds=10
import os
import shutil

from gateway import Gateway, read_documented_block
from harness import TEST_DIRECTORY, run_command, run_test, write_file
from harness.processes import USER_ID

CONFIG_PATH = TEST_DIRECTORY + "/rclone.conf"
RCLONE = TEST_DIRECTORY + "/rclone"
# The environment could name a proxy or other credentials, and a retry would hide a failure.
CLIENT_COMMAND = ["env", "-i", RCLONE, "--config", CONFIG_PATH, "--retries=1", "--low-level-retries=1"]
BUCKET = "shoal:runs/"


class S3Gateway(Gateway):
    def __init__(self):
        super().__init__("/buckets/runs")
        write_file(CONFIG_PATH, read_documented_block("[shoal]").encode())
        shutil.copy(shutil.which("rclone"), RCLONE)  # The user may lack access to the build directory.
        command = ["sh", "-c", read_documented_block("export RCLONE_AUTH_KEY")]
        environment = dict(PATH=TEST_DIRECTORY + os.pathsep + os.defpath, HOME="/nonexistent")
        self.start_server(command, 9000, user=USER_ID, group=USER_ID, env=environment)

    def list_names(self):
        return run_command(*CLIENT_COMMAND, "lsf", BUCKET).stdout.split()

    def upload_file(self, path, name):
        run_command(*CLIENT_COMMAND, "copyto", path, BUCKET + name)

    def download_file(self, name, path):
        run_command(*CLIENT_COMMAND, "copyto", BUCKET + name, path)

    def rename_file(self, name, new_name):
        run_command(*CLIENT_COMMAND, "moveto", BUCKET + name, BUCKET + new_name)

    def delete_file(self, name):
        run_command(*CLIENT_COMMAND, "deletefile", BUCKET + name)

    def make_stream_command(self, name, size):
        return [*CLIENT_COMMAND, "rcat", f"--size={size}", BUCKET + name]


run_test(lambda: S3Gateway().check_operations())
