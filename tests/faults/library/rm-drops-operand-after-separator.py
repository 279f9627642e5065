"""`shoal rm first -- NAME` must remove both operands, or refuse and remove neither.

`shoal cp` must refuse a third operand after `--`. With --control, `--` precedes the first path.
"""
import os

# Properties: seconds=5
from harness import IS_CONTROL, LocalCluster, run_shoal, run_test, write_file


def check_operands():
    mount, violations = LocalCluster(3).mount_volume(), []
    for name in ("--", "--help", "-h", "--version", "++"):
        operands = ["first", name]
        for separator_index in (0,) if IS_CONTROL else (0, 1):
            for operand in operands:
                write_file(f"{mount}/{operand}", b"")
            arguments = ["first", "copy", name]
            arguments.insert(2 * separator_index, "--")
            exit_code = run_shoal("cp", *arguments, check=False, cwd=mount).returncode
            if exit_code != 2 or os.path.exists(mount + "/copy"):
                violations.append(f"cp {arguments} exited with {exit_code} and left {os.listdir(mount)}")
            arguments = operands.copy()
            arguments.insert(separator_index, "--")
            exit_code = run_shoal("rm", *arguments, check=False, cwd=mount).returncode
            remaining = [operand for operand in operands if os.path.exists(f"{mount}/{operand}")]
            is_valid_refusal = separator_index != 0 and (exit_code, remaining) == (2, operands)
            if (exit_code, remaining) != (0, []) and not is_valid_refusal:
                violations.append(f"rm {arguments} exited with {exit_code} and kept {remaining}")
    return violations


run_test(check_operands)
