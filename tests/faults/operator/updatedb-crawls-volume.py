"""After the package's configuration step, PRUNEFS must name the type of every mount, and keep its other types."""
# Properties: seconds=5
import pathlib
import re

from harness import TEST_DIRECTORY, LocalCluster, run_command, run_test

SCRIPT = pathlib.Path(__file__).parents[3] / "packaging/configure-updatedb"
INITIAL_TEXT = 'PRUNEPATHS="/tmp /media"\n# PRUNEFS="afs"\nPRUNEFS = "NFS fuse.sshfs"\n'


def check_configuration():
    cluster = LocalCluster(3)
    paths = [cluster.mount_volume(options=options) for options in ("rw", "sync_barrier")]
    mount_types = [run_command("findmnt", "-no", "FSTYPE", path).stdout.strip() for path in paths]
    config_path = pathlib.Path(TEST_DIRECTORY, "updatedb.conf")
    for text, other_types in (("", []), (INITIAL_TEXT, ["NFS", "fuse.sshfs"])):
        config_path.write_text(text)
        for _ in range(2):
            run_command(SCRIPT, "add", config_path)
        (value,) = re.findall(r'^PRUNEFS *= *"(.*)"$', config_path.read_text(), re.MULTILINE)
        if any(value.split().count(name) != 1 for name in mount_types + other_types):
            return f"PRUNEFS={value!r} does not name each of {mount_types + other_types} once"
    run_command(SCRIPT, "remove", config_path)
    return config_path.read_text() != INITIAL_TEXT and f"the removal has left {config_path.read_text()!r}"


run_test(check_configuration)
