import pytest

from tests.cluster.harness import create_node_cluster


@pytest.fixture
async def cluster(tmp_path):
    """Three voting nodes with a few acknowledged keys."""
    async with create_node_cluster(tmp_path / "cluster") as cluster:
        cluster.start_nodes(0, 1, 2)
        await cluster.wait_for_voters(0, 1, 2)
        await cluster.write_keys()
        yield cluster
