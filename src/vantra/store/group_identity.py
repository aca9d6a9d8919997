"""The control etcd's record of which etcd cluster is which data group.

Each bootstrap of etcd draws a new cluster id. So a client that requires the recorded id uses neither another
group, nor a group that has lost all of its disks, nor one from before a restore.
"""

import ssl
from collections.abc import Sequence

import msgspec

from vantra.store.codec import Codec
from vantra.store.etcd import DEFAULT_PROGRESS_SECONDS, EtcdStore
from vantra.store.interface import Store, StoreUnavailableError

GROUP_IDENTITY_KEY = "data-groups"


class GroupIdentity(msgspec.Struct, frozen=True):
    cluster_ids: tuple[int, ...] = ()  # etcd's, by group index.
    epoch_id: int = 0  # Every group has it too, by which its members order the histories of their disks.


GROUP_IDENTITY_CODEC = Codec(GroupIdentity)


async def load_group_identity(control: Store) -> GroupIdentity:
    entry = await control.get(GROUP_IDENTITY_KEY)
    return GROUP_IDENTITY_CODEC.decode(entry.value) if entry else GroupIdentity()


def open_group_stores(
    control: Store,
    endpoints: Sequence[Sequence[str]],
    ssl_context: ssl.SSLContext | None,
    progress_seconds: float = DEFAULT_PROGRESS_SECONDS,
) -> list[EtcdStore]:
    """Return a client for each group's `endpoints`. Its first request reads the identity from `control`."""

    def open_store(index: int) -> EtcdStore:
        async def load_cluster_id() -> int:
            cluster_ids = (await load_group_identity(control)).cluster_ids
            if len(cluster_ids) != len(endpoints):
                raise StoreUnavailableError(
                    f"the store has {len(cluster_ids)} data groups, and node.json has {len(endpoints)}"
                )
            return cluster_ids[index]

        return EtcdStore(
            endpoints[index], ssl_context, progress_seconds=progress_seconds, load_cluster_id=load_cluster_id
        )

    return [open_store(index) for index in range(len(endpoints))]
