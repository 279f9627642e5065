"""Runs packaging/shoal-backup-project."""
import os
import subprocess

from . import SHOAL, TEST_DIRECTORY, read_file
from .processes import SUITE_DIRECTORY

BACKUP_DIRECTORY = TEST_DIRECTORY + "/backup"
PROGRAM_PATH = SUITE_DIRECTORY / "../../packaging/shoal-backup-project"


def start_backup(cluster, project="/genomes", directory=BACKUP_DIRECTORY, client_config=None, wrapper_directory=None,
                 prefix=(), **options):
    """The commands in `wrapper_directory` take precedence. `options` are those of subprocess.Popen."""
    path = ":".join(filter(None, [wrapper_directory, os.path.dirname(SHOAL), os.environ["PATH"]]))
    environment = dict(os.environ, PATH=path, SHOAL_ADMIN_CONFIG=cluster.admin_config, TMPDIR=TEST_DIRECTORY)
    arguments = client_config or cluster.client_config, project, directory
    return subprocess.Popen([*prefix, PROGRAM_PATH, *arguments], env=environment, **options)


def run_backup(cluster, project="/genomes"):
    """Returns the exit code."""
    return start_backup(cluster, project).wait(120)


def get_latest_name(directory=BACKUP_DIRECTORY):
    """Returns the name of the newest generation, which is also that of its snapshot."""
    return read_file(directory + "/latest").decode().strip()


def get_latest_generation(directory=BACKUP_DIRECTORY):
    """Returns the path of the newest generation."""
    return f"{directory}/{get_latest_name(directory)}"
