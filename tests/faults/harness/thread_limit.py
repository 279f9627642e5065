"""Limits the threads of a mount. RLIMIT_NPROC does not apply to root, so it uses large stacks and RLIMIT_AS."""
import resource

from .processes import read_status_field

STACK_SIZE, HEAP_SIZE = 4 << 30, 3 << 30
LARGE_STACK_PREFIX = ["env", "MALLOC_ARENA_MAX=1", "prlimit", f"--stack={STACK_SIZE}"]


def limit_threads(mount, spare_count):
    """`mount` must have been started with LARGE_STACK_PREFIX. It can then start `spare_count` more threads."""
    size = (read_status_field(mount.process_id, "VmSize") << 10) + spare_count * STACK_SIZE + HEAP_SIZE
    resource.prlimit(mount.process_id, resource.RLIMIT_AS, (size, resource.RLIM_INFINITY))
