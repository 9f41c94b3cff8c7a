package group

import (
	"github.com/cespare/xxhash/v2"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/pause"
)

// A deletion is a request that drops some of a group's commits.
type deletion interface {
	Request
	deletesFrom() string
}

func (r DeleteRequest) deletesFrom() string        { return r.Group }
func (r DeleteCommitsRequest) deletesFrom() string { return r.Group }

// A datedDeletion gets [ErrInDoubt] if another connection has deleted from its group since its own was opened. The network may
// have held it while its client gave up and did it again, and it would then drop the commits that have come since.
type datedDeletion struct {
	deletion
	sender  *pause.Sender
	deleted *pause.Changes[uint64]
}

func (r datedDeletion) apply(m *machine, ticket shard.Ticket) error {
	name := xxhash.Sum64String(r.deletesFrom())
	if g := m.groups[r.deletesFrom()]; g != nil && len(g.commits) > 0 && r.deleted.Overtook(name, r.sender) {
		return ErrInDoubt
	}
	err := r.deletion.apply(m, ticket)
	if err == nil {
		r.deleted.Note(name, r.sender, m.parts.now())
	}
	return err
}
