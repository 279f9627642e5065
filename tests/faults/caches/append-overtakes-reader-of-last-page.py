"""Another mount's append must wait while a reader has the padded last page, whose zeros a greater size would expose.

A pipe keeps the same reference as a sendfile call that is preempted between its lookup of the page and of the size.
"""
# Properties: seconds=12 timeout=170 linux=6.16
import mmap
import os
import time

from harness import LocalCluster, require_timing, run_test, write_file
from harness.page_cache import count_pages

EVICTION_TIMEOUT_SECONDS = 0.2
SHORT_WATCH_MARGIN_SECONDS = 0.2


class FollowedFile:
    def __init__(self, written_path, read_path):
        write_file(written_path, b"x")
        self.read_path, self.size = read_path, 1
        self.appender = os.open(written_path, os.O_WRONLY | os.O_APPEND)
        self.open_reader()

    def open_reader(self):
        self.open_time = time.monotonic()
        self.reader = os.open(self.read_path, os.O_RDONLY)

    def splice_content(self):
        """Returns a pipe that refers to the file's pages until it is read."""
        pipe_output, pipe_input = os.pipe()
        assert os.sendfile(pipe_input, self.reader, 0, self.size + 100) == self.size
        return pipe_output

    def fill_pages(self):
        assert os.read(self.splice_content(), self.size) == b"x" * self.size

    def measure_append_seconds(self, length=1):
        start_time = time.monotonic()
        self.size += os.write(self.appender, b"x" * length)
        return time.monotonic() - start_time

    def append_without_timeout(self, length=1):
        """After a timeout the mount suspends its evictions, so one with no reader is a failure if it always occurs."""
        require_timing(self.measure_append_seconds(length) < EVICTION_TIMEOUT_SECONDS, "an eviction may have timed out")


def append_to_unreferenced_page(file):
    file.append_without_timeout()


def append_to_reclaimed_page(file):
    os.posix_fadvise(file.reader, 0, 0, os.POSIX_FADV_DONTNEED)
    file.append_without_timeout()


def append_after_referenced_full_page(file):
    file.append_without_timeout(mmap.PAGESIZE - file.size)
    file.splice_content()
    file.append_without_timeout()


def reopen_with_cached_page(file):
    os.close(file.reader)
    time.sleep(0.5)  # RELEASE is asynchronous.
    file.open_reader()
    require_timing(count_pages(file.reader).cached != 0, "the kernel has not kept the page")


def list_violations():
    cluster = LocalCluster(3)
    mount_points, violations = [cluster.mount_volume() for _ in range(2)], []
    for prepare_file in (
        append_to_unreferenced_page,
        append_to_reclaimed_page,
        append_after_referenced_full_page,
        reopen_with_cached_page,
    ):
        name = prepare_file.__name__
        file = FollowedFile(*(f"{mount_point}/{name}" for mount_point in mount_points))
        if prepare_file != reopen_with_cached_page:
            time.sleep(2.5)  # A watch gets its long term after 2 s. Its expiry would remove the page.
        file.fill_pages()
        prepare_file(file)
        file.splice_content()
        os.fstat(file.reader)  # Its new modification time must not make the kernel remove the page.
        if (seconds := file.measure_append_seconds()) < EVICTION_TIMEOUT_SECONDS:
            open_seconds = time.monotonic() - file.open_time
            require_timing(not SHORT_WATCH_MARGIN_SECONDS < open_seconds < 2, "a short watch may have expired")
            violations.append(f"after {name}, an append returned while a reader had the page: {seconds=:.3f}")
    return violations


run_test(list_violations)
