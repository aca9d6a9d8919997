"""The status of every pair on one resource."""

from vantra.coordinator.maps.directory import summarize_resource
from vantra.coordinator.maps.effects import assess_harm, select_effects
from vantra.coordinator.maps.pairs import iterate_outdated_pairs
from vantra.coordinator.maps.snapshots import MapSnapshot
from vantra.fleet.model import Resource
from vantra.fleet.visibility import Visibility
from vantra.protocol.views import PairFilter, PairStatus, PairSummary, ResourceMatrix
from vantra.store.pair_codes import DECODED_PAIR_CODES, NOT_MEASURED_CODE

_STATUS_CHARACTERS = {
    PairStatus.COUPLED: "C",
    PairStatus.UNCOUPLED: "U",
    PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE: "R",
    PairStatus.UNDECIDED: "X",
    PairStatus.OPEN: "O",
    PairStatus.NOT_MEASURED: "N",
}
# Translation tables for pair codes.
_STATUS_TABLE = "".join(_STATUS_CHARACTERS[status] for status, _, _ in DECODED_PAIR_CODES).encode()
_NOTE_TABLE = "".join(
    "X" if reason and status is not PairStatus.UNDECIDED else "-" for status, _, reason in DECODED_PAIR_CODES
).encode()


async def build_resource_matrix(
    snapshot: MapSnapshot, resource_id: str, renewed_at: float, visibility: Visibility
) -> ResourceMatrix:
    topology = snapshot.fleet.topology
    senders = topology.senders_by_resource[resource_id]
    receivers = topology.receivers_by_resource[resource_id]
    columns, view = {sender: index for index, sender in enumerate(senders)}, snapshot.view_couplings()
    couplings = {receiver: view.get_row(receiver) for receiver in receivers}
    private_columns = [columns[x] for x in senders if not visibility.covers_loop(topology, x)]
    rows, note_rows, indirect_pairs = [], [], []
    outdated_columns: dict[str, list[int]] = {}  # By receiver.
    async for pair in iterate_outdated_pairs(snapshot, PairFilter(resource=resource_id), renewed_at):
        outdated_columns.setdefault(pair.receiver, []).append(columns[pair.sender])
    async for receiver, codes in snapshot.iterate_pair_codes(receivers):
        code_row = bytearray([codes.get(sender, NOT_MEASURED_CODE) for sender in senders])
        row, notes = code_row.translate(_STATUS_TABLE), code_row.translate(_NOTE_TABLE)
        for column in outdated_columns.get(receiver, ()):
            notes[column] = ord("F")
        for sender in sorted(couplings[receiver].keys() & columns.keys()):
            effects = select_effects(topology, couplings[receiver][sender], resource=resource_id)
            is_harmed = assess_harm(topology.loops[receiver], effects)
            row[columns[sender]] = ord("H" if is_harmed else "C" if effects else "E")
            if is_harmed is None:
                notes[columns[sender]] = ord("G")
            if loops := couplings[receiver][sender].unheld_loops:
                indirect_pairs.append(
                    PairSummary(sender, receiver, *DECODED_PAIR_CODES[codes[sender]], loops)
                )
        for column in () if visibility.covers_loop(topology, receiver) else private_columns:
            row[column], notes[column] = b"P-"
        if receiver in columns:
            row[columns[receiver]] = ord("-")
        rows.append(row.decode())
        note_rows.append(notes.decode())
    resource = Resource(resource_id, topology.resource_kinds[resource_id])
    summary = summarize_resource(topology, resource)
    indirect_pairs = [x for x in indirect_pairs if visibility.covers_pair(topology, x.sender, x.receiver)]
    return ResourceMatrix(summary, senders, receivers, rows, snapshot.revision, note_rows, indirect_pairs)
