# Nodes that are up, and no use

[fitness.md](fitness.md) has since replaced much of this.

## The problem

A node was alive if its peers heard it and the store answered it. An independent review showed two that were both, and kept their lanes: one
whose puts over 1,400 bytes hung, and one that only clients could not reach (30 s without an ack, for as long as the cut lasted).
It also saw a lane handed to a node that had just started, which left it without an owner for 1.8 s.

## One mechanism

A node judges itself by what comes of its work, against its neighbours. If it is unfit it gives up its lanes and
takes none. It comes back on proof, after a wait that doubles, and serves anyway while no neighbour is fit. [slow-nodes.md](slow-nodes.md) adds a third test, and says what crews changed in the second.

| choice | the other way, and why not |
|---|---|
| The signs ride on pings. | In statements, each client that comes or goes would be flooded to every node, with the holdings. Only the verdict is stated. |
| The age of the oldest undecided slot. | The store's silence is ended by any answer, and a heartbeat's is one. That was the defect. |
| A node that lags for 1 s asks its neighbours for a trial put of that size. | An idle neighbour has no lag, and so looks well. If large puts failed for all, one busy lane would visit every node in turn. |
| A trial made for a neighbour neither counts against a node nor asks for more. | On a slow link, trials would keep each other going for ever. |
| The trial's key is under `segments/`, and it is a put-if-absent and a get. | A heartbeat padded to size would pass a fault that goes by key or by kind. |
| Each trial has a nonce, and one that finds an earlier trial at its key must overwrite it. | They were all alike. While deletes failed, a hung put was read back, found the last trial and counted as won, so a stuck node came back after each wait (chaos seed 3001). |
| A node that cannot catch up with a lane for 2 s puts itself on trial. | To call it unfit at once would let one damaged lane disable each heir in turn. For what the trial misses, a lane now has two rescuers after 2 s, and up to six. The only one used to be chosen by a hash, and could be the heir that could not read. |

Only the chosen ways were built. The review's reproduction now has its ack after 3.5 s. In fault runs with five nodes, large puts that failed
for everyone moved no lane. Puts that fail under one lane's prefix do make its owner give up its lanes, once: it cannot know that they fail for the others too.

## Clients that vanish

[membership.md](membership.md) said that this could not be noticed soundly, and that is still so: a node whose clients have finished looks the same.
What changed is the price of a wrong guess. A node expects clients only if it has had them steadily, or was handed a lane that had. So a wrong guess
moves lanes that nobody is using, and once they are back the node expects nothing. In `driftlog chaos`, every partition took appends again at most 4.4 s after a cut, in six cuts.

What went wrong on the way:

- **Clients that all finish.** In 11 of 2,500 seeds a node was deserted just as the clients stopped, and stayed so with nobody to prove
  otherwise. A spell now ends when the neighbours have had no clients for 5 s either.
- **A blocked producer.** One whose buffer fills with the cut node's events sends the other nodes none, so all seem to have lost their clients. It
  does keep asking them for Metadata. To yield on any such request would let one monitor empty a cluster whose job has ended, so it takes most neighbours, for 3 s.
- **Forgetting a lane's clients when part of it moved.** The busiest node is the one that sheds, and two seeds in 400 had a move meet the cut.
- **A stray request.** The fault run's proxy can let a request through as it resets the connection. We take that to be why one node came back
  7 s into its cut. While its address is shut, it now wants steady clients.
- **A job that ends as another starts.** aiokafka asks its coordinator for 512 commits a few at a time, and no other node for anything meanwhile. So after
  a producer had finished, two nodes of three were deserted, and the coordinator moved when they came back. Our first guess was that some of
  its requests went uncounted. Questions about offsets and joins now do count, but those two nodes had none. What they had seen was connections closing.
  That alone proves nothing: the fault run's proxy closes them in good order too. But a job closes them at several nodes at once, and a cut at one. Lest
  a neighbour's client have left by chance, the node still yields if only others are asked the way, 5 s apart. A client that keeps its connections and says
  nothing still looks like one that is cut off. In the simulator they hang up only once, as the load ends.
- **What those moves showed of aiokafka 0.14.** It overlooks a group's error in OffsetFetch, takes that for no commit, and resets its position. It is now given
  the error for each partition too. And if its coordinator moves just as it closes, it retries its last commit for ever. We have no cure for that.

A node also calls its own advertised address. Its path need not be the clients', so an answer proves nothing. But an address that used to answer, and has
stopped, is the only sign of a cut that begins while the node is idle, and its return is the only sign of a cut's end that needs no client. Without it the node
is handed a lane after 50 s, and gives it up 6.5 s later if the cut lasts. Leaving it among the brokers would bring it clients sooner, and would stall
every new client that picked it.

## Warm

A standby called itself warm if no offer had shown it to be behind. After loading a checkpoint it had not yet looked at the offers, so it was warm at once,
however far the lane had gone on. Now it must have seen the end of the present epoch in the store, have folded every offer since, and have the lane's catalog.
A node that is told to stop serves for up to 0.6 s more while its standby is cold.

From a release to the next epoch, as a killed node comes back to five with 10,000 events/s ([hand-over-gaps.sh](../scripts/hand-over-gaps.sh), on a crowded machine):

| | hand-overs | median | longest |
|---|--:|--:|--:|
| before | 14 | 0.24 s | 0.41 s |
| warm only at the end | 14 | 0.11 s | 0.61 s |
| and offers read after the duty, our first guess at that tail | 14 | 0.12 s | 0.50 s |
| and 30 ms of waiting for the seal | 20 | 0.08 s | 0.15 s |

A log of the heir's steps explained the tail: it heard that the owner was gone before it had the owner's seal, and so sealed the chain itself.
One put takes 0.03 to 0.15 s. The 1.8 s of the review did not come up at this size; `TestAStandbyThatHasOnlyLoadedACheckpointIsNotWarm` has its cause.
