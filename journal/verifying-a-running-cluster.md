# Verifying a running cluster

## The problem

`driftlog verify` listed a bucket and then read it, so whatever nodes deleted in between was "missing". It also took lanes at different moments, and
found a partition that had moved on two lanes or on none.

`scripts/verify-live` runs three nodes on a 30 to 150 ms store, with 5,000 events/s, 512 partitions and 10 s of retention, and kills a node every 20 s. Both builds
audited that one cluster again and again for 150 s, on a busy machine:

| | audits | false alarms | each took |
|---|--:|--:|--:|
| before | 15 | 10 | 2 to 14 s |
| after | 13 | 0 | 6 to 16 s |

## Options

| option | |
|---|---|
| Audit again until a run is clean. | A busy cluster deletes something every second, so no run may be. |
| Report only what two whole audits both find. | It doubles the reading. And a fold that stops at a collected segment checks nothing beyond it, so real damage would pass. |
| Have nodes hold their deletes. | An audit would have to write, and one that died would stop retention. |
| **Ask again about each missing object, from a newer state.** | Nodes delete only what a committed state calls dead. So if a state that was read *after* the miss still leads to the object, it is damage. |

Wrong bytes need no second look, since objects never change.

- **A chain.** A slot or a checkpoint that is missing is excused only if two checkpoints are past it now. The audit then follows the lane as a new node would.
  A slot or an open record that the listing lacked is asked for by name, since a listing is not of one moment.
- **Events.** A partition with a missing object is checked again on whichever lane has it then, and only up to the last offset in doubt. So its events are read
  where they have gone, and the rounds end: old offsets come to rest in packs, or expire.
- **Places.** A partition that is not on exactly one lane is reported if nothing moved between two rounds, or if 32 rounds all say so.

An object that the store fails with another error used to hang the audit. It is now named, once the store has shown that it answers other requests.

## Checks

In half of its seeds the simulator runs the audit beside the cluster, through that node's pauses and outages, and any problem fails the seed. When the audit believed its
first round, seed 1 failed. `TestVerifyTellsDamageFromWhatARunningLaneDeletes` deletes a pack under a running lane, and wants exactly that key and its offsets from audits
at three speeds. `TestVerifyPassesARunningClusterUntilAPackIsLost` does both with real processes.
