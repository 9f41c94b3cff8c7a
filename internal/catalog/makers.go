package catalog

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/quota"
)

// Partitions count against the user who made them, for as long as their topic exists. The catalog has no maker for those
// that were made without authentication, or before the write version had a place for one. They count as [quota.Anonymous]'s.

// ErrOverQuota refuses partitions to a user who has made enough.
var ErrOverQuota error = auth.Refusal{Code: kerr.PolicyViolation, Reason: `the user may make no more partitions: delete some topics, or see "driftlog quota --help"`}

// MadeBy holds a plan to the limit of whoever asks for it, and notes who has made any partitions that it adds.
func MadeBy(actor audit.Actor, plan Plan) Plan {
	if plan == nil || actor.Principal == "" {
		return plan
	}
	user := auth.UserOf(actor.Principal)
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change, err := plan(s, lanes)
		if err != nil || len(change.Lanes) == 0 || !s.WriteVersion().Has(format.Quotas) {
			return change, err
		}
		if user != quota.Anonymous {
			change.Maker = user
		}
		return change, s.admitMaker(change, actor)
	}
}

// admitMaker goes by the user's quota. Without one, the last tenth of the room is kept from a user who has made most of the rest.
func (s *Snapshot) admitMaker(c format.CatalogChange, actor audit.Actor) error {
	has, quotas := s.made[c.Maker], s.Policy().Quotas()
	if limit, set := quotas.Limit(quota.Partitions, quotas.Spelling(auth.UserOf(actor.Principal), auth.UserOf(actor.OtherPrincipal))); set {
		if has.partitions+len(c.Lanes) > limit {
			return fmt.Errorf("%w (it has made %d, and its %s is %d)", ErrOverQuota, has.partitions, quota.Partitions, limit)
		}
		return nil
	}
	super := slices.ContainsFunc(s.Policy().Security().SuperUsers, func(p string) bool { return p == actor.Principal || p == actor.OtherPrincipal })
	hogs := func(own, all, growth, room int) bool {
		return room > 0 && own+growth > room/2 && all+growth > room/10*9
	}
	all := s.inUse()
	if c.Maker != "" && !super && (hogs(has.partitions, all.partitions, len(c.Lanes), MaxPartitions) || hogs(has.bytes, all.bytes, weigh(c.Name, len(c.Lanes), c.Overrides), s.room)) {
		return fmt.Errorf("%w (the last tenth of the cluster's room is kept for other users)", ErrOverQuota)
	}
	return nil
}

// made is what one user's partitions come to. Each has an equal part of its topic's bytes.
type made struct{ partitions, bytes int }

// inUse leaves out the trash, whose room other users can have when they need it.
func (s *Snapshot) inUse() made {
	all := made{bytes: s.Bytes() - s.topicsBytes}
	for _, m := range s.made {
		all.partitions, all.bytes = all.partitions+m.partitions, all.bytes+m.bytes
	}
	return all
}

// countMade adds a topic to what its makers have made, or with a sign of -1 takes it away.
func (s *Snapshot) countMade(t *Topic, sign int) {
	unnamed := t.Partitions()
	add := func(user string, partitions int) {
		m := s.made[user]
		m.partitions, m.bytes = m.partitions+sign*partitions, m.bytes+sign*(t.bytes()*partitions/max(len(t.Lanes), 1))
		if s.made[user] = m; m == (made{}) {
			delete(s.made, user)
		}
	}
	for _, maker := range t.makers {
		add(maker.User, int(maker.Partitions))
		unnamed -= maker.Partitions
	}
	add("", int(unnamed))
}

// withMaker returns a topic's makers after a change.
func withMaker(makers []format.Maker, c format.CatalogChange) []format.Maker {
	if c.Maker == "" {
		return makers
	}
	makers = slices.Clone(makers)
	if i := slices.IndexFunc(makers, func(m format.Maker) bool { return m.User == c.Maker }); i >= 0 {
		makers[i].Partitions += int32(len(c.Lanes))
		return makers
	}
	return append(makers, format.Maker{User: c.Maker, Partitions: int32(len(c.Lanes))})
}

// restoreMakers is for a topic from a checkpoint.
func (s *Snapshot) restoreMakers(t *Topic, makers []format.Maker) {
	if !s.Trashed(t.ID) {
		s.countMade(t, -1)
		defer s.countMade(t, 1)
	}
	s.count(t, -1)
	t.makers = makers
	s.count(t, 1)
}
