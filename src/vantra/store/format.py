"""The version of the stored format. Every release refuses to start on a value that it does not know."""

FORMAT_KEY = "format"
FORMAT_VALUE = b"3"
EARLIER_FORMAT_VALUES = (b"1", b"2")  # `vantra.store.migrations` converts them.
RESTORING = b"restoring"  # The value until a restore is complete.
MIGRATING = b"migrating to 3 on node "  # With the node's name, the value until a migration is complete.
