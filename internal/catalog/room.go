package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

// Every node keeps the whole catalog, and can drop none of it. So a node makes no change that would take the catalog
// past its share of that node's memory. See journal/catalog.md.

// These are what a node takes for each, beside its text: in the catalog, in its copies, in the lanes and in the view.
const topicBytes, partitionBytes, settingBytes = 1024, 400, 64

// textCopies allows for a checkpoint, while it is encoded and written.
const textCopies = 4

// ErrFull refuses a change for which a node has no room.
var ErrFull error = auth.Refusal{Code: kerr.PolicyViolation, Reason: "the topics, users and ACLs fill their share of a node's memory: delete some, or raise --memory on every node"}

// heldShares of a node's share are its whole heap. Past half of that it leaves the work to larger nodes, if there are any.
// So one that has the room to work can read through a catalog that has shrunk since its checkpoint. See [shrankMuch].
const heldShares = 4

// ErrTooLittleMemory keeps a node from starting that cannot hold what larger ones have admitted.
var ErrTooLittleMemory = errors.New("this node's --memory is too small for its cluster")

// holds refuses nothing once the catalog has been read. A running node may be the last, and must learn that the catalog fits again.
func (c *Catalog) holds(bytes int) error {
	if c.MemoryBytes == 0 || c.listed.Load() || bytes <= heldShares*c.MemoryBytes {
		return nil
	}
	return fmt.Errorf("%w: the topics, users and ACLs take at least %.1f times their share of it; start the node with more, and delete and purge some before you lower it again",
		ErrTooLittleMemory, float64(bytes)/float64(c.MemoryBytes))
}

// shrankMuch calls for a checkpoint whenever a large catalog falls below a power of two. So a new node
// never reads through one that was twice as large as the newest.
func shrankMuch(before, after int) bool {
	const smallBytes = 16 << 20 // within the share of any node
	return before > smallBytes && bits.Len(uint(after)) < bits.Len(uint(before))
}

// CheckpointIfShrunk is for one that makes changes and does not [Catalog.KeepCheckpoints].
func (c *Catalog) CheckpointIfShrunk(ctx context.Context, since *Snapshot) error {
	if s := c.Snapshot(); s.WriteVersion() < format.OldestServed || !shrankMuch(since.Bytes(), s.Bytes()) {
		return nil
	}
	return c.WriteCheckpoint(ctx)
}

// Bytes is about what the snapshot costs a node.
func (s *Snapshot) Bytes() int { return s.topicsBytes + textCopies*s.Policy().Bytes() }

func weigh(name string, partitions int, overrides map[string]string) int {
	return topicBytes + partitions*partitionBytes + len(overrides)*settingBytes + textCopies*(len(name)+bytesOf(overrides))
}

func (t *Topic) bytes() int {
	bytes := weigh(t.Name, len(t.Lanes), t.stored)
	for _, maker := range t.makers {
		bytes += textCopies * len(maker.User)
	}
	return bytes
}

// admit lets in any change that takes no more room, so a catalog that is too large can always be mended.
func (s *Snapshot) admit(c format.CatalogChange) error {
	growth := len(c.Lanes) * partitionBytes
	switch c.Action {
	case format.CreateTopic:
		growth = weigh(c.Name, len(c.Lanes), c.Overrides)
	case format.ConfigureTopic:
		growth = weigh("", 0, c.Overrides) - weigh("", 0, s.byID[c.Topic].stored)
	case format.ChangeAccess:
		if next, err := s.Policy().With(c.Access); err == nil {
			growth = textCopies * (next.Bytes() - s.Policy().Bytes())
		}
	}
	return s.within(s.room, growth+textCopies*len(c.Maker))
}

func (s *Snapshot) within(room, growth int) error {
	if room > 0 && growth > 0 && s.Bytes()+growth > room {
		return fmt.Errorf("%w (%d bytes)", ErrFull, room)
	}
	return nil
}
