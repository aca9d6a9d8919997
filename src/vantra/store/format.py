"""The version of the stored format.

Format 2 keeps trial logs out of etcd. It starts once every node is of a release that reads it, and from
then on a release of format 1 refuses to start. Both formats use the record encoding of `codec`.
"""

FORMAT_KEY = "format"
FORMAT_VERSION = 2
FORMAT_VALUE = b"%d" % FORMAT_VERSION
FIRST_FORMAT_VALUE = b"1"
# Exists while every node is known to be of a release with further default probes and with agents' hold caps.
EXTENDED_FORMAT_KEY = FORMAT_KEY + "/extended"
RESTORING = b"restoring"  # The value of `FORMAT_KEY` until a restore is complete.
# By node name: renewed by an upgraded node that has no worker, and so no heartbeat, while the store has
# format 1 or lacks `EXTENDED_FORMAT_KEY`.
UPGRADED_NODE_PREFIX = "cluster/upgraded/"
UPGRADE_RENEWAL_SECONDS = 1.0  # Event-loop time.
# Nodes of format 1 save readings below this prefix.
FORMAT_1_EVIDENCE_PREFIX = "evidence/"
