package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
)

// prepare locks before it adds partitions, so that none is ever open to producers.
func (im *importer) prepare(ctx context.Context, plans []*plan) error {
	var creations []kmsg.CreateTopicsRequestTopic
	growths, changes := kmsg.NewPtrCreatePartitionsRequest(), map[string]map[string]*string{}
	var compared kadm.Offsets
	for _, p := range plans {
		for at, end := range p.reopened {
			compared.AddOffset(at.topic, at.index, end, -1)
		}
		wanted, _ := carry(p.source.settings)
		wanted[catalog.ImportLock], wanted[catalog.ImportSource] = "true", p.source.identity
		if p.target != nil && p.has(catalog.Protection) == "true" {
			wanted[catalog.Protection] = "true" // which only an operator lifts
		} else if wanted[catalog.Protection] == "true" {
			delete(wanted, catalog.Protection) // which comes with the unlock, since it would stop the trims
		}
		switch {
		case p.finished:
		case p.target == nil:
			creation := kmsg.CreateTopicsRequestTopic{Topic: p.name, NumPartitions: int32(p.source.partitions), ReplicationFactor: -1}
			for name, value := range wanted {
				creation.Configs = append(creation.Configs, kmsg.CreateTopicsRequestTopicConfig{Name: name, Value: &value})
			}
			creations = append(creations, creation)
		default:
			if some := changesTo(overridesOf(p.target.settings), wanted, p.source.settings); len(some) > 0 {
				changes[p.name] = some
			}
			if p.target.partitions < p.source.partitions {
				growths.Topics = append(growths.Topics, kmsg.CreatePartitionsRequestTopic{Topic: p.name, Count: int32(p.source.partitions)})
			}
		}
	}
	if err := im.target.create(ctx, creations, true); err != nil {
		return err
	}
	if err := im.target.commit(ctx, progressGroup, compared); err != nil {
		return err
	}
	if err := im.target.configure(ctx, changes); err != nil {
		return err
	}
	for _, p := range plans {
		if err := im.checkLocked(ctx, p); err != nil {
			return err
		}
	}
	if err := im.target.grow(ctx, growths); err != nil {
		return err
	}
	return im.target.create(ctx, creations, false)
}

// checkLocked unlocks a topic again if a producer has written to it between its survey and its lock. Those events would be taken for copies.
func (im *importer) checkLocked(ctx context.Context, p *plan) error {
	if p.target == nil || p.finished || p.has(catalog.ImportLock) == "true" {
		return nil
	}
	ends, err := im.target.offsets(ctx, p.places(p.target.partitions), latest, uncommitted)
	for at, end := range ends {
		if err != nil || end == p.reopened[at] {
			continue
		}
		undo := map[string]*string{catalog.ImportLock: nil}
		if p.reopened == nil {
			undo[catalog.ImportSource] = nil
		}
		if err := im.target.configure(ctx, map[string]map[string]*string{p.name: undo}); err != nil {
			return err
		}
		return refuse("a producer has just written to topic %s in the target: stop it, or leave the topic out", p.name)
	}
	return err
}

func (l *link) create(ctx context.Context, topics []kmsg.CreateTopicsRequestTopic, dryRun bool) error {
	const perRequest = 200
	for some := range slices.Chunk(topics, perRequest) {
		req := kmsg.NewPtrCreateTopicsRequest()
		req.Topics, req.ValidateOnly = some, dryRun
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return l.wrap(err)
		}
		for _, topic := range resp.Topics {
			err := l.failure("creating "+topic.Topic, topic.ErrorCode, topic.ErrorMessage)
			if errors.Is(err, kerr.InvalidConfig) {
				return fmt.Errorf("%w; the target must be Driftlog, and all its nodes must have the import command", err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *link) grow(ctx context.Context, req *kmsg.CreatePartitionsRequest) error {
	if len(req.Topics) == 0 {
		return nil
	}
	resp, err := req.RequestWith(ctx, l)
	if err != nil {
		return l.wrap(err)
	}
	for _, topic := range resp.Topics {
		err := l.failure("adding partitions to "+topic.Topic, topic.ErrorCode, topic.ErrorMessage)
		if errors.Is(err, kerr.InvalidPartitions) { // another run may have added them
			asked := slices.IndexFunc(req.Topics, func(t kmsg.CreatePartitionsRequestTopic) bool { return t.Topic == topic.Topic })
			if has, failure := l.partitions(ctx, topic.Topic); failure != nil || asked >= 0 && has >= int(req.Topics[asked].Count) {
				err = failure
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *link) partitions(ctx context.Context, name string) (count int, _ error) {
	resp, err := l.metadata(ctx, name)
	if err != nil {
		return 0, err
	}
	for _, topic := range resp.Topics {
		count, err = len(topic.Partitions), l.failure(name, topic.ErrorCode, nil)
	}
	return count, err
}
