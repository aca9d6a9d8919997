"""Issuing and revoking credentials."""

import asyncio
from contextlib import suppress
from typing import Annotated, Literal

import msgspec

from vantra.api.credentials import Principal, Role
from vantra.api.errors import ApiError
from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable
from vantra.api.schemas import MAX_PAGE_SIZE, Acknowledgment, Identifier, Input, Owner, Reason
from vantra.store.interface import StoreError

routes = RouteTable()

_AUDITED_SUBJECT_COUNT = 5
_ISSUE_ACTION = "issue_credentials"
_STORE_TIMEOUT_SECONDS = 1.0

IssuableRole = Literal["reader", "operator", "loop"]


class Identity(msgspec.Struct, frozen=True):
    role: Role
    subject: str
    credential_id: str
    owner: str | None  # If set, the role applies only to this owner's loops.


class IssuedCredential(Identity, frozen=True):
    credential: str


class CredentialRequest(Input, frozen=True):
    role: IssuableRole
    subjects: Annotated[list[Identifier], msgspec.Meta(min_length=1, max_length=MAX_PAGE_SIZE)]
    owner: Annotated[Owner | None, msgspec.Meta(description="Restrict them to this owner's loops.")] = None


class RevocationRequest(Input, frozen=True):
    role: IssuableRole
    subject: Identifier
    credential_id: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{16}$", max_length=16)] | None = None
    reason: Reason = ""
    force: Annotated[
        bool, msgspec.Meta(description="Accept a subject or an id that the cluster does not know.")
    ] = False


@routes.register_route("GET", "/v1/identity", tuple(Role), requires_ready=False, serves_owners=True)
async def get_identity(context: RequestContext) -> Identity:
    """Get the role, subject and id of the request's credential."""
    if context.services.is_readable:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(_STORE_TIMEOUT_SECONDS):
                await context.services.access.record_credential_id(context.principal)
    return Identity(*_list_identity_fields(context.principal))


def _list_identity_fields(principal: Principal) -> tuple[Role, str, str, str | None]:
    return principal.role, principal.subject, principal.credential_id, principal.owner or None


@routes.register_route("GET", "/v1/peers", READERS, requires_ready=False, serves_owners=True)
async def list_peers(context: RequestContext) -> list[str]:
    """List the API addresses of the other nodes, which accept the same credentials."""
    return context.services.stop_forwarder.peer_urls


@routes.register_route("POST", "/v1/credentials", OPERATORS, serves_owners=True)
async def issue_credentials(context: RequestContext, body: CredentialRequest) -> list[IssuedCredential]:
    """Issue one credential per subject.

    A loop's subject is its id; the loop need not be in the fleet yet. Earlier credentials stay valid.
    An owner issues only the credentials of its loops in the fleet, and they have that owner.
    """
    await _require_own_loops(context, body.role, body.subjects)
    if body.owner and context.principal.owner not in ("", body.owner):
        raise ApiError(403, "forbidden", f"owner is {body.owner!r}: must be {context.principal.owner!r}")
    if body.owner and (body.owner != body.owner.strip() or not body.owner.isprintable()):
        raise ValueError(f"owner is {body.owner!r}: must be printable, without surrounding spaces")
    owner = body.owner or context.principal.owner
    return await issue_audited_credentials(context, Role(body.role), body.subjects, owner)


async def _require_own_loops(context: RequestContext, role: IssuableRole, subjects: list[str]) -> None:
    if not context.principal.owner:
        return
    if role != "loop":
        raise ApiError(403, "forbidden", f"role is {role!r}: an owner manages only the credentials of loops")
    topology = (await context.coordinator.fleets.requests.load_newest()).topology
    for subject in subjects:
        context.visibility.require_loop(topology, subject)


async def issue_audited_credentials(
    context: RequestContext, role: Role, subjects: list[str], owner: str, records_subjects: bool = True
) -> list[IssuedCredential]:
    issued = await context.services.access.issue_credentials(role, subjects, owner, records_subjects)
    # Otherwise an operator who was revoked meanwhile would get a credential of the next generation.
    await context.services.access.check_revocation(context.principal)
    items = [IssuedCredential(*_list_identity_fields(x), credential) for x, credential in issued]
    detail = ", ".join(f"{item.subject} ({item.credential_id})" for item in items[:_AUDITED_SUBJECT_COUNT])
    if len(items) > _AUDITED_SUBJECT_COUNT:
        detail += f" and {len(items) - _AUDITED_SUBJECT_COUNT} more"
    detail += f", for owner {owner}" if owner else ""
    await context.coordinator.audit.append_record(context.actor, _ISSUE_ACTION, role, detail)
    return items


@routes.register_route("POST", "/v1/credentials/revoke", OPERATORS, serves_owners=True)
async def revoke_credentials(context: RequestContext, body: RevocationRequest) -> Acknowledgment:
    """Revoke one credential, or without `credential_id` all that the subject has so far.

    Agent connections that use a revoked credential are closed.
    """
    await _require_own_loops(context, body.role, [body.subject])
    own = context.principal
    if (body.role, body.subject) == (own.role, own.subject) and body.credential_id in (
        None,
        own.credential_id,
    ):
        raise ApiError(
            409,
            "conflict",
            f"revoking operator {body.subject!r} would revoke the credential of this request; "
            "issue another operator credential and send the request with that one",
        )
    role = Role(body.role)
    if body.credential_id and not (
        body.force or await _is_known_id(context, role, body.subject, body.credential_id)
    ):
        raise LookupError(
            f"credential {body.credential_id} is not known for {role} {body.subject!r}, so nothing was "
            "revoked; check the name and the id with `vantra credentials show`, revoke all of the "
            "subject's credentials, or use force"
        )
    if not (body.credential_id or body.force or await _is_known_subject(context, role, body.subject)):
        raise LookupError(
            f"no credential is known for {body.role} {body.subject!r}, so nothing was revoked; "
            "check the name, or use force for a credential that was signed locally"
        )
    target = f"{body.role} {body.subject} ({body.credential_id or 'all'})"
    record = context.coordinator.audit.build_put(context.actor, "revoke_credentials", target, body.reason)
    await context.services.access.revoke_credentials(role, body.subject, body.credential_id, record)
    return Acknowledgment()


async def _is_known_subject(context: RequestContext, role: Role, subject: str) -> bool:
    """`vantra init` signs credentials for the fleet's loops, and one named after each other role."""
    is_initial = (
        subject in context.coordinator.fleets.topology.loops if role is Role.LOOP else subject == role
    )
    return is_initial or await context.services.access.has_issued_credential(role, subject)


async def _is_known_id(context: RequestContext, role: Role, subject: str, credential_id: str) -> bool:
    """An id without check digits is known from `get_identity` or from the audit log."""
    if await context.services.access.is_known_credential(role, subject, credential_id):
        return True
    item, start_after = f", {subject} ({credential_id})", ""
    while records := await context.coordinator.audit.list_records(MAX_PAGE_SIZE, start_after):
        if any((x.action, x.target) == (_ISSUE_ACTION, role) and item in f", {x.detail}" for x in records):
            return True
        start_after = records[-1].id
    return False
