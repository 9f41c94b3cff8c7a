package catalog

import (
	"cmp"
	"context"
	"errors"

	"driftlog/internal/format"
)

// WriteVersion is the newest that anything in the cluster may be written in. A node that is behind
// the catalog goes by an earlier one, which is always safe. The first slot says where a cluster begins.
func (s *Snapshot) WriteVersion() format.Version {
	if s.slots == 0 && s.version == 0 {
		return format.OldestServed
	}
	return cmp.Or(s.version, format.Oldest)
}

// plannedVersion is the write version that a plan's change will have. A catalog's first slot raises it to the newest.
func (s *Snapshot) plannedVersion() format.Version {
	if s.slots == 0 && s.version == 0 {
		return format.Newest
	}
	return s.WriteVersion()
}

// Admits says why a node of this build, with these security flags, may not serve the cluster.
func (s *Snapshot) Admits(offered format.Security) error {
	return cmp.Or(s.WriteVersion().Served(), s.Policy().Admits(offered))
}

// Raise raises the write version, unless it is that high already. The caller has seen to it that every
// live node reads the new one. The security that is offered becomes the cluster's in
// the same slot if the old version had no place for it. It reports whether this call raised it.
func (c *Catalog) Raise(ctx context.Context, to format.Version, offered format.Security) (raised bool, err error) {
	err = c.Change(ctx, Raising(to, offered))
	if errors.Is(err, errNoChange) {
		return false, nil
	}
	return err == nil, err
}

// Raising is the plan that Raise commits.
func Raising(to format.Version, offered format.Security) Plan {
	return func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: format.RaiseVersion, Version: to}
		if to <= s.WriteVersion() {
			return change, errNoChange
		}
		if !s.WriteVersion().Has(format.SecurityRecord) {
			change.Access = s.Policy().SecuredBy(offered)
		}
		return change, nil
	}
}
