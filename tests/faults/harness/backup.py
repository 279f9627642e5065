"""Runs the script of docs/backup.md."""
import os
import re
import subprocess

from . import SHOAL, TEST_DIRECTORY, write_file
from .processes import SUITE_DIRECTORY

BACKUP_DIRECTORY = TEST_DIRECTORY + "/backup"
SCRIPT_PATH = TEST_DIRECTORY + "/backup-project"


def start_backup(cluster, project="/genomes", directory=BACKUP_DIRECTORY, client_config=None, wrapper_directory=None,
                 prefix=(), **options):
    """The commands in `wrapper_directory` take precedence. `options` are those of subprocess.Popen."""
    if not os.path.exists(SCRIPT_PATH):
        page = (SUITE_DIRECTORY / "../../docs/backup.md").read_text()
        write_file(SCRIPT_PATH, re.search("```bash\n(.*?)```", page, re.DOTALL)[1].encode())
    path = ":".join(filter(None, [wrapper_directory, os.path.dirname(SHOAL), os.environ["PATH"]]))
    environment = dict(os.environ, PATH=path, SHOAL_ADMIN_CONFIG=cluster.admin_config, TMPDIR=TEST_DIRECTORY)
    arguments = SCRIPT_PATH, client_config or cluster.client_config, project, directory
    return subprocess.Popen([*prefix, "/bin/bash", *arguments], env=environment, **options)


def run_backup(cluster, project="/genomes"):
    """Returns the exit code."""
    return start_backup(cluster, project).wait(120)
