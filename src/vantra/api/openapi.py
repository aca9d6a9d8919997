"""Generates the OpenAPI document from the route table."""

import importlib.metadata
import inspect
from collections.abc import Sequence
from typing import Any

import msgspec
from aiohttp import web

from vantra.api.errors import ErrorBody
from vantra.api.routing import Route
from vantra.protocol.messages import AGENT_PATH

Schema = dict[str, Any]

_ERROR_DESCRIPTION = (
    "400 invalid input, 401 missing or revoked credential, 403 wrong role or owner, 404 unknown id, "
    "409 conflicting state, 410 expired snapshot, 413 body too large, 503 no quorum, 507 store full."
)


def build_openapi_document(routes: Sequence[Route]) -> Schema:
    used_types = (used_type for route in routes for used_type in (route.input_type, route.output_type))
    types = [ErrorBody, *dict.fromkeys(t for t in used_types if t not in (None, web.StreamResponse))]
    references, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    # A missing reading is NaN, which is encoded as null.
    components["EvidenceTrace"]["properties"]["readings"]["items"] = {"type": ["number", "null"]}
    schemas = dict(zip(types, references, strict=True))
    paths: dict[str, Schema] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _build_operation(route, schemas, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Vantra", "version": importlib.metadata.version("vantra")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _build_operation(route: Route, schemas: dict[Any, Schema], components: dict[str, Schema]) -> Schema:
    summary, _, details = (inspect.getdoc(route.handler) or "").partition("\n\n")
    roles = f"Role: {' or '.join(route.roles)}." if route.roles else "Needs no credential."
    if route.serves_owners:
        roles += " A credential with an owner is limited to that owner's loops."
    operation: Schema = {
        "operationId": route.handler.__name__,
        "summary": summary,
        "description": f"{details}\n\n{roles}".strip(),
        "security": [{"bearer": []}] if route.roles else [],
        "responses": {
            **_build_success_response(route, schemas),
            "default": {"description": _ERROR_DESCRIPTION, "content": _wrap_json(schemas[ErrorBody])},
        },
    }
    if route.request_media_types:
        content: Schema = {media_type: {} for media_type in route.request_media_types}
        operation["requestBody"] = {"required": True, "content": content}
    if route.input_type is None:
        return operation
    reference = schemas[route.input_type]
    definition = components[reference["$ref"].rpartition("/")[2]]
    required_names = definition.get("required", ())
    if route.has_json_body:
        operation["requestBody"] = {"required": bool(required_names), "content": _wrap_json(reference)}
    else:
        operation["parameters"] = [
            {"name": name, "in": "query", "required": name in required_names, "schema": schema}
            for name, schema in definition["properties"].items()
        ]
    return operation


def _build_success_response(route: Route, schemas: dict[Any, Schema]) -> Schema:
    if route.path == AGENT_PATH:
        return {"101": {"description": "A WebSocket with one MessagePack value per binary frame."}}
    if route.output_type is web.StreamResponse:
        content: Schema = {media_type: {} for media_type in route.response_media_types}
    else:
        content = _wrap_json(schemas[route.output_type])
    return {"200": {"description": "Success.", "content": content}}


def _wrap_json(schema: Schema) -> Schema:
    return {"application/json": {"schema": schema}}
