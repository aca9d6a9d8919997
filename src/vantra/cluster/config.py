"""A node's configuration directory, as written by `vantra init`."""

import ipaddress
import ssl
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from vantra.agent.endpoints import is_loopback_host
from vantra.api.settings import AlertmanagerSettings, TlsFiles
from vantra.cluster.errors import ClusterError
from vantra.documents.loading import load_document
from vantra.store.etcd import EtcdStore
from vantra.store.group_identity import open_group_stores
from vantra.store.interface import Store

CONFIG_FILE = "node.json"
CA_FILE = "ca.pem"
CERTIFICATE_FILE = "node.pem"
KEY_FILE = "node.key"
SIGNING_KEY_FILE = "signing.key"

DEFAULT_QUOTA_BYTES = 8 * 1024**3
MAX_SPEED = 10_000
MEMBER_COUNTS = (1, 3, 5, 7)
MAX_DATA_GROUP_COUNT = 32

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class NodeAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9-]*$")]
    host: str
    api_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port
    recovery_port: Port

    def format_url(self, port: int, *, has_tls: bool = True) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'https' if has_tls else 'http'}://{host}:{port}"

    @property
    def etcd_client_url(self) -> str:
        return self.format_url(self.etcd_client_port)

    @property
    def etcd_peer_url(self) -> str:
        return self.format_url(self.etcd_peer_port)


