package chaos

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/test/chaos/history"
	"driftlog/test/clients"
)

const (
	// sideRate is that of each client but the first: an event for each partition every 50 ms.
	sideRate        = 20 * mainPartitions
	meterValueBytes = 1000
	meterInterval   = 5 * time.Millisecond
	// metadataPoll has franz-go know a frozen node's successor before its appends time out. Asked
	// only then, its question may queue behind their retries at that same node, for many seconds.
	metadataPoll = 500 * time.Millisecond
	// franzClientID lets a trial ask for that client's map.
	franzClientID = "franz-go"
)

var meterValue = bytes.Repeat([]byte("x"), meterValueBytes)

// A meter times one producer's acks.
type meter struct {
	name string
	now  func() time.Duration

	mu         sync.Mutex
	sentAt     []time.Duration // by the event's number
	partitions [mainPartitions]struct{ lastAck, lastAckedWasSent time.Duration }
	// Since the last takeGap:
	gap  time.Duration
	acks []timedAck
}

type timedAck struct {
	partition       int32
	sentAt, latency time.Duration
}

func (m *meter) sent() (number int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sentAt = append(m.sentAt, m.now())
	return len(m.sentAt) - 1
}

// acked counts a gap from the partition's last ack, or from the sending if nothing was waiting then.
func (m *meter) acked(number int, partition int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, sentAt, p := m.now(), m.sentAt[number], &m.partitions[partition]
	m.gap = max(m.gap, now-max(p.lastAck, sentAt))
	p.lastAck, p.lastAckedWasSent = now, sentAt
	m.acks = append(m.acks, timedAck{partition, sentAt, now - sentAt})
}

// takeGap returns the longest gap since the last call, or one that is still open if that is longer.
func (m *meter) takeGap() (gap time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	gap, m.gap, m.acks = m.gap, 0, nil
	for _, p := range m.partitions {
		gap = max(gap, m.now()-p.lastAck)
	}
	return gap
}

func (m *meter) hasAcksSince(sent time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.partitions {
		if p.lastAckedWasSent <= sent {
			return false
		}
	}
	return true
}

// latencies returns those of the events that were sent between two times, to some partitions.
func (m *meter) latencies(from, to time.Duration, among func(partition int32) bool) (all []time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range m.acks {
		if from <= a.sentAt && a.sentAt < to && among(a.partition) {
			all = append(all, a.latency)
		}
	}
	return all
}

// A sender hands a client the event with a number.
type sender func(number int)

// startMeters starts franz-go at the load's rate, and the other clients beside it.
func (r *rig) startMeters(ctx context.Context, load Load, stock bool) (meters []*meter, err error) {
	for _, recommended := range []bool{true, false} {
		for _, name := range append([]string{"franz-go"}, load.Foreign...) {
			m, rate := &meter{name: name, now: r.Now}, float64(sideRate)
			switch {
			case !recommended && !stock:
				continue
			case !recommended:
				m.name += stockSuffix
			case len(meters) == 0:
				rate = load.Rate
			}
			var send sender
			if foreign, found := foreignClients[name]; found {
				send, err = r.foreignSender(ctx, m, foreign, recommended)
			} else {
				send, err = r.franzSender(ctx, m, recommended)
			}
			if err != nil {
				return nil, err
			}
			go r.sendSteadily(ctx, m, rate, send)
			meters = append(meters, m)
		}
	}
	return meters, nil
}

func (r *rig) sendSteadily(ctx context.Context, m *meter, rate float64, send sender) {
	for due, before := 0.0, r.Now(); sleep(ctx, meterInterval); {
		now := r.Now()
		if !r.idle.Load() {
			due += rate * (now - before).Seconds()
		}
		for before = now; due >= 1; due-- {
			send(m.sent())
		}
	}
}

func (r *rig) franzSender(ctx context.Context, m *meter, recommended bool) (sender, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(r.brokers()...), kgo.ClientID(franzClientID), kgo.WithContext(ctx), kgo.DefaultProduceTopic(r.nameOf(history.Main)),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()),
		// A full buffer would hold back the partitions that are well.
		kgo.MaxBufferedRecords(math.MaxInt32),
	}
	if recommended {
		options = append(append(options, bench.RecommendedOptions()...), kgo.MetadataMaxAge(metadataPoll))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, client.Close)
	return func(number int) {
		client.Produce(ctx, &kgo.Record{Partition: int32(number % mainPartitions), Value: meterValue}, func(record *kgo.Record, err error) {
			if ctx.Err() == nil && r.must(err) {
				m.acked(number, record.Partition)
			}
		})
	}, nil
}

func (r *rig) foreignSender(ctx context.Context, m *meter, client foreignClient, recommended bool) (sender, error) {
	config := clients.Config{Brokers: r.brokers(), Topic: r.nameOf(history.Main), OnReport: func(report clients.Report) {
		if number, err := strconv.Atoi(report.Key); err == nil && report.Kind == clients.Ack {
			m.acked(number, report.Partition)
		} else {
			r.fail(fmt.Errorf("%s: %s", m.name, report.Error))
		}
	}}
	if recommended {
		config.Settings = client.recommended
	}
	driver, err := client.StartProducer(ctx, config)
	if err != nil {
		return nil, err
	}
	go func() {
		if err := awaitExit(ctx, driver.Driver); err != nil {
			r.fail(fmt.Errorf("%s: %w", m.name, err))
		}
	}()
	return func(number int) {
		_ = driver.Send(strconv.Itoa(number), string(meterValue[:meterValueBytes/10])) // it fails only by an exit
	}, nil
}
