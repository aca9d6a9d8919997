"""Change the membership without a quorum, by appending committed entries to the newest log.

etcd's own `--force-new-cluster` also appends membership entries, but it drops the entries above the saved
commit index, which can be acknowledged ones, and it leaves a single voter.
"""

import secrets
from collections.abc import Mapping
from pathlib import Path

import msgspec

from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd import wal
from vantra.cluster.etcd.protobuf import decode_message, encode_message
from vantra.cluster.etcd.raft_log import read_log_state
from vantra.cluster.etcd.recovery_rules import Repair

_CONFIGURATION_ENTRY = 1
_ADD_VOTER, _REMOVE_MEMBER = 0, 1


def repair_log(member_directory: Path, repair: Repair, peer_urls: Mapping[str, str]) -> None:
    """Apply `repair` to a stopped member. etcd skips a change that an earlier entry has already made."""
    log_state = read_log_state(member_directory)
    if log_state is None or log_state.position != repair.position:
        raise ClusterError(f"the log in {member_directory} has changed since it was at {repair.position}")
    learner = repair.members.get(repair.voter_name)
    changes = [_encode_addition(peer_urls[repair.voter_name], learner.id if learner else None)]
    for name in repair.replaced_names:
        changes += [encode_message({2: _REMOVE_MEMBER, 3: repair.members[name].id})]
        changes += [_encode_addition(peer_urls[name], None)]
    # The term stays, so that this log cannot outrank one that a later leader has written without it.
    term, last_index = repair.position.term, repair.position.index
    records = [
        (wal.ENTRY_RECORD, encode_message({1: _CONFIGURATION_ENTRY, 2: term, 3: index, 4: change}))
        for index, change in enumerate(changes, last_index + 1)
    ]
    segment = wal.list_segments(member_directory)[0]
    states = [
        data for kind, _, data, _ in wal.iterate_records(segment.read_bytes()) if kind == wal.STATE_RECORD
    ]
    state, _ = decode_message(states[-1] if states else b"")
    state |= {1: max(term, state.get(1, 0)), 3: last_index + len(changes)}  # The vote is unchanged.
    wal.append_records(segment, [*records, (wal.STATE_RECORD, encode_message(state))])


def _encode_addition(peer_url: str, learner_id: int | None) -> bytes:
    """Return the change that promotes the learner, or with None adds a voter."""
    member_id = learner_id or secrets.randbits(63) + 1
    context = {"id": member_id, "peerURLs": [peer_url], "isPromote": learner_id is not None}
    return encode_message({2: _ADD_VOTER, 3: member_id, 4: msgspec.json.encode(context)})
