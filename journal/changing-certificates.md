# Changing certificates with no outage

## The problem

A stolen key could be withdrawn only by making a new authority, and restarting every process at once.

## The choice

Each process looks at its three files once a second, and makes new TLS contexts when they change. Files that do not fit together change nothing, so a copy may arrive in any order.
A connection remembers which trust it was checked by, and is checked again at its next frame. So only the connections of a revoked peer, or of a dropped authority, are closed.

An authority is replaced in three steps, since a process at one step accepts those at the next: trust both, issue from the new, drop the old.

## What was weighed

Nothing here was timed.

| option | why not |
| --- | --- |
| restart one machine at a time for each step | a node with a local journal would be out three times |
| revoke by raising the process's generation | a new generation starts with an empty disk |
| a signed revocation list | it expires, and then shuts everybody out. Whoever can write the plain list can replace `ca.crt` too |
| keep the list in the control log | a process needs it before it can trust that log, and a restore would undo it |

Clients read no such list. Until the authority is replaced, a stolen key can still pass for its process at that process's address.
