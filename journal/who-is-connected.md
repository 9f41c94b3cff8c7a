# Who is connected

## The problem

The known issues name releases of clients, and an operator could not tell which of 40,000 services ran one. Nothing may slow an append while nobody asks.
The options below were weighed by reading.

## The list

| option | why not |
|---|---|
| A metric for each client | Clients choose their ids, and there are 40,000. |
| A table of clients that each node keeps up | A lock or a map on every request, and a sweep. |
| Rates as averages since each connection opened | They cost nothing, but say nothing of now. |
| **Two counters on each connection, read twice a second apart** | Chosen. A request costs one atomic add on memory of its own. |

A node can have 20,000 connections, so one answer from each of 64 would take hundreds of megabytes at the node that asks.
To keep each node's busiest would hide just the quiet old client that is being looked for, and give wrong sums for the rest.
So the list is paged by key. Each node gives its first 1,000, and a page ends where the shortest of those was cut. Every client in it then has all its connections.

Marks are given only after that sum, since a client's transactions and its fetches may be at different nodes. They go by what the client does as well as by its release, or every librdkafka producer would be marked for its consumer's defects.
A test holds each mark to the list of known issues. A client that does not name itself is not guessed at.

## Refusing a release

| where | why not |
|---|---|
| At ApiVersions | Clients reconnect for ever with no useful error, and to refuse franz-go would shut out the command that undoes it. |
| As a denial by ACL | A stored batch's retry would be called refused. |
| **With a topic's other rules for batches, and at the start of a fetch** | Chosen. Those rules already let a retry find its offset. |

franz-go up to 1.20.7 names itself on its first connection to a broker, and appends on another. A node remembers that name by address and `client.id`, for 16,384 such clients.
A client that does not greet and shares both is taken for it.

The first version refused only fetches. A refused member then kept partitions that it could not read, so its joins and heartbeats are refused too.

## Logins and reads

Refusals' summaries tell 64 kinds apart and are written every 10 s. Reads in those would push refusals out, and add a record for each reader every 10 s for ever.
One summary in five minutes would lose everything at a node that is killed every three. So they are counted apart, a new kind goes out with the next summary, and only its repeats wait.

## What it costs while it is not in use

`BenchmarkServer` ran three times on a quiet 32-core machine, in turn with a build that lacked these features and [lag in seconds](lag-in-seconds.md). `checkout` itself was not run.

| | without | with |
|---|---|---|
| one-event appends a core-second | 31,000, 25,400, 21,500 | 21,500, 24,300, 22,200 |
| bytes for an idle connection | 3,140 | 3,190 |

The host took time from the runs, and their order by speed is nearly their order by that loss. So they cannot show a cost of under a tenth or so.
They also showed four more allocations for each batch. Those were the test's fake, which parsed the cluster's settings at every call. With that mended, both builds make 6 for an append and 19 for a fetch.
By reading, a batch costs one more copy of the settings and an atomic load, and a request one atomic add.

## Formats

The three settings are names in the catalog's existing record, and an earlier build takes an unknown name for damage. So they need write version 4, which no release has yet.
