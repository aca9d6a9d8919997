"""Write a new cluster's configuration, certificates and credentials."""

import ipaddress
import itertools
import re
import shlex
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from vantra.agent.endpoints import is_loopback_host
from vantra.api.credentials import Role, generate_signing_key, issue_credential
from vantra.api.settings import TlsFiles
from vantra.cluster.certificates import KeyPair, create_authority, get_cluster_id, issue_node_certificate
from vantra.cluster.config import (
    CA_FILE,
    CERTIFICATE_FILE,
    CONFIG_FILE,
    KEY_FILE,
    SIGNING_KEY_FILE,
    ClusterConfig,
    ExternalEtcd,
    NodeAddress,
    NodeConfig,
    NodeSettings,
    create_mutual_context,
    load_node_config,
)
from vantra.cluster.errors import ClusterError
from vantra.files import write_atomically

PORTS_PER_NODE = 4
AUTHORITY_DIRECTORY = "authority"
CLIENT_DIRECTORY = "client"
CA_KEY_FILE = "ca.key"
EXTERNAL_TLS_FILES = ("etcd-ca.pem", "etcd-client.pem", "etcd-client.key")

_ADDRESS_PATTERN = re.compile(
    r"(?:\[(?P<ipv6>[0-9a-f:.]+)\]|(?P<host>[a-z0-9][a-z0-9._-]{0,252}))(?::(?P<port>[0-9]{1,5}))?"
)


def parse_addresses(
    hosts: Sequence[str], default_port: int, existing_nodes: Collection[NodeAddress] = ()
) -> tuple[NodeAddress, ...]:
    """Parse `HOST[:PORT]` values. A repeated host without a port gets the next free block of ports."""
    addresses = []
    used_ports: dict[str, set[int]] = {}
    for node in existing_nodes:
        used_ports.setdefault(node.host, set()).update(msgspec.structs.astuple(node)[-PORTS_PER_NODE:])
    taken_names = {node.name for node in existing_nodes}
    names = (name for number in itertools.count() if (name := f"node-{number}") not in taken_names)
    for index, value in enumerate(hosts):
        if "@" in value or "?" in value:
            raise ClusterError(f"host {index + 1} must have no user, password or query")
        match = _ADDRESS_PATTERN.fullmatch(value.lower())
        if match is None or (host := match["ipv6"] or match["host"]) in ("0.0.0.0", "::"):
            raise ClusterError(f"host must be a reachable HOST, HOST:PORT or [IPV6]:PORT, got {value!r}")
        used = used_ports.setdefault(host, set())
        first_port = int(match["port"]) if match["port"] else max(used, default=default_port - 1) + 1
        ports = range(first_port, first_port + PORTS_PER_NODE)
        if first_port < 1 or ports[-1] > 65535 or used.intersection(ports):
            raise ClusterError(
                f"host {value!r} needs ports {first_port} to {ports[-1]}, "
                "which must be within 1 to 65535 and distinct from the other nodes' ports"
            )
        used.update(ports)
        addresses.append(NodeAddress(next(names), host, *ports))
    return tuple(addresses)


def read_cluster_id(authority_directory: Path) -> str:
    return get_cluster_id((authority_directory / CA_FILE).read_bytes())


