# Kestrel on one machine

`make scale SCENARIO=kestrel` has all 96 nodes and a hundredth of the load, and `kestrel-eased` gives them wider links and more files. `SCENARIO=kestrel-crew` has six of them at the whole load for each processor.
The first two show what grows with the number of nodes, and the third what a failure does to nodes that are busy. [What a failure costs](what-a-failure-costs.md) has what they found.
Each figure is from one run, on a virtual machine whose other cores had other work.

## The collapse, and the eased model

`kestrel` acknowledged 21% within 1 s under faults, and left 40,705 appends unanswered. We took that for a cost of each failure that grew with the nodes. Then we found two causes in the model.
With those changed and wider links, which is `kestrel-eased`, **the same build acknowledges 98.4% within 1 s, and none fails.**
Only the first change is in `kestrel` too, which keeps its links of 5 MB/s and 75 kB/s and its 450 files. It has not been run at full size since, so we do not know how much of the gain is each change's.

- **A client had another address at each node.** The kernel gave it the address of the link that it left by. A map follows from the client's address, so every node had another map for it.
  Every client was a stray at every node, and was not told when its own node froze. A trace of each late batch showed that. Clients now have one address.
- **Nodes ran out of files.** A node that starts, wakes or changes seats reads a few hundred slots side by side, and so opens as many connections to the store. A real node keeps 2,048 files
  for that, and the model left it 225. Each node that came back could then accept no client for 10 s. In `kestrel-eased` clients are bounded by the hidden `--max-connections`, at 200, and the 2,048 are not cut.

The first is also a warning. A real client whose address differs from node to node, as behind some pools of NAT addresses, would fare as badly.

A third change is to the links. Pings, headers and a fetch for each flush do not shrink with the load. On links that were wide open, an owner sent 4.1 MB/s where a hundredth is 2.6, and
a member took in 0.56 where it is 0.45. So in `kestrel-eased` a link has a hundredth and that difference: 6.5 MB/s, and 200 KB/s for the slow node. That leaves each as many bytes to spare as a true hundredth would.

## With 96 nodes

All figures from here on are of `kestrel-eased`, but for the last section's.

    go run ./test/scale kestrel-eased --verbose --set members=1 --set ramp=5s --set warmup=25s --set quiet=10s --set duration=90s --set max_drain=15s

| one run each, with one member to a group | 145381b, 60 s of faults | 72792b4, 90 s | now, 90 s |
|---|---|---|---|
| lanes that changed hands before any fault | **4** | 0 | 0 |
| the most busy lanes | **19** | 16 | 16 |
| times that nodes were unfit | 44 | 10 | 6 |
| nodes that turned clients away | **19** | 2 | 0 |
| quiet ack p99 | 1,595 ms | 300 ms | 360 ms |
| with faults: within 1 s, 2 s | 96.8%, 98.1% | 98.4%, 99.64% | **99.5%, 99.94%** |
| the longest ack | 17 appends failed | 11.6 s | 10.8 s |
| broken connections | 5,149 | 9,393 | 2,969 |

The middle run had 22 cores and the others 24. It filled them, so that a bare put's p99 rose to 254 ms, and some of the difference is that. The model shows the beginnings of both of 145381b's collapses,
a lane with seven owners and splits that fill members, but a minute was too short for either to run away. Four members to a group, which is the scenario's own setting, have not been run since it was mended.

145381b and 72792b4 have no `--max-connections`, so each was built with 200 in its place.

## Where it is still not faithful

- **A packet, a fetch and a link's queue are as large as ever.** The late group fetches 1 MiB of each partition through a hundredth of a link, and fills it. That, and the takeovers, are most of the late acks.
  The quiet p99 is 1.15 R on links that are wide open, and about 2 R on these.
- **The machine is nearly full.** 96 nodes take 13 cores when quiet, and about a quarter of that is Go's scheduler and its monitor, waking for pings and ticks. With the load and the store, 22 cores are 85% busy under faults.
- **No node is short of processor,** and there is no TLS. `kestrel-crew` is for that.

## Why each node has a namespace

At first every connection passed a proxy in the scenario's own process. With 96 nodes that had 19,643 of its 20,000 files open after ten seconds, and used 16 cores. Now the kernel narrows and cuts each link.
