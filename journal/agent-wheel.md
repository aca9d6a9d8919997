# The agent's wheel

**Problem.** A tuner installed 526 MB to import 21 MB. `pip install .` and a git URL must keep installing everything, with
no package of ours on an index.

| layout | result |
| --- | --- |
| `vantra` depends on `vantra_agent` | Not built: pip would look for the dependency on an index. |
| Both wheels write `vantra/` | Not built: uninstalling one deletes the other's modules. |
| `vantra_agent/vantra/`, loaded by a module `vantra.py` | Chosen. Python prefers a package to a module of the same name, so the full wheel wins. |

A `.pth` file lets type checkers find the package. It cannot replace the module, because directories on `PYTHONPATH` ignore it.

Both wheels own the launcher `bin/vantra`, and pip removes it with either. Another name for the agent's launcher would avoid that,
but would change the command of every sidecar and watchdog for the sake of a rare case.

| command line | installed size |
| --- | --- |
| typer 0.37, which brings pydantic, rich and pygments | 44 MB |
| argparse, for `vantra agent` in both wheels | 19 MB |
