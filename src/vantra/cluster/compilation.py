"""Run as a module to compile the planner and the detector into numba's disk cache."""

from vantra.detection.analysis import compile_detector
from vantra.planning.rounds.planner import compile_planner

if __name__ == "__main__":
    compile_detector()
    compile_planner()
