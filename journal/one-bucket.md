# Peers show that they use one bucket

## The problem

A peer was anyone with the key in the `cluster` object. A copy of the bucket has that key, and the heartbeats that lead to the live nodes.
So a node on a copy joined the live cluster, which [stopped it and lost events](bugs/node-on-a-copy.md).

No object can tell a copy from its original, since every object is copied. Only what is written from now on can: two nodes use one store if each finds what the other writes.
One direction is not enough, because a tool that keeps the copy fresh carries that one.

## Options

| | why not, or why |
|---|---|
| Put the store's URL into the key | Nodes reach one bucket by different endpoints, and a copy in another store may have the same URL. |
| Check inside the race | It saves the store from being condemned, but links, claims and forwarded appends come before the race. |
| Each looks for the other's heartbeat | It costs one get and no put, but one copy of `members/` back to the original defeats it. Kept for callers only, since earlier builds can show no more. |
| Swap nonces on every connection | Links could not be made again while the store is away, which is when a node most needs to tell its peers. |
| Swap nonces once for each pair | In a cluster of over seven nodes, most pairs first connect because of a fault, which may be the store's. |
| **Swap nonces once, and trust whoever is reachable** | Chosen. Every link on the way has been vetted. A node remembers the last 30,000 peers. |

A nonce is looked for during 13 s, not once. Two sites that replicate to each other late are one store, and an unsafe one. With one look their nodes
would never link, never race, and both go on acknowledging. With the wait they link, and the race condemns the store as before.
So a sync that runs both ways counts as one unsafe store too. Nothing could tell the two apart.

## Earlier builds

They link to anyone who calls, so a new node on a copy must not call them. That is the case of an upgrade that is rehearsed on a backup.

- First guess: have the old peer get a fresh key, through the trial of a pack. That counts "not found" as a pass.
- Second guess: have it put a key that the caller has already written, through a race. Commit 7108f58 cannot race.
- Chosen: knock, and wait to be called. An old node calls only those whose heartbeats it finds in its own bucket, and a knock makes it list them within 3 s.

That has [since been removed](only-from-5d572859.md), with the rolling upgrade from those builds.

## Heartbeats

A heartbeat with a newer epoch made an owner abandon its lane, with no link at all. One from a node that is not vetted now counts for nothing while it contests
a lane whose owner is reachable. A true successor has sealed the chain, so the owner finds out anyway. The heartbeats of a peer that has failed a trial are ignored, or a copy's clients would be sent to live nodes.

## What it costs

- A new node links two store round trips later, and makes a put, a get and a delete for each peer that it tries first, as does that peer.
- The first new node among nodes of an earlier build starts up to 3 s later, and one of them must be able to reach its peer port.
- A node waits up to about 5 s for a peer that has answered, or it would start alone and race nobody. A node on a fresh copy always waits that long.
- A new node cannot link to a node that the store does not serve, unless a third node knows both. If that one was the only node, it cannot send its clients to the new one until its store is back.
- Sites that replicate more than 13 s late are no longer found unsafe. Each node warns that the other seems to use another bucket.
- A crash or an outage during a trial can leave a nonce of a few dozen bytes under `probe/`, as it can the keys of a race.
