"""A kernel that is compiled during an analysis delays it by seconds, in every process of a new node."""

import subprocess
import sys

PROGRAM = """
import sys
from tests.detection.sweeps import build_coupling, build_scenario
from vantra.detection.analysis import compile_detector
from vantra.simulation.ideal_sweep import IdealSweep

def count_signatures():
    modules = [module for name, module in sys.modules.items() if name.startswith("vantra.detection")]
    return {x: len(x.signatures) for y in modules for x in vars(y).values() if hasattr(x, "py_func")}

compile_detector()
counts = count_signatures()
verdicts = IdealSweep(build_scenario("abcd", [build_coupling("ab", 20.0)]), 0).run_rounds()
assert verdicts["a", "b"].coupled
print(*(kernel.__name__ for kernel, count in count_signatures().items() if count != counts.get(kernel)))
"""


def test_compile_detector_leaves_no_kernel_for_a_sweep():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True).split() == []
