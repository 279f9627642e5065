"""As hidden-caller-leaves-partial-write.vectored, with O_APPEND."""
# Properties: seconds=30
import pathlib
import runpy
import sys

sys.argv += ["--vectored", "--append"]
runpy.run_path(pathlib.Path(__file__).with_name("hidden-caller-leaves-partial-write.py"))
