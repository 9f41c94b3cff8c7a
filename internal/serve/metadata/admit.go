package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

// Admitted reports whether the node can read the catalog, and meets the cluster's security.
func (t *Tracker) Admitted() bool { return t.admitted.Load() }

// Admit secures the cluster if this is its first node to authenticate, and refuses to go on if the
// node is too open for it. Nothing has been served so far, and the node has not joined.
func (t *Tracker) Admit(ctx context.Context) error {
	if err := t.recordSecurity(ctx); err != nil {
		return err
	}
	offered, policy := t.Security, t.Catalog.Snapshot().Policy()
	if err := t.Catalog.Snapshot().Admits(offered); err != nil {
		return err
	}
	cluster := policy.Security()
	if len(offered.SuperUsers) > 0 && cluster.Authenticates() && !slices.Equal(offered.SuperUsers, cluster.SuperUsers) {
		t.Logger.Warn(`--super-users is ignored, since the cluster has its own; change those with "driftlog security set"`, "super_users", cluster.SuperUsers)
	}
	if offered.TLS && cluster.Authenticates() && !cluster.TLS {
		t.Logger.Warn(`nodes without TLS may still serve this cluster; once all have it, run "driftlog security set --require-tls"`)
	}
	if offered.Certificates && !cluster.ExactSubjects {
		t.Logger.Warn(`a certificate also has the rights of a subject with the same parts in another order; see "driftlog security set --help"`)
	}
	t.admitted.Store(true)
	t.CheckAdmission() // the catalog may have grown just now
	return nil
}

// recordSecurity makes the node's flags the cluster's, if that has none.
func (t *Tracker) recordSecurity(ctx context.Context) error {
	offered := t.Security
	offered.ExactSubjects = true
	for offered.Authenticates() && !t.Catalog.Snapshot().Policy().Security().Authenticates() {
		err := t.Catalog.ChangePolicy(ctx, func(p *auth.Policy) format.AccessChange { return p.SecuredBy(offered) })
		if ctx.Err() != nil || err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return cmp.Or(err, ctx.Err())
		}
		if err == nil {
			t.warnOfEarlierUsers()
		}
	}
	return nil
}

func (t *Tracker) warnOfEarlierUsers() {
	const maxNamed = 20
	policy := t.Catalog.Snapshot().Policy()
	t.Logger.Info("the cluster now requires authentication", "super_users", policy.Security().SuperUsers)
	if users := policy.Users(); len(users) > 0 || policy.ACLs() > 0 {
		t.Logger.Warn("these users and ACLs are from before the cluster required authentication; if a node ever ran without it, "+
			`anyone could have set the passwords: set them again with "driftlog user set --store", and read "driftlog acl list"`,
			"users", len(users), "first_users", users[:min(len(users), maxNamed)], "acls", policy.ACLs())
	}
}

// CheckAdmission shuts a running node out, for good, once the catalog no longer admits it.
func (t *Tracker) CheckAdmission() {
	if err := t.Catalog.Snapshot().Admits(t.Security); err != nil && t.admitted.Swap(false) {
		t.ShutOut <- err
	}
}
