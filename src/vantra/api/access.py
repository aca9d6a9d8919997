"""Authentication, and the revocation list in the store."""

import asyncio
import hashlib
import logging
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import msgspec

from vantra.api.credentials import (
    CredentialError,
    Principal,
    Role,
    has_check_digits,
    issue_credential,
    validate_signing_key,
    verify_credential,
)
from vantra.api.errors import ApiError
from vantra.api.signing_keys import CLUSTER_DIGEST_KEY, compute_key_digest, find_key_defect
from vantra.coordinator.membership.epochs import load_epoch_id
from vantra.coordinator.retention import format_subject_key
from vantra.files import read_replaceable_file, write_atomically
from vantra.store.codec import Codec, SkipCorruptRecord, StoredFormatError
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Entry, Put, Store, StoreError
from vantra.store.mirror import RETRY_SECONDS, Mirror

logger = logging.getLogger(__name__)

SAVE_RETRY_SECONDS = 5.0
REVOCATION_PREFIX = "revocations/"


class Revocation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The invalid credentials of one role and subject."""

    min_generation: int = 0
    credential_ids: tuple[str, ...] = ()

    def is_revoked(self, principal: Principal) -> bool:
        return principal.generation < self.min_generation or principal.credential_id in self.credential_ids


_CODEC = Codec(Revocation)


def _build_fallback_revocation(_name: str) -> Revocation:
    """An unreadable record may revoke any credential of its subject."""
    return Revocation(min_generation=sys.maxsize)


class AccessControl:
    def __init__(
        self, store: Store, signing_key: str, directory: Path, can_replace_key: bool = False
    ) -> None:
        """`directory` has the node's copy of the revocations, for a worker that has no quorum."""
        validate_signing_key(signing_key)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._store = store
        self._signing_key = signing_key
        self._can_replace_key = can_replace_key
        self._is_key_accepted = False
        self._key_defect: str | None = None
        self._mirror = Mirror(
            store,
            REVOCATION_PREFIX,
            _CODEC.decode,
            self._close_revoked_connections,
            _build_fallback_revocation,
        )
        self._connections: dict[str, dict[Callable[[], None], Principal]] = {}

    @property
    def is_loaded(self) -> bool:
        return self._mirror.revision > 0 and self._is_key_accepted

    def has_key_defect(self) -> bool:
        return self._key_defect is not None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._mirror.run())
            group.create_task(self._save_revocations())
            group.create_task(self._monitor_signing_key())

    async def wait_until_loaded(self) -> None:
        await self._mirror.wait_until_loaded()

    def authenticate_header(self, authorization: str) -> Principal:
        """Verify an `Authorization` header against this worker's copy of the revocation list."""
        if self._key_defect:
            raise ApiError(503, "not_ready", f"this node's signing.key {self._key_defect}")
        scheme, _, credential = authorization.partition(" ")
        if scheme.lower() != "bearer":
            raise ApiError(401, "unauthenticated", "expected the header 'Authorization: Bearer CREDENTIAL'")
        try:
            principal = verify_credential(self._signing_key, credential.strip())
        except CredentialError as error:
            raise ApiError(401, "unauthenticated", str(error)) from None
        name = _format_name(principal.role, principal.subject)
        reject_if_revoked(principal, self._mirror.values.get(name, Revocation()))
        return principal

    def check_saved_revocation(self, principal: Principal) -> None:
        """Check `principal` against what any worker of this node has seen, also before a restart."""
        with suppress(OSError, StoredFormatError):  # A failing disk must not prevent an emergency stop.
            data = self._get_path(_format_name(principal.role, principal.subject)).read_bytes()
            reject_if_revoked(principal, _CODEC.decode(data))

    async def read_known_revocations(self) -> dict[str, Revocation]:
        """Return this node's readable revocations, by `compute_file_name`."""
        if not self._mirror.revision:
            return await asyncio.to_thread(self._read_saved_revocations)
        names = self._mirror.values.keys() - self._mirror.corrupt_names
        return {_hash_name(name): self._mirror.values[name] for name in names}

    def _read_saved_revocations(self) -> dict[str, Revocation]:
        revocations = {}
        for path in self._directory.glob("[!.]*"):
            with suppress(OSError, StoredFormatError):
                revocations[path.name] = _CODEC.decode(path.read_bytes())
        return revocations

    async def check_revocation(self, principal: Principal) -> None:
        """Check `principal` with a linearizable read, because the local copy may lag."""
        entry = await self._store.get(REVOCATION_PREFIX + _format_name(principal.role, principal.subject))
        reject_if_revoked(principal, _decode_entry(entry))

    async def issue_credentials(
        self, role: Role, subjects: Sequence[str], owner: str = "", records_subjects: bool = True
    ) -> list[tuple[Principal, str]]:
        """A recorded subject of a loop credential reserves that id for `owner`."""
        entries = await self._store.get_many([REVOCATION_PREFIX + _format_name(role, s) for s in subjects])
        credentials = [
            issue_credential(
                self._signing_key, role, subject, (await self._repair_entry(entry)).min_generation, owner
            )
            for subject, entry in zip(subjects, entries, strict=True)
        ]
        puts = [Put(format_subject_key(role, subject), owner.encode()) for subject in dict.fromkeys(subjects)]
        for start in range(0, len(puts) if records_subjects else 0, MAX_TRANSACTION_OPERATIONS):
            await self._store.commit([], puts[start : start + MAX_TRANSACTION_OPERATIONS])
        return [(verify_credential(self._signing_key, credential), credential) for credential in credentials]

    async def has_issued_credential(self, role: Role, subject: str) -> bool:
        return await self._store.get(format_subject_key(role, subject)) is not None

    async def record_credential_id(self, principal: Principal) -> None:
        """Save an id that has no check digits, so that `is_known_credential` accepts it."""
        if not await self.is_known_credential(principal.role, principal.subject, principal.credential_id):
            key = _format_id_key(principal.role, principal.subject, principal.credential_id)
            await self._store.commit([], [Put(key, b"")])

    async def is_known_credential(self, role: Role, subject: str, credential_id: str) -> bool:
        if has_check_digits(role, subject, credential_id):
            return True
        return await self._store.get(_format_id_key(role, subject, credential_id)) is not None

    async def revoke_credentials(
        self, role: Role, subject: str, credential_id: str | None, audit_record: Put
    ) -> None:
        """Revoke one credential of the subject, or with `credential_id` None all that exist."""
        key = REVOCATION_PREFIX + _format_name(role, subject)
        while True:
            entry = await self._store.get(key)
            old = await self._repair_entry(entry)
            if credential_id is None:
                # A restore takes the record back, but its epoch id exceeds every earlier generation.
                min_generation = max(old.min_generation + 1, await load_epoch_id(self._store))
                new = Revocation(min_generation, old.credential_ids)
            else:
                new = Revocation(old.min_generation, tuple(sorted({*old.credential_ids, credential_id})))
            compare = Compare(key, entry.revision if entry else 0)
            if await self._store.commit([compare], [Put(key, _CODEC.encode(new)), audit_record]):
                return

    def track_connection(self, principal: Principal, close: Callable[[], None]) -> None:
        """Call `close` when the credential is revoked, or now if it already is."""
        name = _format_name(principal.role, principal.subject)
        self._connections.setdefault(name, {})[close] = principal
        self._close_revoked_connections(name, None, self._mirror.values.get(name))

    def untrack_connection(self, principal: Principal, close: Callable[[], None]) -> None:
        name = _format_name(principal.role, principal.subject)
        del self._connections[name][close]
        if not self._connections[name]:
            del self._connections[name]

    def close_connections(self) -> None:
        for close in [close for connections in self._connections.values() for close in connections]:
            close()

    async def _repair_entry(self, entry: Entry | None) -> Revocation:
        """Decode `entry`. A corrupt one is replaced by one that revokes every credential issued so far."""
        while entry:
            with SkipCorruptRecord(entry.key):
                return _CODEC.decode(entry.value)
            # Each revocation in this epoch raised the generation by one, and took a revision.
            revocation = Revocation(await load_epoch_id(self._store) + entry.revision + 1)
            await self._store.commit(
                [Compare(entry.key, entry.revision)], [Put(entry.key, _CODEC.encode(revocation))]
            )
            entry = await self._store.get(entry.key)
        return Revocation()

    def _get_path(self, name: str) -> Path:
        return self._directory / _hash_name(name)

    async def _monitor_signing_key(self) -> None:
        """Check the key until it is the cluster's. It then lasts until the restart that replaces it."""
        digest = compute_key_digest(self._signing_key)
        while True:
            try:
                page = await self._store.get_range(CLUSTER_DIGEST_KEY)
                self._key_defect = await find_key_defect(self._store, digest, self._can_replace_key)
                self._is_key_accepted = self._key_defect is None
                if self._key_defect:
                    logger.error("This node's signing.key %s", self._key_defect)
                    self.close_connections()
                elif any(entry.value == digest.encode() for entry in page.entries):
                    return
                async for _ in self._store.watch(CLUSTER_DIGEST_KEY, page.revision):
                    break
            except StoreError:
                await asyncio.sleep(RETRY_SECONDS)

    async def _save_revocations(self) -> None:
        saved: dict[str, Revocation] | None = None
        await self._mirror.wait_until_loaded()
        while True:
            if saved == self._mirror.values:
                await self._mirror.wait_for_update()
            revocations = dict(self._mirror.values)
            try:
                await asyncio.to_thread(self._write_revocations, revocations, saved)
                saved = revocations
            except OSError as error:
                logger.warning("Cannot save the revocations in %s: %s", self._directory, error)
                await asyncio.sleep(SAVE_RETRY_SECONDS)

    def _write_revocations(
        self, revocations: dict[str, Revocation], saved: dict[str, Revocation] | None
    ) -> None:
        if saved is None:  # A restore may have removed revocations.
            for path in set(self._directory.glob("[!.]*")).difference(map(self._get_path, revocations)):
                path.unlink(missing_ok=True)
        for name, revocation in revocations.items() - (saved or {}).items():
            path, data = self._get_path(name), _CODEC.encode(revocation)
            if read_replaceable_file(path) != data:
                write_atomically(path, data)

    def _close_revoked_connections(self, name: str, _: Revocation | None, new: Revocation | None) -> None:
        for close, principal in list(self._connections.get(name, {}).items()):
            if new and new.is_revoked(principal):
                close()


def _format_name(role: Role, subject: str) -> str:
    return f"{role}/{quote(subject, safe='')}"


def _hash_name(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()


def compute_file_name(principal: Principal) -> str:
    return _hash_name(_format_name(principal.role, principal.subject))


def _format_id_key(role: Role, subject: str, credential_id: str) -> str:
    return f"{format_subject_key(role, subject)}/{credential_id}"


def _decode_entry(entry: Entry | None) -> Revocation:
    return _CODEC.decode(entry.value) if entry else Revocation()


def reject_if_revoked(principal: Principal, revocation: Revocation) -> None:
    if revocation.is_revoked(principal):
        raise ApiError(
            401,
            "unauthenticated",
            f"credential {principal.credential_id} of {principal.role} {principal.subject!r} is revoked",
        )