class DataGroup(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An etcd beside the control etcd. A member has its node's name, host and API port."""

    members: tuple[NodeAddress, ...]

    def __post_init__(self) -> None:
        names = [member.name for member in self.members]
        if len(names) not in MEMBER_COUNTS or len(set(names)) != len(names):
            raise ValueError(f"a data group needs one of {MEMBER_COUNTS} distinct members, got {names}")


class ExternalEtcd(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    endpoints: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    tls: TlsFiles | None = None  # Relative paths start at the configuration directory.

    def __post_init__(self) -> None:
        for index, endpoint in enumerate(self.endpoints):
            if "@" in endpoint or "?" in endpoint:  # Log messages name the endpoints.
                raise ValueError(f"etcd endpoint {index + 1} must have no user, password or query")


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The settings that are equal on all nodes."""

    id: str
    nodes: tuple[NodeAddress, ...]
    speed: float = 1.0
    quota_bytes: Annotated[int, msgspec.Meta(ge=1024**2)] = DEFAULT_QUOTA_BYTES
    external_etcd: ExternalEtcd | None = None
    alertmanager: AlertmanagerSettings | msgspec.UnsetType = msgspec.UNSET
    data_groups: tuple[DataGroup, ...] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if not 0 < self.speed <= MAX_SPEED:
            raise ValueError(f"speed must be above 0 and at most {MAX_SPEED}, got {self.speed}")
        if self.external_etcd is None and len(self.nodes) not in MEMBER_COUNTS:
            raise ValueError(
                f"the number of hosts must be one of {MEMBER_COUNTS}, got {len(self.nodes)}; "
                "choose the number of etcd members with --etcd-members"
            )
        if self.groups and self.external_etcd:
            raise ValueError("data groups need a control etcd that the nodes run, not an existing one")
        if len(self.groups) > MAX_DATA_GROUP_COUNT:
            raise ValueError(
                f"at most {MAX_DATA_GROUP_COUNT} data groups are allowed, got {len(self.groups)}"
            )

    @property
    def groups(self) -> tuple[DataGroup, ...]:
        return () if self.data_groups is msgspec.UNSET else self.data_groups

    @property
    def members(self) -> list[NodeAddress]:
        """Of the control etcd and of every data group."""
        return [*self.nodes, *(member for group in self.groups for member in group.members)]

    @property
    def has_api_tls(self) -> bool:
        return not all(is_loopback_host(node.host) for node in self.nodes)

    def format_api_url(self, node: NodeAddress) -> str:
        return node.format_url(node.api_port, has_tls=self.has_api_tls)


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of `node.json`."""

    format_version: Literal[1] = 1
    name: str
    listen_host: str
    worker_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None  # None: from the core count.
    min_free_bytes: Annotated[int, msgspec.Meta(ge=0)] = 256 * 1024**2
    address: NodeAddress | msgspec.UnsetType = msgspec.UNSET  # Only for a coordinator-only node.
    cluster: ClusterConfig

    def __post_init__(self) -> None:
        name_count = [node.name for node in self.cluster.nodes].count(self.name)
        if self.address is not msgspec.UNSET:
            if name_count or self.address.name != self.name:
                raise ValueError(f"name {self.name!r} must equal address.name, and not be in cluster.nodes")
        elif name_count != 1:
            raise ValueError(f"name {self.name!r} must occur exactly once in cluster.nodes")


class NodeConfig(msgspec.Struct, frozen=True):
    directory: Path
    data_directory: Path
    settings: NodeSettings
    group_index: int | None = None  # Set by `select_group`.

    @property
    def name(self) -> str:
        return self.settings.name

    @property
    def cluster(self) -> ClusterConfig:
        return self.settings.cluster

    @property
    def is_coordinator_only(self) -> bool:
        """Whether the node is not one of `cluster.nodes`. It may still have members of data groups."""
        return self.settings.address is not msgspec.UNSET

    @property
    def has_etcd_member(self) -> bool:
        return self.cluster.external_etcd is None and not self.is_coordinator_only

    @property
    def groups(self) -> list["NodeConfig"]:
        return [self.select_group(index) for index in range(len(self.cluster.groups))]

    @property
    def local_members(self) -> list["NodeConfig"]:
        """The configuration of each etcd in which this node has a member, the control etcd's first."""
        return [config for config in (self, *self.groups) if config.has_etcd_member]

    @property
    def etcd_name(self) -> str:
        return "the control etcd" if self.group_index is None else f"data group {self.group_index}"

    def select_group(self, index: int) -> "NodeConfig":
        """Return this node's configuration as if the data group were the cluster's only etcd.

        So everything that supervises, compacts or reads the control etcd applies to the group unchanged.
        """
        members, name = self.cluster.groups[index].members, f"group-{index}"
        cluster = replace(
            self.cluster, id=f"{self.cluster.id}-{name}", nodes=members, data_groups=msgspec.UNSET
        )
        address = msgspec.UNSET if any(x.name == self.name for x in members) else self.address
        settings = replace(self.settings, address=address, cluster=cluster)
        return NodeConfig(self.directory, self.data_directory / name, settings, index)

    @property
    def address(self) -> NodeAddress:
        if self.settings.address is not msgspec.UNSET:
            return self.settings.address
        return next(node for node in self.cluster.nodes if node.name == self.name)

    @property
    def bind_host(self) -> str:
        """`listen_host`, or "" for both families if the host is a name. etcd uses both for 0.0.0.0."""
        try:
            ipaddress.ip_address(self.address.host)
        except ValueError:
            return "" if self.settings.listen_host == "0.0.0.0" else self.settings.listen_host
        return self.settings.listen_host

    @property
    def peers(self) -> list[NodeAddress]:
        """The others of `cluster.nodes`, rotated so that the nodes fail over to different members."""
        if self.is_coordinator_only:
            index = int("0" + "".join(filter(str.isdigit, self.name))) % len(self.cluster.nodes)
            return [*self.cluster.nodes[index:], *self.cluster.nodes[:index]]
        index = self.cluster.nodes.index(self.address)
        return [*self.cluster.nodes[index + 1 :], *self.cluster.nodes[:index]]

    @property
    def tls(self) -> TlsFiles:
        return TlsFiles(*(str(self.directory / name) for name in (CA_FILE, CERTIFICATE_FILE, KEY_FILE)))

    @property
    def etcd_endpoints(self) -> tuple[str, ...]:
        if self.cluster.external_etcd:
            return self.cluster.external_etcd.endpoints
        members = self.peers if self.is_coordinator_only else [self.address, *self.peers]
        return tuple(node.etcd_client_url for node in members)

    @property
    def etcd_tls(self) -> TlsFiles | None:
        external = self.cluster.external_etcd
        if external is None:
            return self.tls
        if external.tls is None:
            return None
        return TlsFiles(*(str(self.directory / path) for path in msgspec.structs.astuple(external.tls)))

    @property
    def alertmanager(self) -> AlertmanagerSettings | None:
        if (settings := self.cluster.alertmanager) is msgspec.UNSET:
            return None
        ca_file = settings.ca_file and str(self.directory / settings.ca_file)
        return AlertmanagerSettings(
            settings.urls, ca_file, settings.web_url or self.cluster.format_api_url(self.address)
        )

    def read_signing_key(self) -> str:
        path = self.directory / SIGNING_KEY_FILE
        with suppress(UnicodeDecodeError):
            if "\0" not in (signing_key := path.read_text().strip()):
                return signing_key
        raise ClusterError(f"{path} is damaged; copy it from another node")

    def create_etcd_context(self) -> ssl.SSLContext | None:
        return create_mutual_context(self.etcd_tls) if self.etcd_tls else None

    def open_store(self) -> EtcdStore:
        return EtcdStore(self.etcd_endpoints, self.create_etcd_context())

    def open_group_stores(self, control: Store) -> list[EtcdStore]:
        endpoints = [group.etcd_endpoints for group in self.groups]
        return open_group_stores(control, endpoints, self.create_etcd_context())


def load_node_config(directory: Path, data_directory: Path | None = None) -> NodeConfig:
    path = directory / CONFIG_FILE
    if not path.exists():
        raise ClusterError(f"{path} does not exist; expected a node directory from `vantra init`")
    settings = load_document(path, NodeSettings, "node configuration", has_secrets=True)
    return NodeConfig(directory.absolute(), (data_directory or directory / "data").absolute(), settings)


def create_mutual_context(tls: TlsFiles, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
    """Return a context that presents the certificate of `tls` and requires one from the peer."""
    context = tls.create_context(purpose)
    context.verify_mode = ssl.CERT_REQUIRED
    return context
