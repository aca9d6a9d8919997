# Credentials

## Problem

Each of 40,000 loops needs its own credential, loops join at any time, and a node without quorum must still
authenticate an emergency stop.

## Options

Only the last was built, so the others have no measurements.

- **Hashed secrets in etcd.** A node that starts without quorum could authenticate nobody.
- **A secrets file on each node.** Every loop that joins would need an edit on every node.
- **Client certificates.** Awkward in browsers, and revocation needs a list anyway.
- **Credentials signed with one cluster key.** Issuing and verifying each take 8 µs and need no state.

We chose the signed credentials. The cost is that every node holds a key that can sign any role.

Revocation uses a generation number per subject instead of an issue time, because no wall clock is trusted.
Changes check it with a linearizable read; reads and agents use a watched copy.

## What went wrong

- With no list of subjects, `vantra credentials revoke loop typo` reported success and left the real credential
  valid. The store now keeps subjects' names and refuses unknown ones. Issuing 40,000 credentials went from 4.9 s
  to 11.4 s (one run each, on a busy machine).
- A node that started without quorum accepted a stop and returned no unconfirmed loops, because it knew no loops.
  That read as "all confirmed". The answer now has `is_fleet_known`.
- We assumed that aiohttp sends a request once. A test that drops the connection showed a PUT delivered twice, so
  the client now prevents that retry.
- A restore made credentials valid again that had been revoked after the backup. No surviving state lists them, and
  always reissuing 40,000 credentials would prolong every recovery. So `vantra restore` requires a choice, and
  `replace` records the old key as retired, so that a node that was not given the new key cannot serve.

## Connection cost

One worker with 4,000 agent connections over TLS, on a machine at load average 70: 75 kB and 4.5 ms of CPU per
connection, 10% of a core for pings every 2.5 s, and 1.4 s until all had confirmed a stop.
