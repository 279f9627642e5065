"""Starts the gateways as docs/gateways.md says, and has the scenario that a writable one must pass."""
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess

import tomllib

from harness import (
    MIB,
    TEST_DIRECTORY,
    LocalCluster,
    make_content,
    read_file,
    require,
    require_within,
    run_command,
    write_file,
)
from harness.processes import USER_ID

LARGE_CONTENT = make_content("large", 48 * MIB + 1)
UPLOAD_PATH, DOWNLOAD_PATH = TEST_DIRECTORY + "/upload", TEST_DIRECTORY + "/download"
RCLONE, RCLONE_CONFIG_PATH = TEST_DIRECTORY + "/rclone", TEST_DIRECTORY + "/rclone.conf"
NGINX_DIRECTORY = "/var/lib/nginx"
SMB_CLIENT_COMMAND = ["smbclient", "//gateway/runs", "--user=ann%password", "--timeout=120", "--command"]


def read_documented_block(first_line_prefix):
    page = (pathlib.Path(__file__).parents[3] / "docs/gateways.md").read_text()
    page = page.replace("/usr/local/lib", TEST_DIRECTORY)
    return re.search(f"```\\w+\n({re.escape(first_line_prefix)}.*?)```", page, re.DOTALL)[1]


# The environment could name a proxy or other credentials, and a retry would hide a failure.
S3_CLIENT_COMMAND = ["env", "-i", read_documented_block("export RCLONE_DISABLE").split()[1], RCLONE]
S3_CLIENT_COMMAND += ["--config", RCLONE_CONFIG_PATH, "--retries=1", "--low-level-retries=1"]


def append_to_system_file(path, line):
    """Only the test's mount namespace sees the change."""
    write_file(copy_path := TEST_DIRECTORY + path, read_file(path) + line.encode() + b"\n")
    run_command("mount", "--bind", copy_path, path)


def mount_gateway_volume(cluster):
    """Mounts the volume with the documented request_timeout in place of the cluster's, and returns the mount point."""
    request_timeout = tomllib.loads(read_documented_block("request_timeout"))["request_timeout"]
    return cluster.mount_volume(options="allow_other", config=cluster.write_client_config(request_timeout))


def prepare_host(directory, served_path):
    """Adds the user ann, the host name gateway and the preloaded library, and binds `directory` to `served_path`,
    which is below /mnt."""
    write_file(TEST_DIRECTORY + "/check_listing.c", read_documented_block("#define _GNU_SOURCE").encode())
    run_command("sh", "-c", read_documented_block("cc "), cwd=TEST_DIRECTORY)
    append_to_system_file("/etc/passwd", f"ann:x:{USER_ID}:{USER_ID}::/nonexistent:/bin/false")
    append_to_system_file("/etc/group", f"ann:x:{USER_ID}:")
    append_to_system_file("/etc/hosts", "127.0.0.1 gateway " + socket.gethostname())
    run_command("mount", "-t", "tmpfs", "tmpfs", "/mnt")
    run_command("mount", "--mkdir", "--bind", directory, served_path)


def start_server(command, port, **options):
    subprocess.Popen(command, stdin=subprocess.DEVNULL, **options)
    require_within(lambda: run_command("ss", "-Hltn", f"sport = {port}").stdout, 120, f"port={port} is open")


def start_samba(share_directory):
    require(shutil.which("smbd"), "smbd is not in PATH")
    prepare_host(share_directory, "/mnt/shoal/runs")
    for path in "/etc/samba", "/run", "/var/cache/samba", "/var/lib/samba", "/var/log/samba":
        run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path)
    run_command("mkdir", "/run/samba", "/var/lib/samba/private")
    write_file("/etc/samba/smb.conf", read_documented_block("[global]").encode())
    run_command("smbpasswd", "-s", "-a", "ann", input="password\npassword\n")
    assignment = read_documented_block("[Service]").partition("Environment=")[2].strip()
    start_server(["env", assignment, "smbd", "--foreground", "--debug-stdout"], 445)


def start_nginx():
    """Gives nginx a file system of its own at NGINX_DIRECTORY."""
    require(shutil.which("nginx"), "nginx is not in PATH")
    for path in os.path.dirname(NGINX_DIRECTORY), NGINX_DIRECTORY, "/var/log", "/var/log/nginx", "/run":
        run_command("mount", "--mkdir", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path)
    # prepare_host binds only the buckets.
    run_command("sh", "-ec", read_documented_block("mount -o remount").replace("/mnt/shoal", "/mnt/shoal/buckets"))
    config = "daemon off; " + read_documented_block("user ann;").replace("worker_processes auto", "worker_processes 2")
    write_file(config_path := NGINX_DIRECTORY + "/nginx.conf", config.encode())
    start_server(["nginx", "-e", "stderr", "-p", NGINX_DIRECTORY, "-c", config_path], 9000)


