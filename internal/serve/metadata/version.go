package metadata

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// reminderInterval is how often a node says that the write version could be higher.
const reminderInterval = 10 * time.Minute

// WriteVersion is the cluster's, as far as this node knows. A lane may tell of a raise before the catalog does.
func (t *Tracker) WriteVersion() format.Version {
	return max(t.Catalog.Snapshot().WriteVersion(), format.Version(t.versionSeen.Load()))
}

// ShownVersion is the write version for clients and operators. A cluster whose catalog is still empty will begin at the newest.
func (t *Tracker) ShownVersion() format.Version {
	if t.Catalog.Snapshot().Slots() == 0 {
		return format.Newest
	}
	return t.WriteVersion()
}

// NoteVersion is told the write version of each lane that the node takes.
func (t *Tracker) NoteVersion(v format.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.versionSeen.Store(max(t.versionSeen.Load(), uint32(v)))
}

// AwaitRaise reminds the operator until the write version is the newest.
func (t *Tracker) AwaitRaise(ctx context.Context) {
	if !t.Cluster.Await(ctx, func(*routing.View) bool { return t.Catalog.Snapshot().Slots() > 0 }) { // its first slot says where it begins
		return
	}
	for was := t.Catalog.Snapshot().WriteVersion(); was < format.Newest; {
		t.Logger.Warn(`the write version is older than this build's; once every node has the build and you will not go back, run "driftlog upgrade"`,
			"write_version", was, "newest", format.Newest, "until_then", strings.Join(was.Drawbacks(), "; "))
		waiting, cancel := context.WithTimeout(ctx, reminderInterval)
		raised := t.Cluster.Await(waiting, func(*routing.View) bool { return t.Catalog.Snapshot().WriteVersion() > was })
		if cancel(); ctx.Err() != nil {
			return
		}
		if !raised {
			continue
		}
		was = t.Catalog.Snapshot().WriteVersion()
		t.Logger.Info("the write version has been raised", "write_version", was)
	}
}

// Refresh reads the catalog to its end. It shuts the node out, for good, if the catalog goes on in a version that it cannot read.
func (t *Tracker) Refresh(ctx context.Context) error {
	began := t.now()
	err := explainTooOld(t.Catalog.Refresh(ctx))
	if err == nil {
		t.confirm(began)
	}
	if errors.Is(err, format.ErrTooNew) && t.admitted.Swap(false) {
		t.ShutOut <- err
	}
	return err
}

// explainTooOld takes an error from reading the catalog.
func explainTooOld(err error) error {
	if errors.Is(err, format.ErrTooNew) {
		return fmt.Errorf("the cluster's write version is above this build's: %w", err)
	}
	return err
}
