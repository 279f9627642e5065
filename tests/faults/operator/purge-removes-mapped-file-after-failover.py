"""As purge-removes-file-mapped-on-stopped-mount.expired, with a new leader."""
# Properties: seconds=20
import pathlib
import runpy
import sys

sys.argv += ["--expired", "--failover"]
runpy.run_path(pathlib.Path(__file__).with_name("purge-removes-file-mapped-on-stopped-mount.py"))
