// Package importer copies topics from any Kafka cluster into Driftlog at the same offsets, with their settings and their groups' commits.
//
// It keeps no state of its own. A topic's settings say where it is from and whether it is still locked, and its ends say how far it has
// been copied. A node stores an imported batch only at the offset that it states. So a run can be killed at any moment, and two can run at once.
//
// survey.go makes and locks the topics, copy.go and convert.go move the batches, compare.go reads both sides back, and groups.go
// carries the commits. marks.go, epochs.go, listing.go and quiet.go have what a cutover must prove, and rounds.go, follow.go and cutover.go
// put the steps in order. docs/import.md is the manual, and journal/import.md has the reasons.
package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/semaphore"
)

// streams is how many partitions are converted or compared at once.
const streams = 8

// A Config says what to import.
type Config struct {
	// Source and Target are how a client reaches each cluster.
	Source, Target []kgo.Opt
	// These are patterns, as for file names. With no Groups, no commits are copied.
	Topics, Exclude, Groups []string
	// Follow keeps up with the source until another run has made the cutover.
	Follow bool
	// Snapshot makes the cutover even though the source has producers.
	Snapshot bool
	// Quiet is for how long the source must have had no new event before any other cutover.
	Quiet time.Duration
	// Warn and Show may be called from any goroutine.
	Warn func(format string, args ...any)
	Show func(Progress)
}

type importer struct {
	Config
	source, target     *link
	copiers, comparers []*stream
	commits            commitCarrier
	window             *semaphore.Weighted
	originals          originals

	copiedEvents, copiedBytes, comparedEvents atomic.Int64

	// topics is replaced whole, by the goroutine of Run. Others need mu for it, and for the partitions' goals.
	mu     sync.Mutex
	topics map[string]*topic
	// grewAt is when a goal was last seen to change, or first seen.
	grewAt time.Time
}

type topic struct {
	name                string
	partitions          []*partition
	lost                []LostSetting
	compacted, finished bool
	// protected says that the source has deletion.protection.
	protected bool
}

type partition struct {
	place
	// first is where the source began when this run met the partition.
	first int64
	// start and goal are the source's first offset and its last stable one, as last seen.
	start, goal int64
	// trimTo is where the target is to start, or 0 if that is done.
	trimTo           int64
	copied, compared atomic.Int64
	marks
}

func placesOf(partitions []*partition) []place {
	places := make([]place, len(partitions))
	for i, p := range partitions {
		places[i] = p.place
	}
	return places
}

// Run returns once the topics have been cut over: they are equal to the source's, and open to producers.
// After an error they stay locked, and another run goes on with them.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.readLists(); err != nil {
		return nil, err
	}
	im := &importer{Config: config, window: semaphore.NewWeighted(windowBytes)}
	hangUp, err := im.connect()
	defer hangUp()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if err := im.insist(ctx, func() error { return im.checkLists(ctx) }); err != nil {
		return nil, err
	}
	if err := im.survey(ctx); err != nil {
		return nil, err
	}
	defer im.showProgress(ctx)()
	if im.Follow {
		err = im.follow(ctx)
	} else {
		err = im.catchUp(ctx)
	}
	if err != nil {
		return nil, err
	}
	groups, err := im.cutOver(ctx)
	if err != nil {
		return nil, err
	}
	return im.report(groups, time.Since(began)), nil
}

// connect makes clients, which dial when they are first used.
func (im *importer) connect() (hangUp func(), failure error) {
	var links []*link
	open := func(side string, options []kgo.Opt, known *originals) *link {
		l, err := dial(side, options, known)
		if failure = cmp.Or(failure, err); err == nil {
			links = append(links, l)
		}
		return l
	}
	newStream := func() *stream {
		return &stream{importer: im, source: open("the source", im.Source, &im.originals), target: open("the target", im.Target, nil)}
	}
	own, forGroups := newStream(), newStream()
	im.source, im.target = own.source, own.target
	im.commits = commitCarrier{source: forGroups.source, target: forGroups.target, patterns: im.Groups, whole: !im.Follow, stable: !im.Follow && !im.Snapshot}
	for range streams {
		im.copiers, im.comparers = append(im.copiers, newStream()), append(im.comparers, newStream())
	}
	return func() {
		for _, l := range links {
			l.Close()
		}
	}, failure
}

// list returns the topics that have been cut over, or those that have not, in order.
func (im *importer) list(finished bool) (topics []*topic, partitions []*partition) {
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(im.topics)) {
		if t := im.topics[name]; t.finished == finished {
			topics, partitions = append(topics, t), append(partitions, t.partitions...)
		}
	}
	return topics, partitions
}
