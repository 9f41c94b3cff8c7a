# The audit log

## The problem

No change may take effect without its record, through kills, takeovers and a store that does not say whether a put landed. Changes are made in three
places: the catalog's chain, a group's shard, and a partition's lane. Commands also change the catalog with no node running. Nothing may be added to an
append or a member's commit, and an idle cluster may send no more requests.

## Where the records go

The options were weighed by reasoning. Only the last was built.

| option | for | against |
|---|---|---|
| An ordinary topic, appended to before each change | Readers, retention and indexes come free. | A command with no node cannot append. `user set --store` is how to get back in, so it cannot wait for a lane. A lane with no owner would stop every change. Earlier builds would let clients write to the topic, so it needs format 3. |
| The record inside the change's own object, copied to a topic later | Atomic: one record, always with its true outcome, and no added latency. | Three carriers and a copier for each, with exactly-once across takeovers. Segments are deleted, so records must ride in checkpoints until copied. Refusals need a fourth way. Format 3. |
| All records in the catalog's chain | One chain, and atomic for catalog changes. | Every node reads every slot, and each slot restarts the lanes' meters ([catalog](catalog.md)). A stranger's failed logins would drive that. Format 3. |
| One object for each record, under a random name | No races. | No order and no offsets, so no Kafka consumer. |
| **A chain of its own, written ahead of the change** | One mechanism for every kind of change and every writer. Earlier builds never look at the prefix, so there is no new write version. | Two records for a change, and a crash between them leaves the outcome open. Readers need code of their own, about 190 lines. |

A slot's key is its first offset, counted down. So a listing of one key finds the slot for any offset, or the end, and offsets are dense with no index.
A fixed stride of offsets for each slot would need no listing and would let writers pass a damaged slot, but lag and "the last 20" would be nonsense.

**Records are kept for ever.** Deleting a slot would reopen it to a writer that was paused, which would then win it and make a change whose record nobody reads.
The lanes need two more rules for that. A change's records take under 1 kB, and a flood that never ends adds about 130 records every 10 s for each node.

## One gate for the catalog

Recording in each handler would be forgotten by the next feature. `Catalog.Change` tries the plan on the snapshot at hand, records what it would do, and lets
it into a slot only if it still does exactly that. So the record of DeleteACLs has the ACLs that went, and not the filter. A record leaves out earlier values:
with them, N racing changes to one topic would each invalidate the others' records, and write N² of them. A new kind of change, such as a quota, is recorded as
`cluster.change` until it has a case in `records.go`.

The permit of a paused node is still checked last, after the record is stored, so the wait adds no way for an old request to take effect.

## Commits that move back

Only the shard knows whether a commit moves back, and it cannot wait for the store in its turn.

| option | |
|---|---|
| Record every commit from outside the members. | Consumers that assign their own partitions commit that way all day. |
| The shard refuses, and the node records and asks again. | Free for forward commits, but a later commit on the same connection overtakes the one that is being recorded. |
| **The node first asks the shard's memory, holding the connection.** | Chosen. It costs such commits a lookup, or one hop to the owner, and no store request. The shard checks again in the commit's turn, and a lost race is an error that clients retry. |

The question is a fetch of commits with one new field. An owner of 7108f58 skips the field and answers after a trip to the store, which is still right.

## Sharing one chain

The last winner knows the tip, and a loser needs three more trips to find it. So a node that always had something to write could keep the others out.
After 16 wins in quick succession a writer rests for six claims' time. `TestAWriterThatNeverRestsLetsAnotherIn` is for that.
Summaries are spaced by the number of nodes, so that all of them together take about two slots a second at most.
When every node sets out to make one change, as on first use of a topic, those that are still waiting withdraw as soon as their catalog has it.

## What it costs

Twelve nodes in virtual time, on a store of 30 to 150 ms, with a stock franz-go admin client. Each cell is the range over three runs, and each single request is the median of 40.

| | before | with the log |
|---|--:|--:|
| create a topic | 352 to 368 ms | 435 to 461 ms |
| a commit from outside the members, forward | 105 to 117 ms | 91 to 93 ms |
| the same, back | 90 to 121 ms | 284 to 298 ms |
| twelve topics at once, one at each node | 2.2 to 2.6 s | 4.3 to 5.0 s |
| one topic at all twelve nodes at once | 0.37 to 0.41 s | 0.44 to 0.48 s |

