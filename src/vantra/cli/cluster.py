"""`vantra init`, `node`, `backup` and `restore`."""

import secrets
import shlex
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from vantra.cli.errors import CommandError

NodeDirectory = Annotated[Path, typer.Argument(help="A node's directory from `vantra init`.")]
DataDirectory = Annotated[
    Path | None, typer.Option(help="The node's data directory.", show_default="NODE_DIRECTORY/data")
]


class CredentialPolicy(StrEnum):
    REPLACE = "replace"
    KEEP = "keep"


def register_commands(app: typer.Typer) -> None:
    panel = "Deployment"
    app.command("init", rich_help_panel=panel)(run_init)
    app.command("node", rich_help_panel=panel)(run_node)
    app.command("backup", rich_help_panel=panel)(run_backup)
    app.command("restore", rich_help_panel=panel)(run_restore)


def run_init(
    directory: Annotated[Path, typer.Argument(help="An empty or new output directory.")],
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", help="HOST or HOST:PORT, once per node.", show_default="3 nodes on loopback"),
    ] = None,
    aliases: Annotated[
        list[str] | None,
        typer.Option("--alias", help="Another name in every certificate, such as a load balancer's."),
    ] = None,
    port: Annotated[int, typer.Option(help="The API port. A node also uses the next 3 ports.")] = 7400,
    data_groups: Annotated[
        int, typer.Option(min=0, max=32, help="Further etcd clusters for the results of a large fleet.")
    ] = 0,
    etcd_members: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The members of each etcd. The first hosts run the control etcd.",
            show_default="every host, or 3 with --data-groups",
        ),
    ] = None,
    fleet: Annotated[
        Path | None, typer.Option(help="Issue a credential for each loop of this fleet.")
    ] = None,
    quota_mib: Annotated[int, typer.Option(min=16, help="The size limit of each etcd's database.")] = 8192,
    speed: Annotated[float, typer.Option(help="Plant seconds per second. For simulated plants only.")] = 1.0,
    authority: Annotated[
        Path | None, typer.Option(help="Reuse the keys in an earlier cluster's authority directory.")
    ] = None,
    etcd_endpoints: Annotated[
        list[str] | None,
        typer.Option("--etcd-endpoint", help="The URL of an existing etcd member; repeatable."),
    ] = None,
    etcd_ca_file: Annotated[Path | None, typer.Option(help="The existing etcd's CA certificate.")] = None,
    etcd_certificate_file: Annotated[Path | None, typer.Option(help="A client certificate for it.")] = None,
    etcd_key_file: Annotated[Path | None, typer.Option(help="The client certificate's key.")] = None,
    alertmanager_urls: Annotated[
        list[str] | None,
        typer.Option("--alertmanager-url", help="An Alertmanager for harmful couplings; repeatable."),
    ] = None,
) -> None:
    """Write a cluster's configuration, certificates and credentials."""
    from msgspec import UNSET

    from vantra.api.settings import AlertmanagerSettings, TlsFiles
    from vantra.cluster.config import ClusterConfig, ExternalEtcd
    from vantra.cluster.initialization import initialize_cluster, parse_addresses, read_cluster_id
    from vantra.cluster.member_layout import assign_data_groups, select_member_count
    from vantra.fleet.loading import load_fleet

    tls_paths = [str(path) for path in (etcd_ca_file, etcd_certificate_file, etcd_key_file) if path]
    if tls_paths and (len(tls_paths) != 3 or not etcd_endpoints):
        raise CommandError(
            "--etcd-ca-file, --etcd-certificate-file and --etcd-key-file need each other and --etcd-endpoint"
        )
    if etcd_endpoints and (data_groups or etcd_members):
        raise CommandError("--data-groups and --etcd-members cannot be combined with --etcd-endpoint")
    etcd_tls = TlsFiles(*tls_paths) if tls_paths else None
    with _convert_errors(ValueError):
        nodes = parse_addresses(hosts or ["127.0.0.1"] * 3, port)
        member_count = select_member_count(len(nodes), data_groups, etcd_members)
        cluster = ClusterConfig(
            id=read_cluster_id(authority) if authority else secrets.token_hex(8),
            nodes=nodes[:member_count],
            data_groups=assign_data_groups(nodes, member_count, data_groups) or UNSET,
            speed=speed,
            quota_bytes=quota_mib * 1024**2,
            external_etcd=ExternalEtcd(tuple(etcd_endpoints), etcd_tls) if etcd_endpoints else None,
            alertmanager=AlertmanagerSettings(tuple(alertmanager_urls)) if alertmanager_urls else UNSET,
        )
        loop_ids = [loop.id for loop in load_fleet(fleet).loops] if fleet else []
        initialize_cluster(
            directory,
            cluster,
            loop_ids=loop_ids,
            authority_directory=authority,
            host_aliases=aliases or (),
            other_nodes=nodes[member_count:],
        )
    print("Copy each node's directory to its host, and start all of them:")
    for node in nodes:
        print(f"  vantra node {shlex.quote(str(directory / node.name))}  # {cluster.format_api_url(node)}")
    for index, group in enumerate(cluster.groups):
        members = (f"{x.name} (ports {x.etcd_client_port} to {x.recovery_port})" for x in group.members)
        print(f"Data group {index}: {', '.join(members)}")
    print(f"Configure the CLI:\n  . {shlex.quote(str(directory.absolute() / 'client/operator.env'))}")
    if loop_ids:
        print(f"Credentials of {len(loop_ids)} loops: {directory / 'client/loop-credentials.json'}")
    print(f"Keep {directory / 'authority'} private: its keys issue certificates and credentials.")


