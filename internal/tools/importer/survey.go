package importer

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"net/url"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
)

// A sighting is what one cluster says of a topic.
type sighting struct {
	partitions int
	id         [16]byte
	// identity tells it from any other topic of its name, as far as its cluster's version can.
	identity string
	settings []setting
}

// A plan is what a survey has found for one topic.
type plan struct {
	name           string
	source, target *sighting // the latter is nil if there is no such topic yet
	// finished says that it has been cut over, and stays so.
	finished bool
	// reopened has the target's ends, if it has been cut over and is to be locked again.
	reopened map[place]int64
}

func (p *plan) has(name string) string { return overridesOf(p.target.settings)[name] }

func (p *plan) places(count int) (places []place) {
	for i := range count {
		places = append(places, place{p.name, int32(i)})
	}
	return places
}

// survey makes the target's topics like the source's, and locks them. If it refuses one, it changes none.
func (im *importer) survey(ctx context.Context) error {
	return im.insist(ctx, func() error {
		plans, err := im.look(ctx)
		if err != nil {
			return err
		}
		var refusals []error
		for _, p := range plans {
			if err := im.check(ctx, p); lasting(err) {
				refusals = append(refusals, err)
			} else if err != nil {
				return err
			}
		}
		if len(refusals) > 0 {
			return refusal{errors.Join(refusals...)}
		}
		if err := im.prepare(ctx, plans); err != nil {
			return err
		}
		return im.adopt(ctx, plans)
	})
}

func (im *importer) look(ctx context.Context) ([]*plan, error) {
	from, sources, err := im.source.sight(ctx, im.wants)
	if err != nil {
		return nil, err
	}
	to, targets, err := im.target.sight(ctx, func(t kmsg.MetadataResponseTopic) bool { return sources[*t.Topic] != nil })
	if err != nil {
		return nil, err
	} else if from == to {
		return nil, refuse("the source and the target are the same cluster")
	}
	names := slices.Sorted(maps.Keys(sources))
	if idle := unmatched(im.Topics, names); len(idle) > 0 && (len(im.topics) == 0 || len(names) == 0) {
		return nil, refuse("the source shows no topic to import that matches %q", idle[0])
	}
	plans := make([]*plan, len(names))
	for i, name := range names {
		plans[i] = &plan{name: name, source: sources[name], target: targets[name]}
	}
	return plans, nil
}

func (l *link) sight(ctx context.Context, wanted func(kmsg.MetadataResponseTopic) bool) (cluster string, _ map[string]*sighting, _ error) {
	resp, err := l.metadata(ctx)
	if err != nil {
		return "", nil, err
	}
	if resp.ClusterID != nil {
		cluster = url.PathEscape(*resp.ClusterID)
	}
	found := map[string]*sighting{}
	for _, topic := range resp.Topics {
		if !wanted(topic) {
			continue
		}
		if err := l.failure(*topic.Topic, topic.ErrorCode, nil); err != nil {
			return "", nil, err
		}
		found[*topic.Topic] = &sighting{partitions: len(topic.Partitions), id: topic.TopicID, identity: cluster + "/" + hex.EncodeToString(topic.TopicID[:])}
	}
	settings, err := l.settings(ctx, slices.Sorted(maps.Keys(found)))
	for name, s := range found {
		s.settings = settings[name]
	}
	return cluster, found, err
}

// check decides what is to become of a topic that the target has already.
func (im *importer) check(ctx context.Context, p *plan) error {
	known := im.topics[p.name]
	switch {
	case p.target == nil && known != nil:
		return refuse("topic %s has been deleted from the target during the import", p.name)
	case p.target == nil:
		return nil
	}
	ours, locked := p.has(catalog.ImportSource) == p.source.identity, p.has(catalog.ImportLock) == "true"
	switch {
	case ours && !locked && known != nil:
		p.finished = true
		return nil
	case ours && !locked:
		return im.checkFinished(ctx, p)
	case locked && !ours:
		return refuse("topic %s is being imported from another cluster, or from an earlier topic of that name: delete it from the target, or leave it out", p.name)
	case p.target.partitions > p.source.partitions:
		if now, err := im.source.partitions(ctx, p.name); err != nil || now > p.source.partitions { // another run has seen them first
			return cmp.Or(err, errors.New("the source's topics are growing"))
		}
		return refuse("topic %s has %d partitions in the target, and only %d in the source: delete it from the target, or leave it out", p.name, p.target.partitions, p.source.partitions)
	case ours:
		return nil
	}
	ends, err := im.target.offsets(ctx, p.places(p.target.partitions), latest, uncommitted)
	if err == nil && slices.Max(slices.Collect(maps.Values(ends))) > 0 {
		return refuse("topic %s already has other events in the target: delete it there, or leave it out", p.name)
	}
	return err
}

