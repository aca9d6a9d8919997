"""The independent rules that precede a clearance. See `interface` and `combination`."""
