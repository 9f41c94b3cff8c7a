package node

import (
	"driftlog/internal/format"
)

// WriteVersion is the cluster's, as far as this node knows. A lane may tell of a raise before the catalog does.
func (n *Node) WriteVersion() format.Version {
	return max(n.catalog.Snapshot().WriteVersion(), format.Version(n.versionSeen.Load()))
}

func (n *Node) noteVersion(v format.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.versionSeen.Store(max(n.versionSeen.Load(), uint32(v)))
}
