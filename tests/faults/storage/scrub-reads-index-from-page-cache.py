"""`fsck --scrub` must detect a flipped bit on the block device in the index copy of a small file."""
# Properties: seconds=20 needs=loop
import fcntl
import glob
import os
import struct
import time

from harness import IS_CONTROL, Cluster, log, read_file, require_timing, run_command, run_test

FIBMAP = 1


def flip_bit_on_device(image_path, path, marker):
    """Flip one bit of `marker` in the ext4 file `path`, below the page cache of that file."""
    with open(path, "rb") as file:
        offset = file.read().index(marker)
        (block_index,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // 4096)))
    with open(image_path, "r+b") as image:
        image.seek(block_index * 4096 + offset % 4096)
        image.write(bytes([marker[0] ^ 1]))


def test_scrub():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    cluster.create_disk("s1", 128)
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    # Content of up to 256 bytes is in the index. The control run's content is in a segment.
    content = os.urandom(4000 if IS_CONTROL else 200)
    client.publish_file("/sample-sheet", content)
    for index in range(400):
        client.publish_file(f"/file-{index}", os.urandom(len(content)))
    time.sleep(8)
    image_path, marker = cluster.disks["s1"] + ".img", content[:16]
    paths = glob.glob(f"{cluster['s1'].data_directory}/{'segments/*' if IS_CONTROL else 'index-*/*.sst'}")
    paths = [path for path in paths if marker in read_file(path)]
    require_timing(paths, "no file holds the content")
    for path in paths:
        flip_bit_on_device(image_path, path, marker)

    def run_scrub():
        result = cluster.run_admin("fsck", "--scrub", "--json", is_quiet=True)
        time.sleep(1)
        log(
            f"fsck: exit_code={result.returncode} {result.stdout[:100]}; exit code of s1:"
            f" {cluster['s1'].process.poll()}"
        )
        return '"result":"clean"' in result.stdout and cluster["s1"].process.poll() is None

    if not run_scrub():
        return None
    cluster["s1"].stop()
    run_command("umount", cluster.disks["s1"])
    run_command("mount", "-o", "loop", image_path, cluster.disks["s1"])
    cluster["s1"].start()
    time.sleep(3)
    run_scrub()
    errors = [line for line in cluster["s1"].read_log().splitlines() if "checksum mismatch" in line]
    require_timing(errors, "the flipped bit was not in live data")
    log(errors[-1])
    return "fsck --scrub reported a damaged replica as clean; the damage appeared once its page cache was empty"


run_test(test_scrub)
