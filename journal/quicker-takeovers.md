# Quicker takeovers

## The problem

A frozen owner cost clients at other nodes 1.5 s, and a killed one 0.9 s. After the decision come four trips to the store: the seal, the check for a checkpoint, the open record and the first segment.
Those are the protocol, and take about 0.45 s. The rest was two witnesses, one after the other: 0.4 s for the links, and then 0.55 s or more for the chain.

The chain is there to protect an owner that lives. But one that is cut off alone yields anyway. So it matters only when the cluster is split, or when the owner is merely busy.

## The decision

[Suspicion](suspicion.md) has since replaced the wait for a silent one.

An owner is *lost alone* if none of its neighbours went with it, and the standby has a neighbour and is on time itself. If its last ping also showed it on time:

- and its connection has closed, the standby takes over at once;
- and it is silent, the chain gets the short patience, counted from a look that began after two missed pings.

Any other owner gets as long as before. The price is that an owner which stalls without warning loses its lane after about 0.6 s, where it had 1.0 s.

| option | |
|---|---|
| Shorten the links' silence. | Not built. A busy node would leave the maps too, and its clients would move. |
| Put the open record beside the check for a checkpoint. | Not built. It saves a trip, and breaks the third rule of the chain. |
| Take over whenever a connection closes. | Not built. A cut that resets connections would start a fight. |

Three faults turned up on the way. A look that found the dead owner's last segments took several rounds, and twice its length was taken for the store's slowness.
A node that had once hung up, as an unwanted link does, was never afterwards called silent. Nor was one whose connection had closed during this node's own pause.

[docs/failover.md](earlier-figures/failover.md#a-crowd-of-producers) has the figures.

## The heir's clients

The standby is a member, since that has the lane's data, and so it has clients. Keeping it out of the maps would take a fifth of a crew of five, all the time, so we did not.
Large clusters now have [reserves](reserves.md) instead. Once a member is the owner, its producers are nudged away in 5 to 7.5 s, where they had 30 to 45. Sending them at once would bring their handshakes just when the backlog drains.
