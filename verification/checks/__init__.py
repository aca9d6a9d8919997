"""One function per promise. Each takes a `History` and yields a description of each violation."""
