package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

// This file has producers that go where Metadata says, as real clients do, and then take the cluster at its word.

const (
	pipeliners, pipelineInterval = 6, 100 * time.Millisecond
	// maxLinkLag is how late a pipeliner's link may deliver. Half of them are prompt.
	maxLinkLag = 8 * time.Second

	quitters, quitterPartitions = 8, 6
	// maxQuitterDeadline is how long one may try with an event, and maxQuitterPause how long it may wait before the next.
	maxQuitterDeadline, maxQuitterPause = 5 * time.Second, 8 * time.Second

	minMappedLife, maxMappedLife = 10 * time.Second, 40 * time.Second
	// mappedPatience outlasts a late link and a refusal.
	mappedPatience = 15 * time.Second
)

func (s *session) startMapped(p *phases) {
	for _, produce := range slices.Concat(slices.Repeat([]func(*phases){s.pipeline}, pipeliners), slices.Repeat([]func(*phases){s.quitAndGoOn}, quitters)) {
		p.writers.Go(func() {
			for sleep(p.writing, retryPause) {
				produce(p)
			}
		})
	}
}

// A mappedClient has one client id, a map that it keeps fresh, and a connection to each node that the map has named.
type mappedClient struct {
	*session
	life context.Context
	id   string
	lag  func() time.Duration // of a new connection

	mu     sync.Mutex
	routes [mainPartitions]route
	lines  map[string]*line // nil while one is being opened
}

func (s *session) newMappedClient(life context.Context, id string, lag func() time.Duration) *mappedClient {
	c := &mappedClient{session: s, life: life, id: id, lag: lag, lines: map[string]*line{}}
	s.probes.Go(func() {
		for sleep(life, retryPause) {
			c.followMetadata(anyBroker(s.targets()))
		}
	})
	return c
}

// followMetadata asks one node for a few seconds. As clients do, it ignores a route with an older leader epoch.
func (c *mappedClient) followMetadata(address string) {
	ctx, cancel := context.WithTimeout(c.life, wanderPatience)
	defer cancel()
	l, err := c.openLine(ctx, c.id, address)
	for ; err == nil && l.life.Err() == nil; sleep(l.life, restlessAge) {
		l.send(metadataRequest(c.nameOf(history.Main)), func(response kmsg.Response) {
			routes, _ := c.routesIn(response)
			c.mu.Lock()
			defer c.mu.Unlock()
			for p, r := range routes {
				if r.leader != "" && r.epoch >= c.routes[p].epoch {
					c.routes[p] = r
				}
			}
		})
	}
}

// lineFor returns nil until there is a connection to the partition's leader.
func (c *mappedClient) lineFor(partition int32) *line {
	c.mu.Lock()
	defer c.mu.Unlock()
	address := c.routes[partition].leader
	l, known := c.lines[address]
	if address == "" || known && (l == nil || l.life.Err() == nil) {
		return l
	}
	c.lines[address] = nil
	c.probes.Go(func() { c.open(address) })
	return nil
}

func (c *mappedClient) open(address string) {
	l, err := c.openLine(c.life, c.id, address)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		delete(c.lines, address)
		return
	}
	l.conn, c.lines[address] = network.Late(l.life, l.conn, c.lag()), l
}

// sendOrHangUp is send with a client's request timeout.
func (l *line) sendOrHangUp(request kmsg.Request, answered func(kmsg.Response)) {
	overdue := time.AfterFunc(mappedPatience, l.hangUp)
	l.send(request, func(response kmsg.Response) {
		overdue.Stop()
		answered(response)
	})
}

// spell is the time for which one short-lived producer writes.
func spell(writing context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(writing, minMappedLife+rand.N(maxMappedLife-minMappedLife))
}

