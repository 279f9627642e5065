"""`rclone serve s3` as in docs/gateways.md agrees with a second mount, also after a leader's death."""
# Properties: seconds=10
from gateway import S3_CLIENT_COMMAND, Gateway, run_s3_client, start_s3_gateway
from harness import run_test

BUCKET = "shoal:runs/"


class S3Gateway(Gateway):
    def __init__(self):
        super().__init__("/buckets/runs")
        start_s3_gateway(self.gateway_mount + "/buckets")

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

    def make_stream_command(self, name, size):
        # Bypasses nginx, so that the leader dies while rclone writes the file.
        return [*S3_CLIENT_COMMAND, "--s3-endpoint=http://127.0.0.1:9001", "rcat", f"--size={size}", BUCKET + name]


run_test(lambda: S3Gateway().check_operations())
