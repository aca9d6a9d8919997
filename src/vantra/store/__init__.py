"""The key-value interface, its back ends and the stored map."""
