"""The sidecar's configuration file. See docs/sidecar.md."""

from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from yarl import URL

from vantra.agent.endpoints import is_loopback_host
from vantra.agent.sidecar.placeholders import validate_placeholders
from vantra.agent.sidecar.promql import list_selectors
from vantra.documents.loading import load_document

Seconds = Annotated[float, msgspec.Meta(gt=0, le=86_400)]


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class HttpEndpoint(_Section, frozen=True, kw_only=True):
    url: str
    headers: dict[str, str] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        try:
            url = URL(self.url)
            is_valid = url.scheme in ("http", "https") and url.host and url.port
        except ValueError:
            is_valid = False
        if not is_valid:  # The message omits the URL, because its password cannot be located.
            raise ValueError(
                "url must have the form http[s]://[USER:PASSWORD@]HOST[:PORT]/PATH, "
                "with the special characters of USER and PASSWORD percent-encoded"
            )


class HttpSource(HttpEndpoint, frozen=True):
    # An RFC 6901 pointer into the JSON response. Empty if the response is the number itself.
    pointer: str = ""
    timeout_seconds: Seconds = 5.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.pointer[:1] not in ("", "/"):
            raise ValueError(f"pointer must start with '/', got {self.pointer!r}")


class PrometheusSource(HttpEndpoint, frozen=True):
    query: str
    max_age_seconds: Seconds | None = None  # None derives it from the scrape interval.
    timeout_seconds: Seconds = 5.0

    def __post_init__(self) -> None:
        super().__post_init__()
        list_selectors(self.query)


class Source(_Section, frozen=True):
    http: HttpSource | None = None
    prometheus: PrometheusSource | None = None

    def __post_init__(self) -> None:
        if (self.http is None) == (self.prometheus is None):
            raise ValueError("exactly one of `http` and `prometheus` must be set")


class HttpTarget(HttpEndpoint, frozen=True):
    method: Literal["POST", "PUT", "PATCH"] = "POST"
    body: str | None = None  # Replaces the JSON object of the values.


class Target(_Section, frozen=True):
    http: HttpTarget | None = None
    command: tuple[str, ...] = ()
    timeout_seconds: Seconds = 30.0

    def __post_init__(self) -> None:
        if (self.http is None) == (not self.command):
            raise ValueError("exactly one of `http` and `command` must be set")

    def validate_parameters(self, field: str, names: Collection[str]) -> None:
        if self.http:
            templates = [self.http.url, self.http.body or ""]
            validate_placeholders(f"{field}.http", templates, names, has_json=self.http.body is None)
        else:
            validate_placeholders(f"{field}.command", self.command, names, has_json=True)


class SidecarConfiguration(_Section, frozen=True):
    """Relative paths, and `apply.command`, use the directory of the configuration file."""

    loop: str
    channels: dict[str, Source] = msgspec.field(default_factory=dict)
    apply: Target | None = None
    read_parameters: dict[str, Source] = msgspec.field(default_factory=dict)
    limits: dict[str, tuple[float, float]] = msgspec.field(default_factory=dict)
    steps: dict[str, float] = msgspec.field(default_factory=dict)
    pause_controller: Target | None = None
    resume_controller: Target | None = None
    reports_trials: bool = True
    reports_objective: bool = True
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
        if self.apply:
            self.apply.validate_parameters("apply", self.limits)
            if self.read_parameters and (missing := sorted(self.limits.keys() - self.read_parameters.keys())):
                raise ValueError(f"read_parameters has no source for the parameters {missing}")
        if unknown := sorted(self.steps.keys() - self.limits.keys()):
            raise ValueError(f"steps has the parameters {unknown}, which are not in `limits`")
        for field in ("pause_controller", "resume_controller"):
            if hook := getattr(self, field):
                hook.validate_parameters(field, ())
        if not is_loopback_host(self.listen_host):
            raise ValueError(f"listen_host must be a loopback address, got {self.listen_host!r}")


def load_configuration(path: Path) -> SidecarConfiguration:
    return load_document(path, SidecarConfiguration, "configuration", has_secrets=True)
