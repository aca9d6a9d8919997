# Credentials by owner

[docs/teams.md](../docs/teams.md) describes the result.

## Problem

`--owner` prevented mistakes, but every operator credential could change every loop, and every reader saw the whole map. A tuner could not register itself without such a credential.

## Where the restriction is checked

| option | result |
| --- | --- |
| Filter every response by the loop ids in it | Counts, cursors, matrices and streamed exports would be wrong or leak, and a small team would page through the whole map. |
| A table of owners in the store | A node without a quorum could not authorize. |
| **The owner is signed into the credential, and each read takes a `Visibility`** | Pages and counts are exact. A route refuses such credentials unless it declares `serves_owners`, so a new route is closed. |

Concurrent reads of one URL share one result. That key now includes the visibility; without it, an owner could have received an operator's response.

## What needs approval

Approving every join would stop self-registration, and approving none lets one team block a chiller with an offline guardrail. So an approval is a precedent: a team may repeat on a resource
what its loops already do there. A guardrail is the exception, because each one is another agent whose absence forbids all pushes.

A proposal's id is the hash of its content. With a stable id for each loop, a team could replace the content between the review and the approval.

## Reused ids

Three ways to reach another team's loop needed no access to it:

- A team adds a loop, takes a credential for it and removes it. Another team later uses the id. So a team's loop credentials name the owner, which each session checks.
- A team adds the id of an agent that is running without an entry, and so sets what that agent pushes. Such an id needs approval.
- A team names an unused id in `replaces`, and inherits the couplings of whoever later adds and removes it. Succession across owners now needs both loops in one change.

## What remains

There are no quotas: a team can use up the fleet's limit on pairs with many resources of its own. An id whose credential was signed by `vantra init` is protected only while it is among the last 10,000 removed loops.
