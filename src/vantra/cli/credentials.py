"""`vantra credentials`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.output import print_fields, print_table


class IssuableRole(StrEnum):
    READER = "reader"
    OPERATOR = "operator"
    LOOP = "loop"


async def issue_credentials(
    session: Session,
    role: IssuableRole,
    subjects: Annotated[
        list[str] | None, typer.Argument(help="Loop ids, or names of people or programs.")
    ] = None,
    all_loops: Annotated[bool, typer.Option("--all-loops", help="One for each loop in the fleet.")] = False,
    owner: Annotated[str | None, typer.Option(help="Restrict them to the loops of this owner.")] = None,
) -> None:
    """Issue credentials. For one subject, print only the credential."""
    from vantra.api.schemas import MAX_PAGE_SIZE

    if all_loops == bool(subjects) or (all_loops and role is not IssuableRole.LOOP):
        raise CommandError("pass either SUBJECTS, or the role loop with --all-loops", 2)
    if not subjects:
        loops = (await session.fetch_pages("/v1/loops", 0))["items"]
        subjects = [loop["id"] for loop in loops if owner in (None, loop["owner"])]
    items = []
    for start in range(0, len(subjects), MAX_PAGE_SIZE):
        body = {"role": role, "subjects": subjects[start : start + MAX_PAGE_SIZE], "owner": owner}
        items += await session.client.post("/v1/credentials", body)
    columns = ("subject", "credential") if all_loops or len(items) > 1 else ("credential",)
    session.print_result(items, lambda _: print_table((), ([item[x] for x in columns] for item in items)))


async def revoke_credentials(
    session: Session,
    role: IssuableRole,
    subject: str,
    credential_id: Annotated[
        str | None, typer.Option("--id", help="Revoke only this credential; see `vantra credentials show`.")
    ] = None,
    reason: Annotated[str, typer.Option(help="Text for the audit log.")] = "",
    force: Annotated[
        bool, typer.Option("--force", help="Accept a subject or an id unknown to the cluster.")
    ] = False,
) -> None:
    """Revoke all credentials that a subject has so far, or one of them."""
    body = {
        "role": role,
        "subject": subject,
        "credential_id": credential_id,
        "reason": reason,
        "force": force,
    }
    result = await session.client.post("/v1/credentials/revoke", body)
    scope = f"credential {credential_id}" if credential_id else "all credentials"
    session.print_result(result, lambda _: print(f"Revoked {scope} of {role} {subject!r}."))


async def show_identity(session: Session) -> None:
    """Show the role, subject, id and owner of the credential in use."""
    session.print_result(await session.client.get("/v1/identity"), print_fields)


def recover_access(
    subject: Annotated[str, typer.Argument(help="An operator name that has never been revoked.")],
    signing_key_file: Annotated[Path, typer.Option(help="The signing.key file that `vantra init` wrote.")],
) -> None:
    """Print a new operator credential, signed locally, for when all others are lost."""
    from vantra.api.credentials import Role, issue_credential

    try:
        print(issue_credential(signing_key_file.read_text(encoding="utf-8").strip(), Role.OPERATOR, subject))
    except ValueError as error:
        raise CommandError(f"cannot sign with --signing-key-file {signing_key_file}: {error}") from None


def register_commands(app: typer.Typer) -> None:
    credentials = typer.Typer(no_args_is_help=True, help="Issue and revoke credentials.")
    credentials.command("issue")(connect_command(issue_credentials))
    credentials.command("revoke")(connect_command(revoke_credentials))
    credentials.command("show")(connect_command(show_identity))
    credentials.command("recover")(recover_access)
    app.add_typer(credentials, name="credentials")
