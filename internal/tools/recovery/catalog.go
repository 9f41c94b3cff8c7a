package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrSecurityUnknown refuses to guess that a cluster was open to all.
var ErrSecurityUnknown = errors.New("the cluster had users or ACLs, and the part of its catalog that made clients log in may be missing: " +
	"pass the nodes' security flags (--sasl or --tls-client-ca, with any --super-users, --tls-cert and --tls-key), or --no-security if anyone could connect")

// readCatalog folds the newest checkpoint and the slots after it, up to the first that is missing.
func (p *Plan) readCatalog(ctx context.Context) error {
	c := catalog.New(p.source, func() catalog.Layout { return catalog.Layout{} }, func() {})
	if err := c.ReadToEnd(ctx); errors.Is(err, catalog.ErrLost) {
		p.catalogShort = true
	} else if err != nil {
		return err
	}
	if p.catalog = c.Snapshot(); p.catalog.Slots() == 0 {
		return fmt.Errorf("%s is missing, and no checkpoint of the catalog stands in for it: nothing says what the topics were", format.CatalogKey(0))
	}
	if err := p.catalog.WriteVersion().Served(); err != nil {
		return err
	}
	p.access = p.catalog.Policy().AsChange()
	return p.dateCatalog(ctx)
}

// dateCatalog finds a time up to which no change is missing: that of the last slot that is used. A checkpoint's would be later.
func (p *Plan) dateCatalog(ctx context.Context) error {
	const slotsBack = 100
	slots, after := p.catalog.Slots(), ""
	if slots > slotsBack {
		after = format.CatalogKey(slots - slotsBack)
	}
	listed, err := listPage(ctx, p.source, format.CatalogPrefix, after, slotsBack)
	if err != nil {
		return err
	}
	for _, object := range listed {
		if object.Key < format.CatalogKey(slots) {
			p.catalogTime = object.Modified
		}
	}
	if p.last, err = roster.LastRecovery(ctx, p.source); err != nil {
		return err
	} else if p.last.Mark != "" && p.last.Mark != p.mark {
		return overtakenBy(p.last)
	}
	if p.packs.firstEpoch = p.last.Epoch; p.last.CatalogSlots == slots {
		p.catalogTime = time.UnixMilli(p.last.CatalogMillis)
	}
	return nil
}

// settleSecurity keeps the cluster closed if anything in the bucket says that it was.
func (p *Plan) settleSecurity(ctx context.Context) error {
	later, err := p.laterAccess(ctx)
	if err != nil {
		return err
	}
	offered, err := p.offeredSecurity(ctx)
	if err != nil {
		return err
	}
	var candidates []format.Security
	for _, change := range append([]format.AccessChange{p.access}, later...) {
		if change.Security != nil {
			candidates = append(candidates, *change.Security)
		}
	}
	// Flags say nothing of subjects, which are matched as if a node had secured the cluster with them.
	for _, flags := range append([]format.Security{p.Security}, offered...) {
		flags.ExactSubjects = true
		if change := p.catalog.Policy().SecuredBy(flags); change.Security != nil {
			candidates = append(candidates, *change.Security)
		}
	}
	if i := slices.IndexFunc(candidates, format.Security.Authenticates); i >= 0 {
		if p.NoSecurity {
			return errors.New(`--no-security does not apply: the cluster made clients log in, and a recovery never opens one; see "driftlog security --help"`)
		}
		p.access.Security = &candidates[i]
	} else if hadUsers := len(later)+len(p.access.Stored)+len(p.access.Granted) > 0; hadUsers && !p.NoSecurity {
		// A catalog that ends early may have no sign of that.
		return ErrSecurityUnknown
	}
	return nil
}

// writeVersion is the new cluster's. One that took tokens or merged batches had been raised to a version that has them, even if the copy of
// its catalog ends before the raise. "driftlog upgrade" cannot make up for that: it would write into the catalog's gap.
func (p *Plan) writeVersion() format.Version {
	if p.packs.merged.Load() || slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.merges }) {
		return max(p.catalog.WriteVersion(), format.MergedBatches.Since())
	}
	if p.access.Security != nil && p.access.Security.Tokens {
		return max(p.catalog.WriteVersion(), format.TokenLogins.Since())
	}
	return p.catalog.WriteVersion()
}

// laterAccess returns the changes to access that are beyond a missing slot. It may have each twice.
func (p *Plan) laterAccess(ctx context.Context) (changes []format.AccessChange, err error) {
	listed, err := list(ctx, p.source, format.CatalogPrefix, format.CatalogKey(p.catalog.Slots()))
	if err != nil {
		return nil, err
	}
	copies, err := list(ctx, p.source, format.CatalogCopiesPrefix, format.CatalogCopyKey(p.catalog.Slots()))
	if err != nil {
		return nil, err
	}
	listed = append(listed, copies...)
	slices.SortStableFunc(listed, func(a, b store.Object) int { return cmp.Compare(format.OriginalOf(a.Key), format.OriginalOf(b.Key)) })
	for _, object := range listed {
		slot, err := store.Decode(get(ctx, p.source, object.Key, store.Range{}), format.DecodeCatalogSlot)
		if p.catalogShort = true; unusable(err) {
			continue
		} else if err != nil {
			return nil, format.InObject(object.Key, err)
		}
		for _, change := range slot.Changes {
			if !change.Access.Empty() {
				changes = append(changes, change.Access)
			}
		}
	}
	return changes, nil
}

