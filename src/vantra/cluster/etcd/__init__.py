"""A node's etcd member: its executable, membership, log and recovery."""
