package node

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
func (n *Node) WriteVersion() format.Version {
	return max(n.catalog.Snapshot().WriteVersion(), format.Version(n.versionSeen.Load()))
}

func (n *Node) noteVersion(v format.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.versionSeen.Store(max(n.versionSeen.Load(), uint32(v)))
}

// awaitRaise reminds the operator until the write version is the newest.
func (n *Node) awaitRaise(ctx context.Context) {
	if !n.await(ctx, func(*routing.View) bool { return n.catalog.Snapshot().Slots() > 0 }) { // its first slot says where it begins
		return
	}
	for was := n.catalog.Snapshot().WriteVersion(); was < format.Newest; {
		n.logger.Warn(`the write version is older than this build's; once every node has the build and you will not go back, run "driftlog upgrade"`,
			"write_version", was, "newest", format.Newest, "until_then", strings.Join(was.Drawbacks(), "; "))
		waiting, cancel := context.WithTimeout(ctx, reminderInterval)
		raised := n.await(waiting, func(*routing.View) bool { return n.catalog.Snapshot().WriteVersion() > was })
		if cancel(); ctx.Err() != nil {
			return
		}
		if !raised {
			continue
		}
		was = n.catalog.Snapshot().WriteVersion()
		n.logger.Info("the write version has been raised", "write_version", was)
	}
}

// refreshCatalog shuts the node out, for good, if the catalog goes on in a version that it cannot read.
func (n *Node) refreshCatalog(ctx context.Context) error {
	began := n.now()
	err := explainTooOld(n.catalog.Refresh(ctx))
	if err == nil {
		n.confirm(began)
	}
	if errors.Is(err, format.ErrTooNew) && n.admitted.Swap(false) {
		n.shutOut <- err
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
