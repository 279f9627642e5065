"""A revival undoes half of a rename between sets. The file must have exactly one of its two names.
With --control, the survivor has the rename.
"""
# Properties: seconds=20
import runpy
import sys
from pathlib import Path

sys.argv.append("--exact-names")
runpy.run_path(str(Path(__file__).with_name("revival-leaves-file-without-name.py")))
