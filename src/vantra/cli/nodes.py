"""`vantra nodes`: add coordinator-only nodes."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from vantra.cli.errors import CommandError


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Add coordinator nodes.")
    group.command("add")(add_nodes)
    app.add_typer(group, name="nodes", rich_help_panel="Deployment")


def add_nodes(
    directory: Annotated[Path, typer.Argument(help="The directory from `vantra init`.")],
    hosts: Annotated[list[str], typer.Option("--host", help="HOST or HOST:PORT, once per new node.")],
    port: Annotated[int, typer.Option(help="The API port.")] = 7400,
) -> None:
    """Write the directories of nodes without an etcd member. Each joins the cluster when it starts."""
    from vantra.cluster import node_addition
    from vantra.cluster.errors import ClusterError

    try:
        configs = node_addition.add_nodes(directory, hosts, port)
    except (ClusterError, ValueError) as error:
        raise CommandError(str(error)) from error
    print("Copy each node's directory to its host, and start it:")
    for config in configs:
        url = config.cluster.format_api_url(config.address)
        print(f"  vantra node {shlex.quote(str(directory / config.name))}  # {url}")
