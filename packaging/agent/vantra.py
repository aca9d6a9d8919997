"""Loads the package from `vantra_agent/`. Python prefers the full distribution's `vantra/` to this file."""

import importlib.util
import runpy
import sys
from pathlib import Path

_spec = importlib.util.spec_from_file_location(
    "vantra", Path(__file__).parent / "vantra_agent/vantra/__init__.py"
)
sys.modules["vantra"] = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(sys.modules["vantra"])

if __name__ == "__main__":
    runpy.run_module("vantra", run_name="__main__")
