# Require credentials off loopback, and check what peers send

## Problem, and how we knew

A reviewer found by reading that the RPC port checked only the cluster's name, which `/api/v1/status/cluster` gives out. A stranger could read snapshots and backfill. A stranger could also send
a malformed change of a shard's members, which was saved, and then panicked at every start. TLS existed, but the operator had to make the certificates, the Kubernetes manifests shipped without it, and
a certificate was not tied to the name that its holder claimed.

## Options

Only those in bold were built.

| Who may connect | |
| --- | --- |
| Warn, and stay open | Whoever follows the shortest instructions is still open |
| A shared secret | It does not encrypt, and any node could pass for any other |
| Certificates that name hosts | A machine that is replaced, or a pod that moves, needs a new one |
| **Certificates that name a cluster, a role and a node, made by `fanout certs`, and required off loopback** (`3567a44`) | A query node, which faces clients, cannot send Raft messages or fetch snapshots |

| A malformed message | |
| --- | --- |
| Recover from panics, and no more | Calls do that. It does not help with an entry that was saved, with a goroutine of its own, or with a count that makes a decoder allocate gigabytes |
| **Each decoder checks what its callers assume** (`4665e6d`, and `9f6636a` for Raft) | A fragment must have a shape that the planner makes, a partial must be of the kind that was asked for, and an entry is checked before it is saved |

## Choice

`fanout up` uses loopback and needs nothing. Elsewhere a node without `--credentials` or `--insecure` does not start, and its error gives the command to run. For the five nodes of the Kubernetes manifests that command took 0.13 s.

Checks by hand are forgotten when a field is added. So `test/tamper` knows no format: it records the traffic of real processes, and sends it again with one byte or number changed.

    go test ./test/e2e -run 'RefusesGarbage|ChangedMessages'

One case cannot be checked on arrival: a Raft message that is well formed but contradicts the log, such as a commit beyond its end. The Raft library panics on that before anything is saved,
so the replica recovers, drops its Raft state, and starts again from its disk.

## What failed

A changed Raft message is sometimes still well formed, and is believed. With `-malformed.only '^raft$' -malformed.copies 40`, no store panicked, but in four of six seeds
(4 to 7, of 3 to 8) a shard stopped and said that two of its disks were gone. The likely cause is a false report of a commit, which [032](032-stop-on-the-evidence-of-a-commit.md) takes as evidence of a loss.
`fanout recover` did not revive it within 30 s, and stopping all stores at once before the restart did not prevent it. [037](037-repair-the-disk-then-run-plain-raft.md) has the two causes, which were mended in `31f4cfa`.

## What it costs

Messages are checked for form, and not for truth. Whoever has a store's credentials can still destroy data. There is no revocation, so a stolen key means a new authority.
The cost of TLS has not been measured: the benchmarks ran without it.
