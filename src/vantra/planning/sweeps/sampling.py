"""A small fleet with the loops, resource kinds and limits of a large one."""

import math
import random
from collections import Counter, defaultdict

from msgspec.structs import replace

from vantra.experiment.demand import compute_held_limit
from vantra.fleet.model import Fleet, Loop, Resource
from vantra.fleet.topology import Topology

# A dry run takes time in proportion to the product of these.
MAX_SAMPLE_LOOP_COUNT = 48
MAX_SAMPLE_MEMBER_COUNT = 8


def sample_fleet(topology: Topology, rng: random.Random) -> Topology:
    """Return `topology` itself if it is small. Otherwise, sampled loops fill resources of bounded size."""
    settings, loops = topology.settings, list(topology.loops.values())
    sizes = Counter(resource for loop in loops for resource in loop.resources)
    if len(loops) <= MAX_SAMPLE_LOOP_COUNT and max(sizes.values(), default=0) <= MAX_SAMPLE_MEMBER_COUNT:
        return topology
    loops = rng.sample(loops, min(len(loops), MAX_SAMPLE_LOOP_COUNT))
    resources, new_ids = _regroup_members(topology, loops, sizes)
    groups = (
        {ids[x] for ids in new_ids.values() for x in ids.keys() & group}
        for group in settings.exclusion_groups
    )
    # A sender and its receivers must fit the held limit, as far as they do in the whole fleet.
    neighbor_count = sum(sizes[x] for loop in loops for x in loop.resources) / len(loops)
    held_fraction = min(compute_held_limit(topology), neighbor_count, len(loops)) / len(loops)
    push_limit = settings.max_concurrent_pushes
    settings = replace(
        settings,
        max_held_fraction=max(settings.max_held_fraction, held_fraction),
        max_concurrent_pushes=push_limit and math.ceil(push_limit * len(loops) / len(topology.loops)),
        exclusion_groups=tuple(sorted({tuple(sorted(group)) for group in groups if len(group) > 1})),
    )
    return Topology(Fleet(tuple(resources), tuple(_move_loop(x, new_ids[x.id]) for x in loops), settings))


def _regroup_members(
    topology: Topology, loops: list[Loop], sizes: Counter[str]
) -> tuple[list[Resource], dict[str, dict[str, str]]]:
    """Return the new resources, and their ids by loop id and old resource id."""
    kinds = {resource.id: resource.kind for resource in topology.fleet.resources}
    # By kind and by index among the loop's resources of that kind, so that no loop joins a resource twice.
    memberships = defaultdict(list)
    for loop in loops:
        for index, resource in enumerate(loop.resources):
            key = kinds[resource], sum(kinds[x] == kinds[resource] for x in loop.resources[:index])
            memberships[key].append((sizes[resource], resource, loop.id))
    resources: list[Resource] = []
    new_ids: dict[str, dict[str, str]] = defaultdict(dict)
    for (kind, _), members in memberships.items():
        free_count = 0
        for size, resource, loop_id in sorted(members, reverse=True):
            if not free_count:
                free_count = min(size, MAX_SAMPLE_MEMBER_COUNT)
                resources.append(Resource(f"resource-{len(resources)}", kind))
            new_ids[loop_id][resource] = resources[-1].id
            free_count -= 1
    return resources, new_ids


def _move_loop(loop: Loop, new_ids: dict[str, str]) -> Loop:
    channels = tuple(
        replace(channel, resources=tuple(new_ids[x] for x in loop.get_channel_resources(channel)))
        for channel in loop.channels
    )
    return replace(loop, resources=tuple(new_ids[x] for x in loop.resources), channels=channels)