// pipeline is a producer without idempotence that never waits and never retries. When its map changes,
// what it sent on a late link to the old node arrives after what it sends to the new. Half of them have
// timestamps that show which was sent first.
func (s *session) pipeline(p *phases) {
	life, end := context.WithCancel(p.writing)
	defer time.AfterFunc(mappedPatience, end) // by when it has had its last answers
	writing, stop := spell(life)
	defer stop()
	events, partitions := s.newSeries(), somePartitions(plainPartitions)
	events.producer |= history.PlainProducer | history.MappedProducer | []uint32{0, clockedProducer}[rand.N(2)]
	c := s.newMappedClient(life, events.name("pipeliner"), func() time.Duration {
		return []time.Duration{0, 0, rand.N(maxLinkLag / 4), rand.N(maxLinkLag)}[rand.N(4)]
	})
	var newestAcked [mainPartitions]highest
	for sleep(writing, pipelineInterval) {
		led := map[*line][]int32{}
		for _, partition := range partitions {
			if l := c.lineFor(partition); l != nil && !s.idle.Load() {
				led[l] = append(led[l], partition)
			}
		}
		for l, partitions := range led {
			request, sent := s.appendTo(partitions, events)
			l.sendOrHangUp(request, func(response kmsg.Response) {
				for _, a := range appended(response) {
					e := s.recordOnlyAnswer(c.id, a, sent[a.Partition])
					if newest := &newestAcked[a.Partition]; newest.Load() > int64(e.Event) {
						e.Kind = history.Overtaken
						s.Record(e)
					} else if a.ErrorCode == 0 {
						newest.raise(int64(e.Event))
					}
				}
			})
		}
	}
}

// A quitter is one partition's share of an idempotent producer that behaves as franz-go did up to 1.22.1. It retries an event
// that may have been stored for as long as it takes. It gives any other up at a deadline, and uses that sequence for the next.
type quitter struct {
	*mappedClient
	events    *series
	partition int32
	next      producerStamp
	// reuses says that the next sequence has been sent already, with an event that was given up.
	reuses bool
}

func (s *session) quitAndGoOn(p *phases) {
	life, end := context.WithCancel(p.life)
	defer end()
	var stamp producerStamp
	if until(p.writing, func() (err error) {
		stamp, err = s.newProducer(life, anyBroker(s.targets()))
		return err
	}) != nil {
		return
	}
	writing, stop := spell(p.writing)
	defer stop()
	c := s.newMappedClient(life, s.newSeries().name("quitter"), func() time.Duration { return 0 })
	together(somePartitions(quitterPartitions), func(partition int32) {
		q := &quitter{mappedClient: c, events: s.newSeries(), partition: partition, next: stamp}
		// It outlives its spell until a sequence that it gave up has been used.
		for (writing.Err() == nil || q.reuses) && sleep(p.writing, mostlyShort(maxQuitterPause)) {
			if !s.idle.Load() && !q.produce(time.Now().Add(mostlyShort(maxQuitterDeadline))) {
				return
			}
		}
	})
}

func mostlyShort(longest time.Duration) time.Duration {
	return time.Duration(float64(longest) * rand.Float64() * rand.Float64() * rand.Float64())
}

// produce sends one event, and returns false if the producer cannot go on.
func (q *quitter) produce(deadline time.Time) bool {
	id, record := q.events.next(history.Main)
	request := q.produceRequest(mappedPatience, kmsg.ProduceRequestTopicPartition{Partition: q.partition, Records: q.next.batchOf(record)})
	for unsure := false; q.life.Err() == nil; sleep(q.life, retryPause) {
		l := q.lineFor(q.partition)
		if l == nil {
			continue
		}
		a := l.appendOne(request)
		e := history.Entry{Client: q.id, Topic: history.Main, Partition: q.partition, Offset: a.BaseOffset, Event: id, Code: a.ErrorCode}
		switch unsure = unsure || history.MayBeStored(a.ErrorCode); {
		case a.ErrorCode == 0:
			if q.acked(e); q.reuses {
				e.Kind = history.Reused
				q.Record(e)
			}
			q.next.sequence, q.reuses = q.next.sequence+1, false
			return true
		case a.ErrorCode != history.NoAnswer && !kerr.IsRetriable(kerr.ErrorForCode(a.ErrorCode)):
			return false // and the tap has it
		case !unsure && time.Now().After(deadline):
			e.Kind, q.reuses = history.Abandoned, true
			q.Record(e)
			return true
		}
	}
	return false
}

// appendOne waits for the answer to a request with one batch.
func (l *line) appendOne(request *kmsg.ProduceRequest) kmsg.ProduceResponseTopicPartition {
	answer := make(chan kmsg.ProduceResponseTopicPartition, 1)
	l.sendOrHangUp(request, func(response kmsg.Response) { answer <- appended(response)[0] })
	select {
	case a := <-answer:
		return a
	case <-l.life.Done():
		return kmsg.ProduceResponseTopicPartition{ErrorCode: history.NoAnswer}
	}
}
