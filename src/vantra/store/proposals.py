"""Changes of the fleet that an owner has requested, and that wait for an operator's approval.

proposals/<owner>/<id>  a `Proposal`
"""

import hashlib
from urllib.parse import quote

import msgspec

from vantra.fleet.edits import FleetEdit
from vantra.protocol.fleets import Proposal
from vantra.protocol.sweeps import ConflictError
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import iterate_pages

MAX_PROPOSALS_PER_OWNER = 50
MAX_PROPOSAL_BYTES = 256 * 1024

_PREFIX = "proposals/"
_CODEC = Codec(Proposal)


def compute_proposal_id(owner: str, edit: FleetEdit) -> str:
    """The id depends on the content, so an approval applies exactly what the operator has read."""
    return hashlib.sha256(msgspec.json.encode([owner, edit], order="deterministic")).hexdigest()[:24]


def _get_prefix(owner: str) -> str:
    return f"{_PREFIX}{quote(owner, safe='')}/" if owner else _PREFIX


def _get_key(proposal: Proposal) -> str:
    return _get_prefix(proposal.owner) + proposal.id


def _list_entries(edit: FleetEdit) -> set[str]:
    return {*(loop.id for loop in edit.loops), *edit.removed_loops}


class ProposalRepository:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def list_proposals(self, owner: str = "") -> list[Proposal]:
        """Return those of `owner`, or of all owners, the oldest first."""
        return sorted((x for x, _ in await self._load_proposals(owner)), key=lambda x: x.created_at)

    async def load_proposal(self, proposal_id: str, owner: str = "") -> tuple[Proposal, Compare]:
        """The compare is true while the proposal exists."""
        for proposal, guard in await self._load_proposals(owner):
            if proposal.id == proposal_id:
                return proposal, guard
        raise LookupError(f"proposal {proposal_id!r} does not exist: it was decided, withdrawn or replaced")

    async def save_proposal(self, proposal: Proposal, audit_put: Put) -> None:
        """It replaces the owner's proposals that name one of its loops. A repeated one writes nothing."""
        value, others = _CODEC.encode(proposal), await self.list_proposals(proposal.owner)
        if len(value) > MAX_PROPOSAL_BYTES:
            raise ValueError(
                f"the change needs an operator's approval, and has {len(value):,} bytes: the limit for a "
                f"proposal is {MAX_PROPOSAL_BYTES:,}; send fewer loops at a time"
            )
        if any(x.id == proposal.id for x in others):
            return
        replaced = [x for x in others if _list_entries(x.edit) & _list_entries(proposal.edit)]
        if len(others) - len(replaced) >= MAX_PROPOSALS_PER_OWNER:
            raise ConflictError(
                f"the change needs an operator's approval, but owner {proposal.owner!r} already has "
                f"{len(others)} proposals; withdraw one with `vantra fleet reject`"
            )
        deletes = [Delete(_get_key(x)) for x in replaced]
        await self._store.commit([], [*deletes, Put(_get_key(proposal), value), audit_put])

    async def delete_proposal(self, guard: Compare, audit_put: Put) -> bool:
        return await self._store.commit([guard], [Delete(guard.key), audit_put]) is not None

    async def _load_proposals(self, owner: str) -> list[tuple[Proposal, Compare]]:
        proposals = []
        async for page in iterate_pages(self._store, _get_prefix(owner)):
            for entry in page.entries:
                with SkipCorruptRecord(entry.key):
                    proposals.append((_CODEC.decode(entry.value), Compare(entry.key, entry.revision)))
        return proposals