def run_node(
    node_directory: NodeDirectory,
    data_directory: DataDirectory = None,
    workers: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=256,
            help="Coordinator processes; 0 runs only the etcd member.",
            show_default="half of the cores, at most 4",
        ),
    ] = None,
    assume_lost: Annotated[
        list[str] | None,
        typer.Option(
            help="Recover the quorum, or upgrade, without this unreachable node. "
            "This asserts that no other node's disk was rolled back."
        ),
    ] = None,
    new_signing_key: Annotated[
        bool,
        typer.Option(
            "--new-signing-key",
            help="Replace the cluster's signing key with this node's, "
            "although its certificate or data directory is new.",
        ),
    ] = False,
) -> None:
    """Run a coordinator node and its etcd members."""
    import asyncio

    from vantra.api.logs import configure_logging
    from vantra.cluster import node
    from vantra.cluster.config import load_node_config

    with _convert_errors():
        config = load_node_config(node_directory, data_directory)
        configure_logging(node=config.name)
        asyncio.run(node.run_node(config, workers, assume_lost or (), new_signing_key))


def run_backup(
    node_directory: NodeDirectory,
    backup_file: Annotated[Path, typer.Argument(help="The file to create.")],
    offline: Annotated[
        bool, typer.Option("--offline", help="Read this stopped node's disk, after the others' were lost.")
    ] = False,
    data_directory: DataDirectory = None,
) -> None:
    """Save a consistent copy of everything that the cluster stores."""
    import asyncio

    from vantra.cluster.config import load_node_config
    from vantra.cluster.disaster_recovery import back_up_cluster, back_up_stopped_member

    async def back_up_until_terminated() -> int:
        """SIGTERM cancels the backup, which deletes its temporary files."""
        config = load_node_config(node_directory, data_directory)
        task = asyncio.create_task(
            (back_up_stopped_member if offline else back_up_cluster)(config, backup_file)
        )
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        await asyncio.wait([task])
        if task.cancelled():
            raise CommandError(f"terminated; {backup_file} was not written")
        return task.result()

    with _convert_errors():
        key_count = asyncio.run(back_up_until_terminated())
    print(f"Saved {key_count} keys to {backup_file}.")


def run_restore(
    node_directory: NodeDirectory,
    backup_file: Annotated[Path, typer.Argument(help="A file from `vantra backup`.")],
    credentials: Annotated[
        CredentialPolicy,
        typer.Option(
            help="`replace` invalidates every credential. "
            "Use `keep` only if none was revoked after the backup, because those would be valid again."
        ),
    ],
    data_directory: DataDirectory = None,
) -> None:
    """Restore a backup into a stopped, empty cluster. Run it on one node."""
    import asyncio

    from vantra.cluster.config import SIGNING_KEY_FILE, load_node_config
    from vantra.cluster.disaster_recovery import restore_cluster

    keep_credentials = credentials is CredentialPolicy.KEEP
    with _convert_errors():
        config = load_node_config(node_directory, data_directory)
        key_count = asyncio.run(restore_cluster(config, backup_file, keep_credentials=keep_credentials))
    if config.cluster.external_etcd:
        print(f"Restored {key_count} keys. Start the nodes.")
    else:
        print(f"Staged {key_count} keys. Start this node, and every other node with an empty data directory.")
    print("The cluster starts a new token epoch with every resource quarantined.")
    if keep_credentials:
        print("Repeat the emergency stops and revocations that were made after the backup.")
    else:
        key_path = node_directory / SIGNING_KEY_FILE
        print(f"Every credential is now invalid. Before starting, copy the new {key_path}")
        print(
            "to the other nodes and to authority/. Then get an operator credential, and reissue the others:"
        )
        print(f"  vantra credentials recover NAME --signing-key-file {shlex.quote(str(key_path))}")


@contextmanager
def _convert_errors(*additional_types: type[Exception]) -> Iterator[None]:
    from vantra.cluster.errors import ClusterError
    from vantra.store.interface import StoreError

    error_types: tuple[type[Exception], ...] = (ClusterError, StoreError, *additional_types)
    try:
        yield
    except error_types as error:
        raise CommandError(str(error)) from error
