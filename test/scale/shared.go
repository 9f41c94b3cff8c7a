package main

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/tools/localstore"
)

// A storeTrouble is one that all nodes share, so no node is better placed than another.
type storeTrouble struct {
	name string
	localstore.Faults
}

var storeTroubles = []storeTrouble{
	{"delay", localstore.Faults{Delay: localstore.Span{Min: time.Second, Max: time.Second}}},
	{"jitter", localstore.Faults{Delay: localstore.Span{Min: time.Second, Max: 4 * time.Second}}},
	{"tail", localstore.Faults{TailShare: 0.3, TailDelay: localstore.Span{Min: 4 * time.Second, Max: 6 * time.Second}}},
	{"narrow", localstore.Faults{TransferMBps: 1.6}},
	{"trickle", localstore.Faults{TransferMBps: 0.2}},
	{"throttle", localstore.Faults{RateLimit: 15}},
}

// storeSlowForAll gives each trouble a cluster of its own, in which nothing may move.
func storeSlowForAll(ctx context.Context, r *rig) (err error) {
	for _, trouble := range storeTroubles {
		if r.role == "" || r.role == trouble.name {
			err = errors.Join(err, r.shareTrouble(ctx, trouble))
			r.stop()
		}
	}
	return err
}

func (r *rig) shareTrouble(ctx context.Context, trouble storeTrouble) error {
	const troubledFor, soundFor = 25 * time.Second, 10 * time.Second
	if err := r.start(ctx, slowNodes); err != nil {
		return err
	}
	_, err := r.bench(ctx, func(window context.Context) error {
		sleep(window, 3*time.Second)
		taken := func() int { return r.logged(takeoverLogged) - r.logged(laneOpened) }
		before := taken()
		err := r.Admin.SetFaults(ctx, localstore.Everyone, trouble.Faults)
		sleep(window, troubledFor)
		err = errors.Join(err, r.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{}))
		sleep(window, soundFor)
		takeovers, spells := taken()-before, r.logged("to=slow")+r.logged("to=stuck")
		r.target(takeovers+spells == 0, "none", "%s: %d takeovers and %d spells of being unfit", trouble.name, takeovers, spells)
		return err
	}, append([]string{"rate=4000", "producers=16", "partitions=64", "warmup=2s", "duration=40s", "topic_config.retention.ms=600000"}, stockClients...)...)
	return err
}