def start_s3_gateway(bucket_parent):
    # The user may lack access to the build directory.
    shutil.copy(require(shutil.which("rclone"), "rclone is not in PATH"), RCLONE)
    prepare_host(bucket_parent, "/mnt/shoal/buckets")
    write_file(RCLONE_CONFIG_PATH, read_documented_block("[shoal]").encode())
    command = ["sh", "-c", read_documented_block("export RCLONE_AUTH_KEY")]
    environment = dict(PATH=TEST_DIRECTORY + os.pathsep + os.defpath, HOME="/nonexistent")
    start_server(command, 9001, user=USER_ID, group=USER_ID, env=environment)
    start_nginx()


def serve_empty_bucket():
    """Starts a cluster and an S3 gateway with the bucket `runs`, and returns its path on a second mount."""
    cluster = LocalCluster(3)
    gateway_mount, bucket = mount_gateway_volume(cluster), cluster.mount_volume() + "/buckets/runs"
    os.makedirs(bucket)
    os.chown(bucket, USER_ID, USER_ID)
    start_s3_gateway(gateway_mount + "/buckets")
    return bucket


def send_s3_request(key, *options, payload_hash="UNSIGNED-PAYLOAD", bucket="runs", port=9000):
    """Returns (HTTP status, body) of one signed request to `bucket`. The status is 0 if curl fails."""
    command = ["env", "-i", "curl", "-s", "--path-as-is", "-w", "%{http_code}", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["-u", "ACCESS_KEY:SECRET_KEY", "-H", "x-amz-content-sha256: " + payload_hash, *options]
    command.append(f"http://127.0.0.1:{port}/{bucket}/{key}")
    result = subprocess.run(command, stdout=subprocess.PIPE, timeout=120)
    return 0 if result.returncode else int(result.stdout[-3:]), result.stdout[:-3]


def run_s3_client(*arguments, check=True):
    return run_command(*S3_CLIENT_COMMAND, *arguments, check=check)


class Gateway:
    """A cluster whose `directory` the user ann owns. The gateway uses `gateway_mount`, and the checks another.

    A subclass starts the server, and has the client's operations on names in that directory.
    """

    def __init__(self, directory):
        self.cluster, self.directory, self.problems = LocalCluster(6), directory, []
        self.gateway_mount = mount_gateway_volume(self.cluster)
        self.observed_directory = self.cluster.mount_volume() + directory
        os.makedirs(self.observed_directory)
        os.chown(self.observed_directory, USER_ID, USER_ID)

    def expect_files(self, step, expected_files):
        """Compares both the gateway's and the second mount's view with the dictionary of names and contents."""
        mounted_files = {path.name: path.read_bytes() for path in pathlib.Path(self.observed_directory).iterdir()}
        downloaded_files = {}
        for name in self.list_names():
            self.download_file(name, DOWNLOAD_PATH)
            downloaded_files[name] = read_file(DOWNLOAD_PATH)
            os.unlink(DOWNLOAD_PATH)
        for view, files in ("the second mount", mounted_files), ("the gateway", downloaded_files):
            if files != expected_files:
                sizes = {name: len(content) for name, content in files.items()}
                self.problems.append(f"after {step}, {view} has wrong names or content: sizes={sizes}")

    def start_partial_upload(self, name):
        """Pauses an upload of LARGE_CONTENT once the volume has part of it.

        Returns the name of the incomplete file, and a function that completes the upload and returns its exit code.
        """
        client = subprocess.Popen(self.make_stream_command(name, len(LARGE_CONTENT)), stdin=subprocess.PIPE)
        client.stdin.write(LARGE_CONTENT[: len(LARGE_CONTENT) // 2])
        path = pathlib.Path(self.observed_directory, name)
        require_within(lambda: path.exists() and path.stat().st_size >= MIB, 120, "the partial upload is visible")

        def complete_upload():
            client.communicate(LARGE_CONTENT[len(LARGE_CONTENT) // 2 :])
            return client.returncode

        return name, complete_upload

    def check_operations(self):
        for content in b"first content", b"shorter":
            write_file(UPLOAD_PATH, content)
            self.upload_file(UPLOAD_PATH, "small")
            self.expect_files("an upload", {"small": content})
        self.rename_file("small", "renamed")
        self.expect_files("a rename", {"renamed": b"shorter"})
        write_file(self.observed_directory + "/renamed", b"SHORTER")
        write_file(self.observed_directory + "/other", b"other")
        self.expect_files("the second mount's writes", {"renamed": b"SHORTER", "other": b"other"})
        self.delete_file("renamed")
        os.unlink(self.observed_directory + "/other")
        self.expect_files("the removals", {})

        partial_name, complete_upload = self.start_partial_upload("large")
        set_id = self.cluster.locate_path(f"{self.directory}/{partial_name}")["inode"]["set_id"]
        leader = require(self.cluster.get_leader(set_id), f"set_id={set_id} has no leader")
        os.kill(self.cluster.get_pid(leader), signal.SIGKILL)
        if (exit_code := complete_upload()) != 0:
            self.problems.append(f"the upload during the failover exited with {exit_code}")
        self.expect_files("the failover", {"large": LARGE_CONTENT})
        if (owner_id := os.stat(self.observed_directory + "/large").st_uid) != USER_ID:
            self.problems.append(f"the uploaded file has uid={owner_id}")
        return self.problems
