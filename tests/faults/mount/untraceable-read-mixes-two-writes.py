"""A read of a quiet file must be atomic, also for a caller that the mount may not trace."""
# Properties: seconds=10 timeout=170
import runpy
import sys
from pathlib import Path

sys.argv.append("--untraceable")
runpy.run_path(Path(__file__).with_name("cached-read-mixes-two-writes.py"))