A forward commit sends the store nothing more, so its row shows only how runs and builds differ. The last row was 2.3 to 2.9 s while waiting nodes looked at the catalog only every 2 s.
Changes from many nodes at once now take turns on two chains, which is the fourth row. Changes from one node share their slots.

## Not listed

Kafka lists its internal topics and leaves clients to hide them. librdkafka's patterns and `kafka-topics.sh --list` do not, and programs written against 7108f58
may count or delete all topics. So the topic is found only by name. The price is that `kafka-topics.sh --describe` does not find it.

## The records as built

| action | for | details |
|---|---|---|
| `topic.create`, `topic.grow`, `topic.configure`, `topic.delete` | Topics, also those created on first use | `partitions`, and the settings that were `set` or `removed` |
| `topic.undelete`, `topic.purge` | The trash | The topic's `id`, and the name that it comes back `as`, or the purge's `cause` |
| `events.delete` | DeleteRecords and `driftlog topic trim` | The offset that was asked for in each partition; -1 is the end |
| `cluster.configure` | The cluster's settings | `set`, `removed` |
| `user.set`, `user.delete` | Users' credentials | `mechanisms` |
| `acl.create`, `acl.delete` | ACLs, by principal | Each ACL that was added or removed |
| `quota.configure` | Quotas, by entity, as `users/ann/clients/<default>` | `set`, `removed` |
| `cluster.security`, `cluster.upgrade`, `store.mended` | `driftlog security`, the node that first secures a cluster, `driftlog upgrade` and `driftlog doctor --mended` | The new state |
| `cluster.recover` | `driftlog recover`, which begins a new log under `recovered/` | Where its report is |
| `group.delete`, `offsets.delete` | Deleting a group, or its offsets | The partitions |
| `offsets.reset` | `driftlog group seek`, in either direction | Each partition's `to`, and `from` if it is known |
| `offsets.rewind` | Any other commit from outside a group's members that moves an offset back, as by `kafka-consumer-groups.sh --reset-offsets` | The same |
| `offsets.rewind_in_transaction` | The same in a transaction. `done` means that the offsets take effect if the transaction commits. | The same |
| `login` | A failed login by SASL, HTTP or certificate, or a request before any login | |
| `access.read`, `access.write` and so on | A request that was denied, with the operation that it needed | |

An import shows as `topic.create` or `topic.configure` with `import.source` and `import.lock` set, and its cutover as `topic.configure` with `import.lock` removed.

| field | |
|---|---|
| `time` | By the clock of the machine that wrote the record. The event's Kafka timestamp is when it was stored, and never falls. |
| `id` | The same in a change's two records. |
| `action`, `resource`, `name`, `details` | What was done, and to what. |
| `outcome`, `reason` | See below. |
| `principal`, `host`, `client_id` | Who, and from which address. The client chooses its own `client_id`. |
| `via` | `kafka`, `http`, `node`, or `bucket` for a command with `--store`. Such a command gives its account as `Local:NAME`, and its machine's name. Nobody vouches for those. |
| `node` | The node that wrote the record. |
| `count`, `until` | How many refusals a summary stands for, and the time of the last. A request for several partitions counts once for each. |

In a change of over 256 records, those that differ only in `name` are [written as one](bugs/audit-of-bulk-requests.md), with `names` in its details.

No record has a password, a hash, a commit's metadata or a refused setting's value. A failed login has a `principal` only if that user exists, since people type passwords into the name.
Clients' text is cut at 1,100 bytes, and a byte that is not UTF-8 is written as `\xNN`.

Refusals change nothing, so nobody waits for their records. A node counts those that are alike, and writes a summary with the outcome `denied` or `failed` within
half a second for each node in the cluster. While they keep coming it writes one every 10 s, or less often with over 20 nodes. A summary tells 64 kinds of refusal apart, then 64 more by client alone,
and only counts the rest. Counts that are not yet written are lost if the node is killed.
