"""Former location of `vantra.documents.errors`."""

from vantra.documents.errors import DocumentError as FleetError
from vantra.documents.errors import format_value, raise_problems

__all__ = ["FleetError", "format_value", "raise_problems"]
