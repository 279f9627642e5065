"""A program that used OpenSSL before it loaded libshoal with dlopen must neither crash nor hang in exit.

Triggers: an exit during a handshake, an exit in a signal handler during shoal_connect, and a fork during shoal_connect.
The program forces each. With --control, the library is the first to use OpenSSL.
"""
# Properties: seconds=5
import subprocess

from harness import IS_CONTROL, Cluster, compile_program, require, run_test
from harness.files import write_settings

TIMEOUT_SECONDS = 60


def run_scenario(program, config_path, scenario):
    """Returns a description of the violation, or False."""
    try:
        exit_code = subprocess.call([program, config_path, scenario, str(int(not IS_CONTROL))], timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"scenario={scenario} did not exit within timeout={TIMEOUT_SECONDS} s"
    require(exit_code != 2, f"a call failed in scenario={scenario}")
    return exit_code != 0 and f"scenario={scenario} ended with exit_code={exit_code}"


def check_scenarios():
    cluster = Cluster()
    program = compile_program("exit_inside_openssl.c", "-lcrypto", "-rdynamic")
    cluster.create_volume(6)
    settings = dict(servers=[cluster.list_nodes("server")[0].address], credential="client.pem")
    config_path = write_settings(f"{cluster.directory}/one-server.toml", settings)
    results = [run_scenario(program, config_path, scenario) for scenario in ("handshake", "signal", "fork")]
    return [result for result in results if result]


run_test(check_scenarios)
