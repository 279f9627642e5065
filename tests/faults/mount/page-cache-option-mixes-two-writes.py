"""A read must be atomic, also on a mount with the option page_cache."""
# Properties: seconds=10 timeout=170
import runpy
import sys
from pathlib import Path

sys.argv.append("--page-cache")
runpy.run_path(Path(__file__).with_name("cached-read-mixes-two-writes.py"))
