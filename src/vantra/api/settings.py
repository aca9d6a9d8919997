"""The settings of one server worker."""

import re
import ssl
from typing import Annotated

import msgspec

from vantra.agent.endpoints import is_loopback_host
from vantra.coordinator.membership.election import CoordinatorRole

_BASE_URL_PATTERN = re.compile(
    r"https?://([^\s/?#@]+@)?([\w.-]+|\[[\da-fA-F:.]+\])(:\d+)?(/[^\s?#@]*)?", re.ASCII
)


class TlsFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Paths of PEM files."""

    ca_file: str
    certificate_file: str
    key_file: str

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        context = ssl.create_default_context(purpose, cafile=self.ca_file)
        context.load_cert_chain(self.certificate_file, self.key_file)
        return context


class AlertmanagerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]  # May include a user and a password.
    ca_file: str | None = None  # None: the system's authorities.
    web_url: str = ""  # The base of links to the web map. A node's default is its own address.

    def __post_init__(self) -> None:
        names = {url: f"Alertmanager URL {index + 1}" for index, url in enumerate(self.urls)}
        for url, name in (names | {self.web_url: "web_url"} if self.web_url else names).items():
            if not _BASE_URL_PATTERN.fullmatch(url):  # The message omits `url`, which may have a password.
                raise ValueError(f"{name} must have the form http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH]")


class ServerSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    node_name: str
    worker_index: int = 0
    role: CoordinatorRole = CoordinatorRole.COMBINED
    host: str = "127.0.0.1"
    port: int
    api_url: str = ""  # As the agents dial it.
    signing_key: str
    can_replace_key: bool = False  # Whether `signing_key` may differ from the cluster's.
    # Durable, and shared by the workers of one node: local emergency stops and metrics.
    state_directory: str
    etcd_endpoints: tuple[str, ...]
    has_etcd_member: bool = False  # Whether the first endpoint is this node's own member.
    data_group_endpoints: tuple[tuple[str, ...], ...] = ()  # By group. They also use `etcd_tls`.
    local_group_indexes: tuple[int, ...] = ()  # The groups whose first endpoint is this node's own member.
    store_marker_file: str | None = None  # The worker does not use the store until this file exists.
    etcd_tls: TlsFiles | None = None
    etcd_progress_seconds: float = 600.0  # etcd's interval between progress notifications.
    # Required unless `host` is a loopback address. Its CA verifies `peer_urls`.
    tls: TlsFiles | None = None
    # The API addresses of the other nodes, to which emergency stops and evidence are sent.
    peer_urls: tuple[str, ...] = ()
    peer_names: tuple[str, ...] = ()  # In the order of `peer_urls`.
    cluster_id: str = ""
    alertmanager: AlertmanagerSettings | None = None
    speed: float = 1.0
    log_level: str = "INFO"

    def __post_init__(self) -> None:
        if self.tls is None and not is_loopback_host(self.host):
            raise ValueError(f"host={self.host!r} is not a loopback address, so tls is required")

    @property
    def ca_file(self) -> str | None:
        return self.tls.ca_file if self.tls else None

    @property
    def worker_id(self) -> str:
        return f"{self.node_name}.{self.worker_index}"