// offeredSecurity returns what the last nodes' flags offered, the newest first. A node that asks for logins secures its cluster.
func (p *Plan) offeredSecurity(ctx context.Context) ([]format.Security, error) {
	listed := slices.Clone(p.heartbeats)
	slices.SortStableFunc(listed, func(a, b store.Object) int { return b.Modified.Compare(a.Modified) })
	// One from before the catalog's last change says nothing that the catalog does not, and an operator may have opened the cluster since.
	listed = slices.DeleteFunc(listed, func(o store.Object) bool { return !p.catalogShort && o.Modified.Before(p.catalogTime) })
	offered := make([]format.Security, len(listed))
	return offered, each(listed, requestsAtOnce, func(i int, object store.Object) error {
		heartbeat, err := store.Decode(get(ctx, p.current, object.Key, store.Range{}), format.DecodeHeartbeat)
		if err == nil {
			offered[i] = heartbeat.Build.Offered
		}
		return unlessUnusable(err)
	})
}

// newCatalog makes the same topics with new UUIDs. Their numbers stay, since packs have those.
func (p *Plan) newCatalog(epoch format.Epoch) (slots []*format.CatalogSlot, _ *catalog.Snapshot, _ error) {
	const changesPerSlot, itemsPerChange = 64, 32
	old := p.catalog.Checkpoint()
	changes := []format.CatalogChange{
		{Action: format.RaiseVersion, Version: p.writeVersion(), Access: format.AccessChange{Security: p.access.Security}},
		{Action: format.ConfigureCluster, Overrides: old.Overrides},
	}
	for some := range slices.Chunk(p.access.Stored, itemsPerChange) {
		changes = append(changes, format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Stored: some}})
	}
	for some := range slices.Chunk(p.access.Granted, itemsPerChange) {
		changes = append(changes, format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Granted: some}})
	}
	for some := range slices.Chunk(p.access.Quotas, itemsPerChange) {
		changes = append(changes, format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Quotas: some}})
	}
	var lastKept format.TopicID
	for _, t := range old.Topics {
		if made := p.topicChanges(t); made != nil {
			changes, lastKept = append(changes, catalog.Trashing(made, p.prolong(t.Stay))...), t.ID
		}
	}
	if last := p.lastTopic(); last > lastKept {
		changes = append(changes, catalog.Spending(last)...)
	}
	for some := range slices.Chunk(changes, changesPerSlot) {
		slots = append(slots, &format.CatalogSlot{Slot: int64(len(slots)), Nonce: format.NewNonce(), Lanes: int32(len(p.lanes)), Changes: some})
	}
	// A namesake's leader epochs follow from the slot of the deletion. They must be above those of kept topics, and of new ones, which begin at the lanes' epoch.
	least := catalog.SlotsToPass(int32(epoch))
	for _, l := range p.order {
		least = max(least, catalog.SlotsToPass(l.leaderEpoch()))
	}
	for len(slots) < least {
		slots = append(slots, &format.CatalogSlot{Slot: int64(len(slots)), Nonce: format.NewNonce(), Lanes: int32(len(p.lanes))})
	}
	for shard := range p.shards {
		slots[0].Shards = append(slots[0].Shards, p.shards[shard].lane)
	}
	folded, err := new(catalog.Snapshot).With(slots...)
	return slots, folded, err
}

// lastTopic is the highest number of which the copy has a trace. Packs that are kept may have its events, so no new topic gets it.
func (p *Plan) lastTopic() format.TopicID {
	last := p.catalog.Checkpoint().LastTopic
	for name := range p.packs.sections {
		last = max(last, name.Topic)
	}
	for _, l := range p.lanes {
		for name := range l.partitions {
			last = max(last, name.Topic)
		}
	}
	return last
}

// prolong gives the operator a day to restore a topic, since its restoration may be what the catalog has lost.
func (p *Plan) prolong(stay format.Stay) format.Stay {
	if stay != (format.Stay{}) {
		stay.UntilMillis = max(stay.UntilMillis, max(p.newest, time.Now().UnixMilli())+(24*time.Hour).Milliseconds())
	}
	return stay
}

// trash is the new catalog's.
func (p *Plan) trash() (trash format.Trash) {
	for _, topic := range p.catalog.Trash() {
		if p.logs[format.Partition{Topic: topic.ID}] != nil {
			trash = append(trash, topic.ID)
		}
	}
	slices.Sort(trash)
	return trash
}

func (p *Plan) topicChanges(t format.CatalogTopic) []format.CatalogChange {
	create := format.CatalogChange{Action: format.CreateTopic, Topic: t.ID, UUID: format.NewNonce(), Name: t.Name, Overrides: t.Overrides}
	compacted := p.catalog.Kept(t.ID).EverCompacted
	for index := range int32(len(t.Lanes)) {
		l := p.logs[format.Partition{Topic: t.ID, Index: index}]
		if l == nil {
			return nil // a lane has seen it deleted
		}
		create.Lanes, compacted = append(create.Lanes, l.lane), compacted || l.root.CleanTo() > 0
	}
	// One change makes each user's share of the partitions, which count against that user's quota.
	changes, lanes, first := []format.CatalogChange{create}, create.Lanes, int32(len(create.Lanes))
	for _, maker := range t.Makers {
		first -= maker.Partitions
	}
	changes[0].Lanes = lanes[:first]
	for _, maker := range t.Makers {
		if first > 0 {
			changes = append(changes, format.CatalogChange{Action: format.GrowTopic, Topic: t.ID, FirstIndex: first})
		}
		last := &changes[len(changes)-1]
		last.Lanes, last.Maker, first = lanes[first:][:maker.Partitions], maker.User, first+maker.Partitions
	}
	if !compacted {
		return changes
	}
	// The catalog learns that a topic's offsets may have gaps only from its having had this policy.
	changes[0].Overrides = map[string]string{"cleanup.policy": "compact"}
	return append(changes, format.CatalogChange{Action: format.ConfigureTopic, Topic: t.ID, Overrides: t.Overrides})
}
