"""Just-in-time compilation of numeric kernels."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Kernel = TypeVar("Kernel", bound=Callable[..., Any])


_OPTIONS: dict[str, Any] = {"cache": True, "nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True}


def compile_kernel(function: Kernel) -> Kernel:
    """Compile `function` on first use. The result is cached on disk and releases the GIL.

    Numba invalidates its cache only when the kernel's own file changes, so a kernel must not call
    kernels, or use tuples or constants, that another file can change.
    """
    return cast(Kernel, numba.njit(**_OPTIONS)(function))


def compile_in_place_kernel(function: Kernel) -> Kernel:
    """Compile a kernel that allocates nothing, without the reference counting of its array arguments."""
    options: dict[str, Any] = {**_OPTIONS, "_nrt": False}
    return cast(Kernel, numba.njit(**options)(function))


def compile_subroutine(function: Kernel) -> Kernel:
    """Compile a function that is inlined into in-place kernels. Python must not call it."""
    options: dict[str, Any] = {**_OPTIONS, "_nrt": False, "cache": False}
    options.update(no_cpython_wrapper=True, forceinline=True)
    return cast(Kernel, numba.njit(**options)(function))
