import subprocess
import sys


def test_compile_planner_leaves_no_kernel_for_the_first_round():
    program = """
from vantra.planning.rounds import planner, pulses, search
planner.compile_planner()
print(*(len(x.signatures) for x in (search.insert_jobs, search.anneal_schedule, pulses._choose_pulses)))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True).split() == ["1"] * 3
