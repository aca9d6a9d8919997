"""Election, leases, observation routing and I/O for the pure packages."""