def initialize_cluster(
    directory: Path,
    cluster: ClusterConfig,
    *,
    loop_ids: Sequence[str] = (),
    authority_directory: Path | None = None,
    host_aliases: Sequence[str] = (),
    other_nodes: Sequence[NodeAddress] = (),
) -> list[NodeConfig]:
    """Fill the empty `directory`.

    `authority_directory` supplies an earlier cluster's keys. Every certificate also covers `host_aliases`.
    `other_nodes` have no member of the control etcd.
    """
    nodes = [*cluster.nodes, *other_nodes]
    for node in other_nodes:
        validate_host_scope(node, cluster)
    directory = directory.resolve()
    if directory.exists() and any(directory.iterdir()):
        raise ClusterError(f"directory {directory} is not empty; its keys and data are never overwritten")
    if authority_directory:
        authority = KeyPair(*((authority_directory / name).read_bytes() for name in (CA_FILE, CA_KEY_FILE)))
        signing_key = (authority_directory / SIGNING_KEY_FILE).read_text().strip()
    else:
        authority, signing_key = create_authority(cluster.id), generate_signing_key()
    common_files = {CA_FILE: authority.certificate_pem, SIGNING_KEY_FILE: f"{signing_key}\n".encode()}
    urls = [cluster.format_api_url(node) for node in nodes]
    client_files = _render_client_files(directory / CLIENT_DIRECTORY, urls, signing_key, loop_ids)
    contents = {
        AUTHORITY_DIRECTORY: common_files | {CA_KEY_FILE: authority.key_pem},
        CLIENT_DIRECTORY: client_files | {CA_FILE: authority.certificate_pem},
    }
    if external := cluster.external_etcd:
        _validate_external_etcd(external)
        if external.tls:
            for name, path in zip(EXTERNAL_TLS_FILES, msgspec.structs.astuple(external.tls), strict=True):
                common_files[name] = Path(path).read_bytes()
            copied = ExternalEtcd(external.endpoints, TlsFiles(*EXTERNAL_TLS_FILES))
            cluster = msgspec.structs.replace(cluster, external_etcd=copied)
    for node in nodes:
        key_pair = issue_node_certificate(authority, node.name, [node.host, *host_aliases])
        contents[node.name] = common_files | render_node_files(node, cluster, key_pair)

    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
        for name, files in contents.items():
            Path(staging_directory, name).mkdir(mode=0o700)
            for file_name, data in files.items():
                write_atomically(Path(staging_directory, name, file_name), data)
        for name in contents:
            Path(staging_directory, name).rename(directory / name)
    write_atomically(directory / ".gitignore", b"*\n")
    return [load_node_config(directory / node.name) for node in nodes]


def validate_host_scope(node: NodeAddress, cluster: ClusterConfig) -> None:
    """`cluster.nodes` decide whether the API has TLS."""
    if is_loopback_host(node.host) == cluster.has_api_tls:
        raise ClusterError(
            f"host {node.host!r} must {'not ' * cluster.has_api_tls}be a loopback address, "
            f"like {cluster.nodes[0].host!r} of {cluster.nodes[0].name}"
        )


def render_node_files(node: NodeAddress, cluster: ClusterConfig, key_pair: KeyPair) -> dict[str, bytes]:
    if is_loopback_host(node.host):
        listen_host = "127.0.0.1" if node.host == "localhost" else str(ipaddress.ip_address(node.host))
    else:
        listen_host = "::" if ":" in node.host else "0.0.0.0"
    address = msgspec.UNSET if node in cluster.nodes else node
    settings = NodeSettings(name=node.name, listen_host=listen_host, address=address, cluster=cluster)
    return {
        CONFIG_FILE: msgspec.json.format(msgspec.json.encode(settings)) + b"\n",
        CERTIFICATE_FILE: key_pair.certificate_pem,
        KEY_FILE: key_pair.key_pem,
    }


def _render_client_files(
    directory: Path, urls: Sequence[str], signing_key: str, loop_ids: Sequence[str]
) -> dict[str, bytes]:
    files = {}
    for role in (Role.OPERATOR, Role.READER):
        variables = {
            "VANTRA_ENDPOINTS": ",".join(urls),
            "VANTRA_CREDENTIAL_FILE": str(directory / f"{role}.credential"),
            "VANTRA_CA_FILE": str(directory / CA_FILE),
        }
        lines = [f"export {name}={shlex.quote(value)}\n" for name, value in variables.items()]
        files[f"{role}.env"] = "".join(lines).encode()
        files[f"{role}.credential"] = f"{issue_credential(signing_key, role, role.value)}\n".encode()
    if loop_ids:
        credentials = {loop_id: issue_credential(signing_key, Role.LOOP, loop_id) for loop_id in loop_ids}
        files["loop-credentials.json"] = msgspec.json.format(msgspec.json.encode(credentials)) + b"\n"
    return files


def _validate_external_etcd(external: ExternalEtcd) -> None:
    for endpoint in external.endpoints:
        url = urlsplit(endpoint)
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ClusterError(f"etcd endpoint must be an http or https URL, got {endpoint!r}")
        if not is_loopback_host(url.hostname) and (url.scheme != "https" or external.tls is None):
            raise ClusterError(
                f"etcd endpoint {endpoint!r} is not on loopback, so it needs https and "
                "--etcd-ca-file, --etcd-certificate-file and --etcd-key-file"
            )
    if external.tls:
        try:
            create_mutual_context(external.tls)
        except OSError as error:
            raise ClusterError(f"cannot load the etcd TLS files {external.tls}: {error}") from error
