package compat

// A consumer's position is an offset and the leader epoch in which it was written. It learns that
// epoch from a batch, from ListOffsets or from its group's commit, and after each change of owner
// it asks OffsetForLeaderEpoch whether the log was cut there.
//
// Since 2.10, librdkafka can deadlock for good if that request is waiting for a node when the node
// drops out of Metadata. So it is given positions with no epoch, which it does not ask about. It
// loses nothing, because a log here is never cut. See journal/librdkafka-deadlock.md.
//
// Behind a door no broker drops out, and no failure raises the epoch in Metadata. There it keeps its
// epochs, by which it notices a topic that was made again or a cluster that was recovered.

// NoLeaderEpoch is that of a position which has none.
const NoLeaderEpoch = -1

// HidesLeaderEpochs reports whether the client's batches and listed offsets are to come with no leader epoch.
func (c *Conn) HidesLeaderEpochs() bool { return c.door == nil && c.Gets(NoPositionEpochs) }

// PositionEpoch is what the client is told of the leader epoch at an offset.
func (c *Conn) PositionEpoch(leaderEpoch int32) int32 {
	if c.HidesLeaderEpochs() {
		return NoLeaderEpoch
	}
	return leaderEpoch
}

// ChecksCommittedEpochs is true of Java from 3.0, by its version of OffsetFetch. Given a commit with a leader epoch, it notices a topic that has taken the name.
func (c *Conn) ChecksCommittedEpochs(version int16) bool {
	const versionOfJava3 = 8
	return version >= versionOfJava3 && c.Gets(DeletedTopicCommits)
}

// hidesCommittedEpochs is true if the commits of named partitions may be where a librdkafka consumer is about to start. Its
// consumers ask for stable offsets unless they read uncommitted, and its admin client does not. A program that commits
// epochs of its own has positions with epochs anyway, and expects them back.
func (c *Conn) hidesCommittedEpochs(requireStable bool) bool {
	return c.HidesLeaderEpochs() && (requireStable || c.member.Load()) && !c.ownEpochs.Load()
}
