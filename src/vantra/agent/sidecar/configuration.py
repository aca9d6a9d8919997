"""The sidecar's configuration file. See docs/sidecar.md."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from vantra.agent.endpoints import is_loopback_host
from vantra.fleet.yaml_document import parse_yaml

Seconds = Annotated[float, msgspec.Meta(gt=0, le=86_400)]
Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[^/\s]")]


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class HttpSource(_Section, frozen=True):
    url: Url
    # An RFC 6901 pointer into the JSON response. Empty if the response is the number itself.
    pointer: Annotated[str, msgspec.Meta(pattern="^(/|$)")] = ""
    headers: dict[str, str] = msgspec.field(default_factory=dict)
    timeout_seconds: Seconds = 5.0


class PrometheusSource(_Section, frozen=True):
    url: Url
    query: str
    max_age_seconds: Seconds = 30.0
    headers: dict[str, str] = msgspec.field(default_factory=dict)
    timeout_seconds: Seconds = 5.0


class Source(_Section, frozen=True):
    http: HttpSource | None = None
    prometheus: PrometheusSource | None = None

    def __post_init__(self) -> None:
        if (self.http is None) == (self.prometheus is None):
            raise ValueError("exactly one of `http` and `prometheus` must be set")


class HttpTarget(_Section, frozen=True):
    url: Url
    method: Literal["POST", "PUT", "PATCH"] = "POST"
    headers: dict[str, str] = msgspec.field(default_factory=dict)


class Target(_Section, frozen=True):
    http: HttpTarget | None = None
    command: tuple[str, ...] = ()
    timeout_seconds: Seconds = 30.0

    def __post_init__(self) -> None:
        if (self.http is None) == (not self.command):
            raise ValueError("exactly one of `http` and `command` must be set")


class SidecarConfiguration(_Section, frozen=True):
    """Relative paths, and `apply.command`, use the directory of the configuration file."""

    loop: str
    channels: dict[str, Source] = msgspec.field(default_factory=dict)
    apply: Target | None = None
    read_parameters: dict[str, Source] = msgspec.field(default_factory=dict)
    limits: dict[str, tuple[float, float]] = msgspec.field(default_factory=dict)
    max_hold_seconds: float | None = None
    max_apply_seconds: float | None = None
    endpoints: tuple[str, ...] = ()
    credential_file: str | None = None
    ca_file: str | None = None
    state_directory: str | None = None
    listen_host: str = "127.0.0.1"
    listen_port: Annotated[int, msgspec.Meta(ge=0, le=65_535)] = 7480
    api_key_file: str | None = None

    def __post_init__(self) -> None:
        if self.apply and not self.limits:
            raise ValueError("`apply` requires `limits`, with [minimum, maximum] for each parameter")
        if not is_loopback_host(self.listen_host):
            raise ValueError(f"listen_host must be a loopback address, got {self.listen_host!r}")


def load_configuration(path: Path) -> SidecarConfiguration:
    """Read a YAML or JSON file. Raises `ValueError` if it is invalid."""
    try:
        return msgspec.convert(parse_yaml(path.read_text("utf-8")), SidecarConfiguration, strict=False)
    except (ValueError, msgspec.ValidationError) as error:
        raise ValueError(f"{path}: {error}") from error
