"""A topology as arrays. Durations are in cells of the fleet-wide `trial_seconds`."""

import numpy as np

from vantra.experiment.demand import compute_held_limit, compute_layout_checksum
from vantra.fleet.topology import Topology
from vantra.planning.rounds.arrays import (
    build_ragged_array,
    compute_offsets,
    gather_rows,
    group_values,
    reduce_groups,
    round_up,
)

# A lock with more members takes most of a week, so its rounds are filled even if loops then hold idly.
CROWDED_MEMBER_COUNT = 150
SATURATED_MEMBER_COUNT = 64  # A lock with more has work in every round; see `saturation`.


class FleetArrays:
    def __init__(self, topology: Topology) -> None:
        settings, loops = topology.settings, list(topology.loops.values())
        self.settings = settings
        self.cell_seconds = settings.trial_seconds
        self.held_limit = self._default_held_limit = compute_held_limit(topology)
        self.loop_ids = list(topology.loops)
        self.loop_indexes = {loop_id: index for index, loop_id in enumerate(self.loop_ids)}
        locks = [topology.list_locks(loop.id) for loop in loops]
        self.lock_indexes = {lock: i for i, lock in enumerate(sorted({x for row in locks for x in row}))}
        self.locks = build_ragged_array([[self.lock_indexes[lock] for lock in row] for row in locks])
        self.member_counts = np.bincount(self.locks.values, minlength=len(self.lock_indexes))
        members, member_locks = gather_rows(self.locks, np.arange(len(loops)))
        self.largest_member_counts = reduce_groups(  # By loop, over its locks.
            np.maximum, members, self.member_counts[member_locks], np.zeros(len(loops), np.int64)
        )
        # Under a held limit, the loops that may hold set the duration, and a train needs clearances first.
        saturated_count = SATURATED_MEMBER_COUNT if settings.max_held_fraction >= 1 else np.inf
        self.is_lock_saturated = self.member_counts > saturated_count
        self.is_saturated = self.largest_member_counts > saturated_count  # By loop.
        self.members_by_lock = group_values(member_locks, members, len(self.lock_indexes))
        can_push = np.array([bool(loop.parameters) for loop in loops], bool)[members]
        self.senders_by_lock = group_values(member_locks[can_push], members[can_push], len(self.lock_indexes))
        senders = [topology.list_senders(loop.id) for loop in loops]
        self.senders = build_ragged_array([[self.loop_indexes[s] for s in row] for row in senders])
        self.checksums = [
            compute_layout_checksum(row, (channel.id for channel in loop.channels))
            for loop, row in zip(loops, senders, strict=True)
        ]
        self.channel_offsets = compute_offsets([len(loop.channels) for loop in loops])
        self.channel_resources = build_ragged_array(
            [
                [self.lock_indexes[resource] for resource in loop.get_channel_resources(channel)]
                for loop in loops
                for channel in loop.channels
            ]
        )
        self.is_mixed = np.diff(self.channel_resources.offsets) > 1  # By channel.
        self.channel_loops = np.repeat(np.arange(len(loops)), np.diff(self.channel_offsets))
        self.trial_seconds = np.array([loop.get_trial_seconds(settings) for loop in loops], float)
        self.max_hold_seconds = np.array([loop.get_max_hold_seconds(settings) for loop in loops], float)
        ramp_seconds = np.array([loop.compute_ramp_seconds() for loop in loops], float)
        dwell_seconds = ramp_seconds + [loop.min_dwell_seconds for loop in loops]
        # What the agent needs around a planned hold to take over from the tuner and to hand back.
        self.margin_seconds = 2 * (self.trial_seconds + dwell_seconds)
        # A hold starts this much before a cell boundary, which puts its readings between the edges.
        self.phase_seconds = np.maximum(self.trial_seconds - self.cell_seconds, 0.0) / 2 % self.cell_seconds
        self.trial_cells = round_up(self.trial_seconds / self.cell_seconds)
        self.ramp_cells = round_up(ramp_seconds / self.cell_seconds)
        self.dwell_cells = round_up(dwell_seconds / self.cell_seconds)

    def set_held_limit(self, quota: int | None) -> None:
        """None restores the limit of `max_held_fraction`."""
        self.held_limit = self._default_held_limit if quota is None else min(quota, len(self.loop_ids))
