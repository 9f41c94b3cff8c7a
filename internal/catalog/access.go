package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

// errNoChange keeps a plan out of the slot. Like any refusal, it is of the newest catalog.
var errNoChange = errors.New("nothing to change")

// Policy is the users and the ACLs. It is the same pointer until they change.
func (s *Snapshot) Policy() *auth.Policy { return cmp.Or(s.policy, auth.EmptyPolicy) }

// ChangePolicy implements [auth.Keeper].
func (c *Catalog) ChangePolicy(ctx context.Context, plan func(*auth.Policy) format.AccessChange) error {
	err := c.Change(ctx, func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: format.ChangeAccess, Access: plan(s.Policy())}
		switch {
		case change.Access.Empty():
			return change, errNoChange
		case change.Access.Security != nil:
			return change, change.Access.Security.Fits(s.WriteVersion())
		case len(change.Access.Quotas) > 0:
			return change, s.WriteVersion().Allows(format.Quotas)
		}
		return change, nil
	})
	if errors.Is(err, errNoChange) {
		return nil
	}
	return err
}

// ChangeSecurity commits what edit makes of the cluster's security, or returns its refusal.
func (c *Catalog) ChangeSecurity(ctx context.Context, edit func(*format.Security) error) error {
	return c.Change(ctx, func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		security := s.Policy().Security()
		err := edit(&security)
		return format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Security: &security}}, cmp.Or(security.Fits(s.WriteVersion()), err)
	})
}

// ForNode has every change refused while the catalog does not admit the node. Call it before any other method.
//
// That needs no clock: a change wins only the slot after the snapshot that it was checked against,
// so nothing from an open node follows the slot that secured the cluster, however long the node was paused.
func (c *Catalog) ForNode(offered format.Security) *Catalog {
	c.node = &offered
	return c
}

func (c *Catalog) admits(s *Snapshot) error {
	if c.node == nil {
		return nil
	}
	return s.Admits(*c.node)
}

func (c *Catalog) propose(base *Snapshot, plans []Plan, nonce format.Nonce) (*format.CatalogSlot, []error) {
	if err := c.admits(base); err != nil {
		return &format.CatalogSlot{}, slices.Repeat([]error{err}, len(plans))
	}
	return base.propose(plans, c.layout(), nonce, c.SlotBytes, c.MemoryBytes)
}
