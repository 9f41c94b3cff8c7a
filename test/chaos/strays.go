package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// This file has producers that pay no heed to Metadata, and so make nodes forward.

const (
	plainProducers, wanderers = 2, 2
	// A plain producer's partitions are few, so that each has many of its appends in flight.
	plainPartitions = 4
	// maxPlainLife is well short of the time in which every ack is due, since a frozen node answers on waking.
	maxPlainLife, plainLinger = 15 * time.Second, 6 * time.Second
	maxInFlight               = 1024

	// wanderWindow is as many batches as an idempotent producer may have in flight.
	wanderWindow   = 5
	wanderPatience = 3 * time.Second
	wanderRounds   = 40
)

// A line is one connection with any number of requests in flight.
type line struct {
	// life ends when the line breaks.
	life   context.Context
	hangUp func()
	client string

	mu      sync.Mutex
	conn    net.Conn
	sent    int32
	waiting chan call
}

type call struct {
	kmsg.Request
	answered func(kmsg.Response)
}

func (s *session) openLine(ctx context.Context, client, address string) (l *line, err error) {
	l = &line{client: client, waiting: make(chan call, maxInFlight)}
	l.life, l.hangUp = context.WithCancel(ctx)
	defer time.AfterFunc(wanderPatience, l.hangUp).Stop()
	if l.conn, err = s.connect(l.life, address, isOwn); err != nil {
		l.hangUp()
		return nil, err
	}
	s.probes.Go(l.listen)
	return l, nil
}

func (l *line) listen() {
	defer l.hangUp()
	for {
		select {
		case <-l.life.Done():
			return
		case c := <-l.waiting:
			response, err := readResponse(l.conn, c.Request)
			if err != nil {
				return
			}
			c.answered(response)
		}
	}
}

// send calls answered later, unless the line breaks first.
func (l *line) send(request kmsg.Request, answered func(kmsg.Response)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.life.Done():
		return
	case l.waiting <- call{request, answered}:
	}
	l.sent++
	if _, err := l.conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(l.client)).AppendRequest(nil, request, l.sent)); err != nil {
		l.hangUp()
	}
}

func (s *session) startStrays(p *phases) {
	for range plainProducers {
		p.writers.Go(func() {
			for sleep(p.writing, retryPause) {
				few := somePartitions(plainPartitions)
				s.producePlainly(p.writing, anyBroker(s.targets()), func() []int32 { return few[rand.N(len(few)):][:1] })
			}
		})
	}
	for range wanderers {
		p.writers.Go(func() {
			for sleep(p.writing, retryPause) {
				s.wander(p)
			}
		})
	}
}

// producePlainly is a producer without idempotence that never waits and never retries. So if its events
// are stored twice, or out of order, the cluster did that. It has one connection, and lives no longer.
func (s *session) producePlainly(writing context.Context, address string, partitions func() []int32) {
	events := s.newSeries()
	events.producer |= history.PlainProducer
	l, err := s.openLine(context.WithoutCancel(writing), events.name("plain"), address)
	if err != nil {
		return
	}
	writing, stop := context.WithTimeout(writing, maxPlainLife/3+rand.N(2*maxPlainLife/3))
	defer stop()
	context.AfterFunc(writing, func() { time.AfterFunc(plainLinger, l.hangUp) })
	for sleep(writing, sendInterval) && l.life.Err() == nil {
		if s.idle.Load() {
			continue
		}
		request, sent := s.appendTo(partitions(), events)
		l.send(request, func(response kmsg.Response) {
			for _, p := range appended(response) {
				s.recordOnlyAnswer(l.client, p, sent[p.Partition])
			}
		})
	}
}

