"""A failed asynchronous append on one mount removes the records that another mount has appended and synced.

The partition outlasts request_timeout.

With --control: the failing write is then a plain write(2).
"""
# Properties: seconds=30 timeout=170
from failed_appends import check_failed_appends

from harness import run_test

run_test(lambda: check_failed_appends(request_timeout="12s", min_partition_seconds=16))
