"""Changes of the fleet by a credential that is restricted to an owner, and their approval."""

from collections.abc import Callable
from functools import partial

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_requests import FleetChange, FleetRequests, NewestFleet
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.retention import format_subject_key
from vantra.coordinator.tasks import RunBlocking
from vantra.documents.errors import MAX_REPORTED_PROBLEMS, format_value
from vantra.fleet.approval import check_ownership, list_approval_reasons
from vantra.fleet.edits import FleetEdit
from vantra.fleet.patch import FleetPatch
from vantra.protocol.fleets import Proposal
from vantra.protocol.views import FleetUpdate
from vantra.store.interface import Delete, Store
from vantra.store.proposals import ProposalRepository, compute_proposal_id

BuildEdit = Callable[[NewestFleet], FleetEdit]


class ApprovalRequiredError(Exception):
    """Nothing was changed, and `proposal` is saved."""

    def __init__(self, proposal: Proposal) -> None:
        super().__init__(
            f"nothing was applied, because the change can block other owners. It is saved as proposal "
            f"{proposal.id}, which an operator applies with `vantra fleet approve {proposal.id}`:\n"
            + "\n".join(proposal.reasons)
        )
        self.proposal = proposal


def _select_edit(newest: NewestFleet, patch: FleetPatch) -> FleetEdit:
    """Return an edit that makes `patch`, unless one of its loops has changed since `newest`."""
    return FleetEdit(
        tuple(filter(None, patch.loops.values())),
        tuple(x for x, loop in patch.loops.items() if loop is None),
        tuple(filter(None, patch.resources.values())),
        tuple(x for x, resource in patch.resources.items() if resource is None),
        {x: newest.get_loop_version(x) for x in patch.loops},
    )


class OwnerRequests:
    """Raises `AccessDeniedError` for a loop of another owner, and the errors of `FleetRequests`."""

    def __init__(
        self,
        store: Store,
        requests: FleetRequests,
        audit: AuditLog,
        clock: ServiceClock,
        run_blocking: RunBlocking,
    ) -> None:
        self.proposals = ProposalRepository(store)
        self._store = store
        self._requests = requests
        self._audit = audit
        self._clock = clock
        self._run_blocking = run_blocking

    async def edit_fleet(self, build_edit: BuildEdit, owner: str, dry_run: bool, actor: str) -> FleetUpdate:
        """Raises `ApprovalRequiredError` if an operator must approve the change, except in a dry run."""

        async def propose_change(newest: NewestFleet) -> FleetChange:
            edit = await self._run_blocking(build_edit, newest)
            change = await self._run_blocking(self._propose_edit, newest, edit, owner, dry_run)
            reasons = await self._run_blocking(list_approval_reasons, newest.topology, change.patch, owner)
            reasons += await self._check_new_ids(newest, change, owner)
            if len(reasons) > MAX_REPORTED_PROBLEMS:
                reasons[MAX_REPORTED_PROBLEMS:] = [f"and {len(reasons) - MAX_REPORTED_PROBLEMS} more reasons"]
            if reasons and not dry_run:
                edit = _select_edit(newest, change.patch)
                proposal_id, now = compute_proposal_id(owner, edit), self._clock.get_time()
                raise ApprovalRequiredError(Proposal(proposal_id, owner, actor, now, tuple(reasons), edit))
            return change._replace(approval_reasons=tuple(reasons))

        try:
            return await self._requests.submit_change(propose_change, dry_run, actor)
        except ApprovalRequiredError as error:
            put = self._audit.build_put(actor, "propose_fleet_change", error.proposal.id, f"owner {owner}")
            await self.proposals.save_proposal(error.proposal, put)
            raise

    async def approve_proposal(self, proposal_id: str, dry_run: bool, actor: str) -> FleetUpdate:
        """Apply the proposal and delete it. Raises `ConflictError` if one of its loops has changed since."""

        async def propose_change(newest: NewestFleet) -> FleetChange:
            proposal, guard = await self.proposals.load_proposal(proposal_id)
            propose_edit = partial(self._propose_edit, newest, proposal.edit, proposal.owner, False)
            change = await self._run_blocking(propose_edit)
            detail = f"of {proposal.actor} for owner {proposal.owner}"
            put = self._audit.build_put(actor, "approve_fleet_change", proposal_id, detail)
            if change.difference.is_empty and not dry_run:
                await self.proposals.delete_proposal(guard, put)
            return change._replace(
                approval_reasons=proposal.reasons, compares=(guard,), operations=(Delete(guard.key), put)
            )

        return await self._requests.submit_change(propose_change, dry_run, actor)

    async def reject_proposal(self, proposal_id: str, owner: str, actor: str, reason: str) -> None:
        """With `owner`, only a proposal of that owner is found."""
        while True:
            _, guard = await self.proposals.load_proposal(proposal_id, owner)
            put = self._audit.build_put(actor, "reject_fleet_change", proposal_id, reason)
            if await self.proposals.delete_proposal(guard, put):
                return

    def _propose_edit(self, newest: NewestFleet, edit: FleetEdit, owner: str, dry_run: bool) -> FleetChange:
        # A loop that is being removed or transferred still belongs to its owner in force.
        for topology in (newest.topology, newest.current.topology):
            check_ownership(topology, edit.build_patch(), owner)
        return self._requests.propose_edit(newest, edit, dry_run)

    async def _check_new_ids(self, newest: NewestFleet, change: FleetChange, owner: str) -> list[str]:
        """An agent pushes what its fleet entry states, so an entry for another's agent would control it."""
        loop_ids, reasons = change.difference.added_loops, []
        entries = await self._store.get_many([format_subject_key("loop", x) for x in loop_ids])
        for loop_id, entry in zip(loop_ids, entries, strict=True):
            if entry.value != owner.encode() if entry else loop_id in newest.current.record.departure_times:
                reasons.append(f"loop {format_value(loop_id)}: another owner's agent may have this id")
        return reasons
