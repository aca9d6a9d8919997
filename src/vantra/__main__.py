"""Entry point of `python -m vantra`."""

import importlib.util

if importlib.util.find_spec("vantra.cli.main"):
    from vantra.cli.main import main
else:  # The wheel `vantra_agent` has only `vantra agent`.
    from vantra.cli.agent import main

if __name__ == "__main__":
    main()
