"""Keeps sweep and round ids from repeating after a restore whose data groups are later than its control etcd.

An offline backup from an old disk can be like that. A receiver that already has a sweep's id would count as
measured in it, and would ignore the observations of rounds up to its last.
"""

from msgspec.structs import replace

from vantra.protocol.sweeps import SweepState
from vantra.store.groups import list_data_stores
from vantra.store.interface import Store
from vantra.store.mirror import decode_readable, iterate_pages
from vantra.store.receivers import DEMAND_PREFIX, decode_demand
from vantra.store.rounds import RoundRepository
from vantra.store.sweeps import SweepRepository


async def raise_counters(store: Store) -> None:
    """No coordinator may be running. A sweep that a later one has overtaken is cancelled."""
    last_sweep_id = last_round_id = 0
    for data_store in list_data_stores(store):
        async for page in iterate_pages(data_store, DEMAND_PREFIX):
            for demand in decode_readable(page.entries, decode_demand).values():
                last_sweep_id = max(last_sweep_id, demand.sweep_id)
                last_round_id = max(last_round_id, demand.last_round_id)
    rounds, sweeps = RoundRepository(store), SweepRepository(store)
    if (counter := await rounds.load_counter()).last_id < last_round_id:
        await rounds.increase_counter(counter, last_round_id - counter.last_id, [])
    control, _ = await sweeps.load_control()
    if control.next_sweep_id <= last_sweep_id:
        if sweep := control.active_sweep:
            control = replace(control, sweep=replace(sweep, state=SweepState.CANCELLING))
        # Like a diagnosis beside a sweep, the lost sweeps have taken ids without being `control.sweep`.
        await sweeps.save_control(replace(control, last_side_diagnosis_id=last_sweep_id), [])
