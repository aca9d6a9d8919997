"""A damaged cache file costs one compilation, and is then replaced."""

import runpy

import numba
import pytest

SOURCE = """
from vantra.experiment.compilation import compile_kernel

@compile_kernel
def add_one(value):
    return value + 1
"""


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
@pytest.mark.parametrize("remaining_fraction", [0, 0.5])
def test_truncated_cache_file_is_replaced(tmp_path, monkeypatch, pattern, remaining_fraction):
    def count_cache_hits():
        kernel = runpy.run_path(str(tmp_path / "kernels.py"), run_name=__name__)["add_one"]
        assert kernel(1) == 2
        return sum(kernel.stats.cache_hits.values())

    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path / "cache"))
    (tmp_path / "kernels.py").write_text(SOURCE)
    assert count_cache_hits() == 0
    [path] = tmp_path.rglob(pattern)
    path.write_bytes(path.read_bytes()[: int(remaining_fraction * path.stat().st_size)])
    assert [count_cache_hits(), count_cache_hits()] == [0, 1]
