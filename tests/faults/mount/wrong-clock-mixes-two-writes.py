"""A mount whose clock is ahead must not take a file that has just been written for quiet."""
# Properties: seconds=10 timeout=170
import runpy
import sys
from pathlib import Path

sys.argv.append("--wrong-clock")
runpy.run_path(Path(__file__).with_name("cached-read-mixes-two-writes.py"))
