"""`vantra nodes`: add, list, drain and resume nodes."""

import shlex
from pathlib import Path
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.output import print_table

POLL_SECONDS = 1.0

NodeName = Annotated[str, typer.Argument(metavar="NODE", help="A name from `vantra nodes list`.")]


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Add, list, drain and resume nodes.")
    group.command("add")(add_nodes)
    for name, command in (("list", list_nodes), ("drain", drain_node), ("resume", resume_node)):
        group.command(name)(connect_command(command))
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


async def list_nodes(session: Session) -> None:
    """List the nodes with their states, and their counts of workers, agents and routed partitions."""
    session.print_result(await session.client.get("/v1/nodes"), _print_nodes)


async def drain_node(
    session: Session,
    name: NodeName,
    wait_seconds: Annotated[
        float,
        typer.Option("--wait", min=0, help="Then exit with code 4, while the drain goes on."),
    ] = 7200.0,
) -> None:
    """Move a node's agents, evidence and planning to the others, and wait until it can stop."""
    import asyncio

    await session.client.post("/v1/nodes/drain", {"name": name})
    deadline = asyncio.get_running_loop().time() + wait_seconds
    while True:
        node = next((x for x in await session.client.get("/v1/nodes") if x["name"] == name), None)
        if node is None or node["state"] not in ("draining", "drained"):
            raise CommandError(f"{name} was resumed")
        if node["state"] == "drained":
            break
        if asyncio.get_running_loop().time() >= deadline:
            raise CommandError(f"{name} is still draining, with agent_count={node['agent_count']}", 4)
        await asyncio.sleep(POLL_SECONDS)
    session.print_result(node, lambda _: print(f"{name} is drained, and can be stopped."))


async def resume_node(session: Session, name: NodeName) -> None:
    """End a node's drain, so that it serves again."""
    result = await session.client.post("/v1/nodes/resume", {"name": name})
    session.print_result(result, lambda _: print(f"{name} serves again once it runs."))


def _print_nodes(nodes: list[dict[str, Any]]) -> None:
    fields = ("name", "state", "worker_count", "agent_count", "partition_count")
    print_table(("NODE", "STATE", "WORKERS", "AGENTS", "PARTITIONS"), ([x[y] for y in fields] for x in nodes))