// recordOnlyAnswer is for an event that is sent once, whatever its answer.
func (s *session) recordOnlyAnswer(client string, p kmsg.ProduceResponseTopicPartition, id history.EventID) history.Entry {
	e := history.Entry{Kind: history.Abandoned, Client: client, Topic: history.Main, Partition: p.Partition, Offset: p.BaseOffset, Event: id, Code: p.ErrorCode}
	if p.ErrorCode == 0 {
		s.acked(e)
	} else {
		s.Record(e)
	}
	return e
}

// A wanderer is an idempotent producer whose map changes with every batch: each goes to any node at all.
type wanderer struct {
	*session
	life      context.Context
	events    *series
	partition int32
	next      producerStamp

	mu    sync.Mutex
	lines map[string]*line
}

// A parcel is one of its batches.
type parcel struct {
	event   history.EventID
	request *kmsg.ProduceRequest
	acked   bool
}

// wander sends a window of batches at once, and then retries the oldest first, as clients do.
func (s *session) wander(p *phases) {
	life, end := context.WithCancel(p.life)
	defer end()
	w := &wanderer{session: s, life: life, events: s.newSeries(), partition: rand.N[int32](mainPartitions), lines: map[string]*line{}}
	if until(p.writing, w.register) != nil {
		return
	}
	for round := 0; round < wanderRounds && sleep(p.writing, retryPause); round++ {
		if s.idle.Load() {
			continue
		}
		var window []*parcel
		var sending sync.WaitGroup
		for range wanderWindow {
			next := w.newParcel()
			window = append(window, next)
			sending.Go(func() { _ = w.deliver(next) }) // it is retried below
			time.Sleep(rand.N(sendInterval / 2))
		}
		sending.Wait()
		for _, unacked := range slices.DeleteFunc(window, func(p *parcel) bool { return p.acked }) {
			_ = until(life, func() error { return w.deliver(unacked) }) // fails only when the run is over
		}
	}
}

func (w *wanderer) register() (err error) {
	w.next, err = w.newProducer(w.life, anyBroker(w.targets()))
	return err
}

func (s *session) newProducer(ctx context.Context, address string) (producerStamp, error) {
	ctx, cancel := context.WithTimeout(ctx, wanderPatience)
	defer cancel()
	response, err := ask[*kmsg.InitProducerIDResponse](ctx, s, address, &kmsg.InitProducerIDRequest{Version: 2})
	if err != nil {
		return producerStamp{}, err
	}
	return producerStamp{id: response.ProducerID, epoch: response.ProducerEpoch}, kerr.ErrorForCode(response.ErrorCode)
}

func (w *wanderer) newParcel() *parcel {
	id, record := w.events.next(history.Main)
	batch := kmsg.ProduceRequestTopicPartition{Partition: w.partition, Records: w.next.batchOf(record)}
	w.next.sequence++
	return &parcel{event: id, request: w.produceRequest(wanderPatience, batch)}
}

func (w *wanderer) deliver(p *parcel) error {
	l, err := w.lineTo(anyBroker(slices.DeleteFunc(w.targets(), func(t target) bool { return t.silent })))
	if err != nil {
		return err
	}
	answer := make(chan kmsg.ProduceResponseTopicPartition, 1)
	defer time.AfterFunc(wanderPatience, l.hangUp).Stop()
	l.send(p.request, func(response kmsg.Response) { answer <- appended(response)[0] })
	select {
	case <-l.life.Done():
		return errors.New("no answer")
	case a := <-answer:
		if p.acked = a.ErrorCode == 0; p.acked {
			w.acked(history.Entry{Client: l.client, Topic: history.Main, Partition: w.partition, Offset: a.BaseOffset, Event: p.event})
		}
		return kerr.ErrorForCode(a.ErrorCode)
	}
}

// lineTo keeps its connections, since a node trusts one that has had an ack to show a true gap.
func (w *wanderer) lineTo(address string) (l *line, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l = w.lines[address]; l == nil || l.life.Err() != nil {
		l, err = w.openLine(w.life, w.events.name("wanderer"), address)
		w.lines[address] = l
	}
	return l, err
}
