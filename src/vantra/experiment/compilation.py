"""Just-in-time compilation of numeric kernels."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar, cast

import numba
from numba import types
from numba.core.caching import FunctionCache
from numba.extending import intrinsic, models, register_model

Kernel = TypeVar("Kernel", bound=Callable[..., Any])
Value = TypeVar("Value")

_OPTIONS: dict[str, Any] = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True}


class _RecoveringCache(FunctionCache):
    """Numba renames its files without an fsync, so a power loss can leave them empty or truncated."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            return super().load_overload(sig, target_context)  # type: ignore[no-untyped-call]
        except Exception:  # Unpickling a damaged file can raise any exception.
            with suppress(OSError):
                self.flush()  # type: ignore[no-untyped-call]
            return None

    def save_overload(self, sig: Any, data: Any) -> None:
        with suppress(Exception):  # The disk is full, or a damaged index could not be replaced.
            super().save_overload(sig, data)  # type: ignore[no-untyped-call]


def compile_kernel(function: Kernel) -> Kernel:
    """Compile `function` on first use. The result releases the GIL, and is cached if a directory is writable.

    Numba invalidates its cache only when the kernel's own file changes, so a kernel must not call
    kernels, or use tuples or constants, that another file can change.
    """
    kernel: Any = numba.njit(**_OPTIONS)(function)
    with suppress(RuntimeError):  # Numba found no writable cache directory.
        kernel._cache = _RecoveringCache(function)  # type: ignore[no-untyped-call]
    return cast(Kernel, kernel)


def compile_subroutine(function: Kernel) -> Kernel:
    """Compile a function that is inlined into kernels. Python must not call it."""
    options: dict[str, Any] = {**_OPTIONS, "no_cpython_wrapper": True, "forceinline": True}
    return cast(Kernel, numba.njit(**options)(function))


class _BorrowedArray(types.Array):
    """An array whose memory the kernel's caller keeps alive."""


@register_model(_BorrowedArray)
class _BorrowedArrayModel(models.ArrayModel):
    def traverse(self, builder: Any) -> list[Any]:
        return []  # No member has a reference count.


def _convert_to_borrowed(value_type: Any) -> Any:
    if isinstance(value_type, types.Array):
        name = f"borrowed {value_type}"
        return _BorrowedArray(
            value_type.dtype,
            value_type.ndim,
            value_type.layout,
            not value_type.mutable,
            name,
            value_type.aligned,
        )
    tuple_type: Any = types.BaseTuple
    if isinstance(value_type, tuple_type):
        item_types = [_convert_to_borrowed(item_type) for item_type in value_type]
        return tuple_type.from_types(item_types, getattr(value_type, "instance_class", None))
    return value_type


def _define_borrow(typing_context: Any, value_type: Any) -> Any:
    return _convert_to_borrowed(value_type)(value_type), lambda context, builder, signature, values: values[0]


# In a kernel, returns an argument or a nested tuple of them with arrays that are not reference counted.
# Otherwise each call of a subroutine updates every count atomically. The kernel must not return them.
borrow_arrays: Callable[[Value], Value] = cast(Any, intrinsic(_define_borrow))
