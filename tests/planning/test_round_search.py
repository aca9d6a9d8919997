import subprocess
import sys


def test_compile_planner_leaves_no_kernel_for_the_first_round():
    program = """
from vantra.planning.rounds import search as round_search
round_search.compile_planner()
print(len(round_search.insert_jobs.signatures), len(round_search.anneal_schedule.signatures))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True).split() == ["1", "1"]
