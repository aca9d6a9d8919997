"""One byte per pair: the class of its newest verdict in the low 2 bits, and its work state above them."""

from vantra.protocol.verdicts import ReceiverState, UndecidedReason
from vantra.protocol.views import PairStatus

NOT_MEASURED_CODE = 0

_UNCOUPLED, _REDUCED, _COUPLED = 1, 2, 3
_OPEN = 1 << 2
# Stored codes depend on the order of `UndecidedReason`, so new members must be appended.
_REASON_CODES = {reason: (index + 2) << 2 for index, reason in enumerate(UndecidedReason)}
_REASONS = {code: reason for reason, code in _REASON_CODES.items()}
_VERDICT_STATUSES = {
    _UNCOUPLED: PairStatus.UNCOUPLED,
    _REDUCED: PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE,
    _COUPLED: PairStatus.COUPLED,
}


def compute_pair_codes(state: ReceiverState) -> dict[str, int]:
    """Return the code of each sender that has a verdict, is open or is undecided."""
    codes = {
        verdict.sender: _COUPLED if verdict.coupled else _REDUCED if verdict.amplitude < 1 else _UNCOUPLED
        for verdict in state.verdicts
        if not verdict.is_withdrawn
    }
    for sender, reason in state.undecided.items():
        codes[sender] = codes.get(sender, 0) | _REASON_CODES[reason]
    for sender in state.open_senders:
        codes[sender] = codes.get(sender, 0) & 3 | _OPEN
    return codes


def decode_pair_code(code: int) -> tuple[PairStatus, bool, UndecidedReason | None]:
    """Return the pair's status, whether it is open, and why a sweep stopped working on it."""
    is_open, reason = code & ~3 == _OPEN, _REASONS.get(code & ~3)
    status = PairStatus.OPEN if is_open else PairStatus.UNDECIDED if reason else PairStatus.NOT_MEASURED
    return _VERDICT_STATUSES.get(code & 3, status), is_open, reason


DECODED_PAIR_CODES = [decode_pair_code(code) for code in range(256)]
