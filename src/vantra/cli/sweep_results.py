"""Makes a command fail if the sweep, retest or diagnosis that it has waited for has no result."""

from typing import Any

from vantra.cli.connection import Session
from vantra.cli.errors import CommandError
from vantra.cli.estimate_output import describe_reasons


def has_no_result(sweep: dict[str, Any]) -> bool:
    """An incomplete diagnosis still has limits, if any of its experiments was completed."""
    progress = sweep["progress"]
    if sweep["state"] != "completed" or progress["coupled_count"] or progress["uncoupled_count"]:
        return False
    has_readings = progress["experiment_count"] > sum(progress["voids"].values())
    return progress["pair_count"] > 0 and not (sweep.get("diagnosis") and has_readings)


async def require_result(session: Session, sweep: dict[str, Any], scope: dict[str, Any] | None) -> None:
    """`scope` is that of a retest, which may have joined a `sweep` that decided only other pairs."""
    if sweep["state"] != "completed":
        raise CommandError(f"sweep {sweep['id']} was {sweep['state']}")
    if sweep.get("diagnosis"):
        if has_no_result(sweep):
            text = describe_reasons(sweep["progress"].get("incomplete_reasons", ()))
            raise CommandError(f"diagnosis {sweep['id']} has measured nothing:{text}")
        return
    if scope or has_no_result(sweep):
        reasons, has_verdict = await _load_results(session, sweep["id"], scope or sweep["scope"] or {})
        if has_no_result(sweep) or (reasons and not has_verdict):
            subject = "the retest" if scope or sweep["kind"] == "retest" else f"sweep {sweep['id']}"
            message = f"{subject} has decided no pair, and any earlier verdicts stay:"
            raise CommandError(message + describe_reasons(sorted(reasons)))


async def _load_results(session: Session, sweep_id: int, scope: dict[str, Any]) -> tuple[set[str], bool]:
    """Return the reasons of the undecided pairs in `scope`, and whether it has any other pair."""
    from vantra.api.errors import ApiError

    queries = [("/v1/pair", {"sender": x, "receiver": y}) for x, y in scope.get("pairs", ())]
    queries += [
        ("/v1/coverage", {name: x}) for name in ("loop", "resource") for x in scope.get(f"{name}s", ())
    ]
    reasons = set[str]()
    for path, query in queries or [("/v1/coverage", {})]:
        try:
            result = await session.client.get(path, sweep=sweep_id, **query)
        except ApiError as error:
            if error.status != 404:  # Its loop has left the fleet meanwhile.
                raise
            continue
        is_pair = path == "/v1/pair"
        reasons.update(filter(None, [result["reason"]] if is_pair else result["undecided_reasons"]))
        if not result["reason"] if is_pair else result["undecided_count"] < result["pair_count"]:
            return reasons, True
    return reasons, False
