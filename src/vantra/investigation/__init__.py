"""The search for the neighbors that harm one receiver. Start at `search.py`."""
