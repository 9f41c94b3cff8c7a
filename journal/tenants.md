# A shard has tenants

Package `group` held two things: consumer groups, and the way that any state machine lives in a lane. Transactions need the
second too, and could have had it only by copying it or by moving in with the groups. It is now package `shard`.

A tenant gives three things: the first bytes of its keys, a function that loads its machine, and what a record costs. Its machine has one
method, `Tick`. A request is a function of the machine, so `shard` knows no request types. Groups keep kinds 1 to 15, of which they
use seven, and no stored byte has changed.

## Choices

- **One lock, one queue and one bound for a shard**, not one for each tenant. A shard moves in one parcel, which must fit in a segment's
  head, so the bound has to be on the sum. The price: large groups can leave no room for another tenant of their shard.
- **A key of no tenant keeps the shard closed**, as an unknown kind did before. So a new tenant must write nothing until the
  write version has it, as stored deadlines do.
- **A tenant says what its records cost.** Groups charge a member for its deadline in advance, so that a full shard can still store it.
- **No event spans two tenants.** That seemed necessary for offsets in transactions, and is not: a transactional id and a group seldom hash to the
  same shard. Pending offsets will be records of the group's own, and a marker one more request to it.

Left for transactions to add, since nothing would use it yet: an epoch for a shard, to name a part by. The clock that survives a takeover
(`group/clock.go`) is still the groups' own. To tell other nodes only of what is committed, a machine can keep a ticket, and answer it
with the news: that answer is held like any other. [coordinating-transactions](coordinating-transactions.md) says what came of these.

## Evidence

`TestTwoTenantsShareAShardThroughATakeoverAndAMove` runs groups and a counter on real lanes.
The simulator's traces for seeds 1 to 40 were the same, byte for byte, before and after.

Medians of five alternating runs on a busy machine, with their ranges:

| | before | after |
|---|---|---|
| `BenchmarkHeartbeat` | 721 ns (670-792) | 702 ns (626-789) |
| `BenchmarkCommitOf512Partitions` | 340 µs (307-393) | 347 µs (325-394) |
| `BenchmarkLoadOf1000Members` | 5.6 ms (5.5-6.2) | 5.7 ms (5.2-6.0) |
