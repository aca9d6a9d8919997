"""A learner does not wait for the timeout of a first proposal that its snapshot contains."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.agent.harness import use_virtual_time
from vantra.cluster.etcd.membership import restart_stalled_learner


@pytest.mark.parametrize(
    ("file_names", "answer_seconds", "expected_count"),
    [(["1.snap"], 6.4, 1), (["1.snap"], 0.1, 0), ([], 6.4, 0), (["1.snap", "1.snap.db"], 6.4, 0)],
)
@use_virtual_time
async def test_only_a_silent_learner_with_an_applied_snapshot_is_restarted(
    tmp_path, file_names, answer_seconds, expected_count
):
    (tmp_path / "member/snap").mkdir(parents=True)
    for name in file_names:
        (tmp_path / "member/snap" / name).touch()
    process = Mock()
    await restart_stalled_learner(process, Mock(get_status=lambda: asyncio.sleep(answer_seconds)), tmp_path)
    assert process.kill.call_count == process.start.call_count == expected_count
