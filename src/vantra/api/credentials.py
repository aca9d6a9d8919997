"""Bearer credentials, signed with the cluster's key.

A node verifies a credential without the store, so it authenticates an emergency stop without
quorum, and a fleet of any size needs no table of secrets.
"""

import base64
import hashlib
import hmac
import secrets
from enum import StrEnum

import msgspec

from vantra.fleet.visibility import Visibility

MIN_SIGNING_KEY_LENGTH = 32
MAX_SUBJECT_LENGTH = 256
_FORMAT_PREFIX = b"vantra1."
_NONCE_DIGITS = _CHECK_DIGITS = 8  # Of a credential's id.


class CredentialError(ValueError):
    """A credential, a subject or a signing key is invalid."""


class Role(StrEnum):
    READER = "reader"  # Reads the map, status and metrics.
    OPERATOR = "operator"  # Also changes the fleet, sweeps, stops and credentials.
    LOOP = "loop"  # Opens an agent connection for the loop named by the subject, and reads that loop's pairs.
    NODE = "node"  # Sends emergency stops and evidence to another node, and nothing else.


class Principal(msgspec.Struct, frozen=True, array_like=True):
    """The signed content of a credential."""

    role: Role
    subject: str
    credential_id: str
    generation: int  # Revoking a subject invalidates all of its generations so far.
    owner: str = ""  # If set, the role applies only to this owner's loops.

    @property
    def visibility(self) -> Visibility:
        return Visibility(self.owner, self.subject if self.role is Role.LOOP else "")


def generate_signing_key() -> str:
    return secrets.token_urlsafe(32)


def issue_credential(signing_key: str, role: Role, subject: str, generation: int = 0, owner: str = "") -> str:
    """Return a new bearer credential. For `Role.LOOP`, `subject` is the loop's id."""
    if not 0 < len(subject) <= MAX_SUBJECT_LENGTH:
        raise CredentialError(f"subject must have 1 to {MAX_SUBJECT_LENGTH} characters, got {len(subject)}")
    credential_id = _build_credential_id(role, subject, secrets.token_hex(_NONCE_DIGITS // 2))
    principal = Principal(role, subject, credential_id, generation, owner)
    content = _FORMAT_PREFIX + _encode_base64(msgspec.json.encode(principal))
    return (content + b"." + _compute_signature(signing_key, content)).decode()


def verify_credential(signing_key: str, credential: str) -> Principal:
    """Check the signature; the caller checks revocation."""
    content, _, signature = credential.encode(errors="replace").rpartition(b".")
    if not hmac.compare_digest(signature, _compute_signature(signing_key, content)):
        raise CredentialError("the credential was not issued by this cluster")
    payload = base64.urlsafe_b64decode(content.removeprefix(_FORMAT_PREFIX) + b"==")
    return msgspec.json.decode(payload, type=Principal)


def has_check_digits(role: Role, subject: str, credential_id: str) -> bool:
    """Return whether the id belongs to this role and subject. Ids of release 0.3.0 have no check digits."""
    return credential_id == _build_credential_id(role, subject, credential_id[:_NONCE_DIGITS])


def validate_signing_key(signing_key: str) -> None:
    if len(signing_key) < MIN_SIGNING_KEY_LENGTH:
        raise CredentialError(
            f"signing_key must have at least {MIN_SIGNING_KEY_LENGTH} characters, got {len(signing_key)}"
        )
    if "\0" in signing_key:
        raise CredentialError("signing_key has a zero byte, so its file is damaged")


def _build_credential_id(role: Role, subject: str, nonce: str) -> str:
    return nonce + hashlib.sha256(msgspec.json.encode([role, subject, nonce])).hexdigest()[:_CHECK_DIGITS]


def _compute_signature(signing_key: str, content: bytes) -> bytes:
    validate_signing_key(signing_key)
    return _encode_base64(hmac.digest(signing_key.encode(), content, "sha256"))


def _encode_base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")
