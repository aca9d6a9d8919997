"""A sweep on real processes whose results are in several etcd clusters."""

from tests.live.scenarios import build_scenario
from vantra.simulation.live.demo import ProcessCounts, open_demo
from vantra.simulation.run_record import load_run_record
from vantra.simulation.scoring import score_run
from vantra.store.receivers import RECEIVER_PREFIX


async def test_sweep_saves_each_receiver_in_its_group(tmp_path):
    scenario = build_scenario()
    async with open_demo(scenario, tmp_path, 30, 0, ProcessCounts(1, 1, 1, data_group_count=3)) as demo:
        await demo.run_sweep(tmp_path / "run", lambda _: None)
        stores = [demo.cluster.open_store(0), *demo.cluster.open_group_stores()]
        keys = [[x.key for x in (await store.get_range(RECEIVER_PREFIX)).entries] for store in stores]
    assert keys == [[], ["receiver/sender"], [], ["receiver/receiver"]]
    record = load_run_record(tmp_path / "run")
    assert {x.sender: x.coupled for x in record.verdicts} == {"sender": True, "receiver": False}
    assert score_run(scenario, record).violations == []
