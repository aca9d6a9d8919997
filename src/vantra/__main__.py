"""Entry point of `python -m vantra`."""

from vantra.cli.main import main

if __name__ == "__main__":
    main()
