# A member that has lost its owner stays in the maps

**This bug is open, as `named-while-apart`, and one fix was tried and not kept.** Nothing is lost.

**How it showed.** An independent check of the promises dropped all packets between one member and its owner. In three runs of three, nodes named that member for 2.84 to 2.90 s, where [1.2 s is promised](../../docs/failover.md#crews).
Producers waited 3.2 s for an ack, and stock franz-go 3.5 s.

**The cause.** A member leaves at once only if its owner's pings say that it is not strained, and that no other member is out of touch ([seat.go](../../internal/cluster/fitness/seat.go)). Without them it waits 2.4 s.
A cut that takes the pings too always leaves it without them. So the 1.2 s hold only if the owner's pings still come.

**The attempt.** A member that cannot pass appends on left at once, if it had no pings from an owner that other nodes could reach. In virtual time it was then named for under 1.7 s, in six runs of six.
But such a member cannot tell a cut from an owner whose link is full. If that owner lost its members' pings and kept some other node's, they would all leave, and send every client to it. The wait is there to prevent that.
The attempt was run neither under overload nor in the simulator, so it was not kept.

**Next:** have the owner say in its statement, which other nodes pass on, whether it is strained and how many members it has lost.

**The test** is `TestAMemberThatIsCutOffFromItsOwnerAloneSoonLeavesTheMaps`, in which the member is named for 3.0 to 3.1 s.
