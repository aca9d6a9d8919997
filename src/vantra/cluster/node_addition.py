"""Write the directories of coordinator-only nodes into the directory from `vantra init`."""

import re
import shlex
import tempfile
from collections.abc import Sequence
from pathlib import Path

from vantra.cluster.certificates import KeyPair, issue_node_certificate, list_certificate_hosts
from vantra.cluster.config import (
    CA_FILE,
    CERTIFICATE_FILE,
    CONFIG_FILE,
    SIGNING_KEY_FILE,
    NodeConfig,
    load_node_config,
)
from vantra.cluster.errors import ClusterError
from vantra.cluster.initialization import (
    AUTHORITY_DIRECTORY,
    CA_KEY_FILE,
    CLIENT_DIRECTORY,
    EXTERNAL_TLS_FILES,
    parse_addresses,
    render_node_files,
    validate_host_scope,
)
from vantra.files import write_atomically

_ENDPOINTS_LINE = re.compile(r"^export VANTRA_ENDPOINTS=(.*)$", re.MULTILINE)


def add_nodes(directory: Path, hosts: Sequence[str], default_port: int) -> list[NodeConfig]:
    """The new nodes get the settings and the aliases of the first node, and join the clients' endpoints."""
    configs = [load_node_config(path.parent) for path in sorted(directory.glob(f"node-*/{CONFIG_FILE}"))]
    authority_directory = directory / AUTHORITY_DIRECTORY
    if not configs or not authority_directory.is_dir():
        raise ClusterError(f"{directory} lacks {AUTHORITY_DIRECTORY}/ or node-N/ from `vantra init`")
    template, cluster = configs[0], configs[0].cluster
    addresses = parse_addresses(hosts, default_port, {*cluster.members, *(x.address for x in configs)})
    for address in addresses:
        validate_host_scope(address, cluster)
    authority = KeyPair(*((authority_directory / name).read_bytes() for name in (CA_FILE, CA_KEY_FILE)))
    files = {name: (authority_directory / name).read_bytes() for name in (CA_FILE, SIGNING_KEY_FILE)}
    if cluster.external_etcd and cluster.external_etcd.tls:
        files |= {name: (template.directory / name).read_bytes() for name in EXTERNAL_TLS_FILES}
    aliases = list_certificate_hosts((template.directory / CERTIFICATE_FILE).read_bytes())[1:]
    for address in addresses:
        key_pair = issue_node_certificate(authority, address.name, [address.host, *aliases])
        with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
            node_directory = Path(staging_directory, address.name)
            node_directory.mkdir(mode=0o700)
            for name, data in (files | render_node_files(address, cluster, key_pair)).items():
                write_atomically(node_directory / name, data)
            node_directory.rename(directory / address.name)
    for path in (directory / CLIENT_DIRECTORY).glob("*.env"):
        _append_endpoints(path, [cluster.format_api_url(address) for address in addresses])
    return [load_node_config(directory / address.name) for address in addresses]


def _append_endpoints(path: Path, urls: Sequence[str]) -> None:
    def extend_line(match: re.Match[str]) -> str:
        return f"export VANTRA_ENDPOINTS={shlex.quote(','.join([*shlex.split(match[1]), *urls]))}"

    write_atomically(path, _ENDPOINTS_LINE.sub(extend_line, path.read_text()).encode())
