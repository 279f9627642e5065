"""On a mount with write_behind, a file must hold exactly the bytes that its split calls have counted.

Calls of many sizes and alignments extend it, some from below its end, until they meet the project's quota. They are
buffered at first, and written through within 256 MiB of the quota.
"""
# Properties: seconds=30
import errno
import os
import random

from harness import MIB, LocalCluster, log, read_file, require, run_test

CALL_SIZES = (100, MIB - 1, MIB, MIB + 1, 2 * MIB, 3 * MIB + 5, 6 * MIB, 17 * MIB)
QUOTA_BYTES = 340 * MIB


def check_content():
    cluster = LocalCluster(3, mount_options="write_behind")
    cluster.run_checked("project", "create", "/project", "--max-bytes", QUOTA_BYTES)
    descriptor = os.open(cluster.mount_volume() + "/project/file", os.O_WRONLY | os.O_CREAT)
    generator, expected = random.Random(1), bytearray()
    while len(expected) < 2 * QUOTA_BYTES:
        # With one repeated byte, each part of a call equals its start.
        content = generator.randbytes(1) * generator.choice(CALL_SIZES)
        offset = max(len(expected) - generator.choice((0, 0, 0, 7, MIB)), 0)
        middle = generator.choice((0, len(content) // 3))
        try:
            if middle:
                count = os.pwritev(descriptor, [content[:middle], content[middle:]], offset)
            else:
                count = os.pwrite(descriptor, content, offset)
        except OSError as error:
            require(error.errno == errno.EDQUOT, f"a write at {offset=} gave {error}")
            break
        expected[offset : offset + count] = content[:count]
    os.close(descriptor)
    require(len(expected) < 2 * QUOTA_BYTES, "no write has met the quota")
    actual = read_file(cluster.mount_volume() + "/project/file")
    log(outcome := f"the calls have counted {len(expected)} bytes, and the file has {len(actual)}")
    return actual != expected and f"the content differs: {outcome}"


run_test(check_content)
