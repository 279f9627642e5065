"""A process calls shoal_connect under a low RLIMIT_AS, lifts the limit, and connects again. With --control the limit
is 1 GiB higher.
"""
# Properties: seconds=10
from harness import IS_CONTROL, MIB, LocalCluster, compile_program, log, run_command, run_test


def test_connect():
    cluster = LocalCluster(3)
    program = compile_program("connect_twice.c", "-lshoal")
    failed_limits = []
    for free_kib in (*range(0, 500, 50), *range(10500, 14000, 250)):
        output = run_command(program, cluster.client_config, free_kib + IS_CONTROL * MIB).stdout
        log(f"free_kib={free_kib}: {output}")
        first, second = map(int, output.split()[:2])
        if second != 0 or first not in (0, -5, -11, -12, -110):
            failed_limits.append(free_kib)
    return failed_limits and f"a wrong errno, or a failure after the limit was lifted: free_kib={failed_limits}"


run_test(test_connect)
