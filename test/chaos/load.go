package chaos

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	steadyProducers, edgeProducers = 3, 8
	// Shares of the load's rate. The steady producers have the rest.
	edgeShare, briefShare = 0.15, 0.1
	// restlessShare is on top of that.
	restlessShare = 0.1

	sendInterval = 20 * time.Millisecond
	// A producer's rate and its hot partitions change this often.
	moodInterval = 7 * time.Second
	// warmUp gives the groups time to settle, after which any rebalance of a steady one counts.
	warmUp = 5 * time.Second
)

// A Load says how much clients do.
type Load struct {
	Seed     uint64
	Duration time.Duration
	Rate     float64 // events a second, on average
	// Foreign names other people's clients that join in.
	Foreign []string
	// Features add clients and topics of their own, and change nothing for the others.
	Features []history.Feature
	// Uncapped has every franz-go client use KIP-890. Without it the open bug old-transactions-fail fails most runs with transactions.
	Uncapped bool
	// Compression, if it is set, is the compression.type of the main topic and of those that expire or are trimmed. So their batches are merged.
	Compression string
	// Dir is for their logs.
	Dir string
}

// phases ends a load's clients in order: first the writing, then the waiting for acks, then the reading.
type phases struct {
	writing, life    context.Context
	writers, readers sync.WaitGroup
	groups           []*group
}

// run keeps clients at work while meanwhile runs, then lets them finish.
func (s *session) run(ctx context.Context, load Load, meanwhile func()) error {
	if err := s.createTopics(ctx, load.Compression); err != nil {
		return err
	}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	writing, stopWriting := context.WithCancel(life)
	p := &phases{writing: writing, life: life}
	defer func() {
		stopWriting()
		end()
		p.writers.Wait()
		p.readers.Wait()
		s.probes.Wait()
	}()
	s.startWriters(p, load.Rate)
	s.startReaders(p)
	s.startStockClients(p, load.Rate)
	if err := s.startForeign(p, load); err != nil {
		return err
	}
	if err := s.startFeatures(p, load); err != nil {
		return err
	}
	s.await(ctx, "the groups' first reads", func() { p.awaitGroups(func(g *group) bool { return g.started.Load() }) })
	sleep(ctx, warmUp)
	s.Record(history.Entry{Kind: history.Loaded})
	meanwhile()

	stopWriting()
	s.await(life, "the producers' last appends", p.writers.Wait)
	s.await(life, "the groups' last reads", func() { p.awaitGroups(s.hasReadAll) })
	s.awaitStable(life)
	for _, g := range p.groups {
		s.Record(history.Entry{Kind: history.Drained, Group: g.label})
	}
	return nil
}

func (p *phases) awaitGroups(ready func(*group) bool) {
	for _, g := range p.groups {
		for !ready(g) && sleep(p.life, retryPause) {
		}
	}
}

// await records it if wait outlasts all patience.
func (s *session) await(ctx context.Context, what string, wait func()) {
	done := make(chan struct{})
	go func() {
		wait()
		close(done)
	}()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(patience):
		s.Record(history.Entry{Kind: history.Stuck, Text: fmt.Sprintf("%s are not done after %v without faults", what, patience)})
	}
}

func (s *session) startWriters(p *phases, rate float64) {
	for range steadyProducers {
		steady := producer{history.Main, mainPartitions, rate * (1 - edgeShare - briefShare) / steadyProducers, dialDirectly, ""}
		p.writers.Go(func() { s.produce(p.writing, p.life, steady) })
	}
	for range edgeProducers {
		p.writers.Go(func() { s.produceAtTheEdge(p, rate*edgeShare/edgeProducers) })
	}
	p.writers.Go(func() {
		s.produce(p.writing, p.life, producer{history.Brief, briefPartitions, rate * briefShare, dialDirectly, ""})
	})
	p.writers.Go(func() {
		s.produce(p.writing, p.life, producer{history.Main, mainPartitions, rate * restlessShare, dialDirectly, ""}, restlessly)
	})
	s.startStrays(p)
	s.startMapped(p)
	p.writers.Go(func() { s.tide(p.writing) })
	p.writers.Go(func() { s.watchShape(p.writing) })
	p.writers.Go(func() { s.churn(p.writing) })
	p.writers.Go(func() { s.probe(p.writing) })
	for _, clerk := range clerks {
		p.writers.Go(func() { s.commitInTurn(p.writing, clerk) })
	}
}

type producer struct {
	topic      string
	partitions int32
	rate       float64
	dial       dialer
	suffix     string // of its name
}

// produceAtTheEdge is one short-lived machine after another. Half of them crash with appends in flight.
func (s *session) produceAtTheEdge(p *phases, rate float64) {
	for p.writing.Err() == nil {
		span := 2*time.Second + rand.N(30*time.Second)
		writing, stop := context.WithTimeout(p.writing, span)
		s.produce(writing, []context.Context{writing, p.life}[rand.N(2)], producer{history.Main, mainPartitions, rate, network.DialEdge, ""})
		stop()
	}
}

// produce is one idempotent producer. When writing ends it waits for its acks, for as long as it lives.
func (s *session) produce(writing, life context.Context, p producer, options ...kgo.Opt) {
	events := s.newSeries()
	random, name := s.random(uint64(events.producer)), events.name("producer")+p.suffix
	life, end := context.WithCancel(life)
	codec := oneOf(random, kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression())
	client := s.newClient(life, name, p.dial, append(options, kgo.ProducerBatchCompression(codec),
		kgo.ProducerLinger(between(random, 0, 50*time.Millisecond)), kgo.MaxBufferedRecords(math.MaxInt32))...)
	defer client.Close()
	defer end()
	s.pace(writing, random, p.rate, func(m mood) {
		id, record := events.next(p.topic)
		record.Topic, record.Partition = s.nameOf(p.topic), m.partition(random, p.partitions)
		client.Produce(life, record, func(record *kgo.Record, err error) {
			if err == nil {
				s.acked(history.Entry{Client: name, Topic: p.topic, Partition: record.Partition, Offset: record.Offset, Event: id})
			} else if life.Err() == nil {
				s.Record(history.Entry{Kind: history.Failed, Client: name, Text: fmt.Sprintf("event %v: %v", id, err)})
			}
		})
	})
	_ = client.Flush(life) // fails only by a crash
}

func (s *session) acked(e history.Entry) time.Duration {
	e.Kind = history.Acked
	at := s.Record(e)
	if e.Topic == history.Main {
		s.ends[e.Partition].raise(e.Offset + 1)
	}
	return at
}

// A mood is a producer's behaviour for a while.
type mood struct {
	factor float64 // of its rate
	hot    int32
}

// partition favours the few after the hot one.
func (m mood) partition(random *rand.Rand, partitions int32) int32 {
	return (m.hot + int32(math.Pow(random.Float64(), 3)*float64(partitions))) % partitions
}

// pace calls send at an uneven rate, with lulls and bursts, until ctx ends.
func (s *session) pace(ctx context.Context, random *rand.Rand, rate float64, send func(mood)) {
	for due := 0.0; ctx.Err() == nil; {
		m := mood{factor: oneOf(random, 0, 0.1, 0.4, 1, 1, 3.5), hot: random.Int32N(mainPartitions)}
		for range moodInterval / sendInterval {
			if !sleep(ctx, sendInterval) {
				return
			}
			if !s.idle.Load() {
				due += rate * m.factor * sendInterval.Seconds()
			}
			for ; due >= 1; due-- {
				send(m)
			}
		}
	}
}
