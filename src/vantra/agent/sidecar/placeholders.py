"""The placeholder `{NAME}`, which stands for a parameter's value in a target."""

import re
from collections.abc import Collection, Mapping, Sequence

from vantra.agent.actuation import WriteRejectedError

# A word in braces, with any format specification. It excludes a shell's `${NAME}` and a template's `{{end}}`.
_PLACEHOLDER_PATTERN = re.compile(r"(?<![$%{])\{\s*(?:\w[\w.-]*(?::[\d.]*[defg]?)?)\s*\}")


def _replace_placeholders(template: str, values: Mapping[str, float]) -> str:
    for name, value in values.items():
        template = template.replace(f"{{{name}}}", repr(value))
    return template


def fill_placeholders(template: str, values: Mapping[str, float]) -> str:
    """Raises `WriteRejectedError` if `values` lacks a parameter of `template`."""
    filled = _replace_placeholders(template, values)
    if match := _PLACEHOLDER_PATTERN.search(filled):
        raise WriteRejectedError(
            f"the target has the placeholder {match[0]}, but the write has only {sorted(values)}: "
            "declare the same parameters in the fleet and in the sidecar's limits"
        )
    return filled


def _find_malformed_placeholder(template: str, names: Collection[str]) -> re.Match[str] | None:
    """Find a parameter's name in another template syntax, or with one brace."""
    for name in map(re.escape, names):
        foreign = rf"\$\{{{name}\}}|\{{\{{\s*\.?{name}\s*\}}\}}|%\({name}\)"
        # A script may use these, but not an argument that is one word.
        incomplete = "" if " " in template else rf"|[{{$]{name}$|(?<![\w{{.-]){name}\}}$"
        if match := re.search(foreign + incomplete, template):
            return match
    return None


def validate_placeholders(
    field: str, templates: Sequence[str], names: Collection[str], has_json: bool
) -> None:
    """Raise `ValueError` if a value may not reach the actuator, so that a push would move nothing.

    A target that `has_json` with all values may have no placeholder at all.
    """
    for template in templates:
        filled = _replace_placeholders(template, dict.fromkeys(names, 0))
        if match := _find_malformed_placeholder(template, names) or _PLACEHOLDER_PATTERN.search(filled):
            expected = ", ".join(f"{{{name}}}" for name in names)
            raise ValueError(
                f"{field} has the unknown placeholder {match[0]}; it may have {expected or 'none'}. "
                "If the braces are literal, move them into a script"
            )
    missing = [name for name in names if not any(f"{{{name}}}" in template for template in templates)]
    if missing and not (has_json and len(missing) == len(names)):
        raise ValueError(f"{field} has no placeholder for the parameters {missing}")