// checkFinished lets a topic that was cut over be locked again, if the source has more and no producer has written to the target.
func (im *importer) checkFinished(ctx context.Context, p *plan) error {
	places := p.places(p.target.partitions)
	theirs, err := im.source.offsets(ctx, p.places(p.source.partitions), latest, uncommitted)
	if err != nil {
		return err
	}
	ours, err := im.target.offsets(ctx, places, latest, uncommitted)
	if err != nil {
		return err
	}
	more := slices.ContainsFunc(p.places(p.source.partitions), func(at place) bool { return theirs[at] > ours[at] })
	if p.finished = !more; p.finished {
		return nil
	}
	starts, err := im.target.offsets(ctx, places, earliest, uncommitted)
	if err != nil {
		return err
	}
	theirStarts, err := im.source.offsets(ctx, p.places(p.source.partitions), earliest, uncommitted)
	if err = cmp.Or(err, im.target.locate(ctx, places)); err != nil {
		return err
	}
	for _, at := range places {
		imported := ours[at] <= theirStarts[at] || ours[at] == theirs[at] // which will do if it has no event left
		if ours[at] > starts[at] {
			if imported, err = im.target.isImported(ctx, position{at, ours[at] - 1}); err != nil {
				return err
			}
		}
		if !imported || p.target.partitions > p.source.partitions {
			return refuse("topic %s has more events in the source\n%s", p.name, tooLate)
		}
	}
	p.reopened = ours
	return nil
}

// isImported reports whether an offset's batch is as an importer wrote it.
func (l *link) isImported(ctx context.Context, at position) (imported bool, err error) {
	missing := l.failure(at, kerr.OffsetNotAvailable.Code, nil)
	err = l.fetch(ctx, []position{at}, func(_ place, answer *fetched) error {
		if b := batch.First(answer.RecordBatches); b != nil {
			imported, missing = b.Imported(), nil
		} else if answer.LastStableOffset >= 0 && answer.LastStableOffset <= at.offset && at.offset < answer.HighWatermark {
			missing = nil // it is a producer's, in an open transaction
		}
		return nil
	})
	return imported, cmp.Or(err, missing)
}

func topicOf(p *plan) *topic {
	overrides, lost := carry(p.source.settings)
	settings, _ := catalog.ParseSettings(overrides) // which the target has taken
	return &topic{name: p.name, lost: lost, finished: p.finished, compacted: settings.Cleaning.On, protected: settings.Protected}
}

// adopt replaces what the importer knows of its topics. It looks up how far each new partition has been copied and compared.
func (im *importer) adopt(ctx context.Context, plans []*plan) error {
	topics := map[string]*topic{}
	var fresh []*partition
	for _, p := range plans {
		im.originals.note(p.name, p.source.id)
		t := topicOf(p)
		count := p.source.partitions
		if known := im.topics[p.name]; known != nil {
			t.partitions, t.compacted = slices.Clip(known.partitions), t.compacted || known.compacted
		}
		if p.finished {
			count = min(count, p.target.partitions)
		}
		for _, at := range p.places(count)[min(count, len(t.partitions)):] {
			t.partitions = append(t.partitions, &partition{place: at})
			fresh = append(fresh, t.partitions[at.index])
		}
		topics[p.name] = t
	}
	if err := im.recall(ctx, fresh, func(name string) bool { return topics[name].finished }); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(im.topics)) {
		if topics[name] == nil {
			im.Warn("topic %s has gone from the source; its copy stays as it is", name)
		}
	}
	for _, p := range plans {
		for _, lost := range topics[p.name].lost {
			if known := im.topics[p.name]; known == nil || !slices.Contains(known.lost, lost) {
				im.Warn("topic %s: %s=%q is not carried over: %s", p.name, lost.Name, lost.Value, lost.Why)
			}
		}
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	im.topics = topics
	return nil
}
