package catalog

import (
	"cmp"
	"context"
	"errors"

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
		if change.Access.Empty() {
			return change, errNoChange
		}
		return change, nil
	})
	if errors.Is(err, errNoChange) {
		return nil
	}
	return err
}
