"""The independent rules that precede a clearance. See `interface`; `updates.combination` combines them."""
