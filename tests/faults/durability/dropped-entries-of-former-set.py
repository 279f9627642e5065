"""As dropped-entries-are-saved, but the set is drained before the absent member returns.

With --revived, it is revived instead.
"""
# Properties: seconds=45 variant=revived
import pathlib
import runpy
import sys

if "--revived" not in sys.argv:
    sys.argv.append("--drained")
runpy.run_path(str(pathlib.Path(__file__).with_name("dropped-entries-are-saved.py")))
