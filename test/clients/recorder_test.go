//go:build clients

package clients

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

const valueBytes = 200

func loadOf(name string, count int) Load {
	return Load{Name: name, Count: count, ValueBytes: valueBytes}
}

// A recorder is a driver and all that it has reported.
type recorder struct {
	*Driver
	name    string
	stopped bool
	excused string    // unless it is empty, errors that begin so are no complaint
	log     sharedLog // which is whole once the driver has ended

	mu      sync.Mutex
	reports []Report
}

// A sharedLog may be read while it is written.
type sharedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *sharedLog) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *sharedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (r *rig) startDriver(role string, settings Settings, start func(Config) (*Driver, error)) *recorder {
	rec := &recorder{name: fmt.Sprintf("%s %d", role, len(r.drivers)+1)}
	var err error
	rec.Driver, err = start(Config{Brokers: r.seeds(), Topic: r.name, Settings: settings, OnReport: rec.add, Log: &rec.log})
	r.must(err)
	r.drivers = append(r.drivers, rec)
	r.Cleanup(func() {
		rec.Kill()
		r.logIfFailed(rec.name, rec.log.String())
	})
	return rec
}

func (r *rig) startProducer(client Client, settings Settings) *recorder {
	if client.Name == oldSarama {
		all := Settings{"enable.idempotence": "false", "connect.first": "true"}
		maps.Copy(all, settings)
		settings = all
	}
	return r.startDriver("producer", settings, func(config Config) (*Driver, error) {
		producer, err := client.StartProducer(r.ctx, config)
		return producer.Driver, err
	})
}

func (r *rig) startConsumer(client Client, settings Settings) *recorder {
	return r.startDriver("consumer", settings, func(config Config) (*Driver, error) {
		return client.StartConsumer(r.ctx, r.name, config)
	})
}

// stop ends drivers in good order, and fails the test if they had anything to complain of.
func (r *rig) stop(drivers ...*recorder) {
	r.Helper()
	for _, driver := range drivers {
		driver.stopped = true
		if err := driver.Stop(); err != nil {
			r.Fatalf("%s: %v", driver.name, err)
		}
		r.wantNoComplaint(driver)
	}
}

func (r *rig) wantNoComplaint(driver *recorder) {
	r.Helper()
	failures := slices.DeleteFunc(driver.all(Failure), func(f Report) bool { return driver.excused != "" && strings.HasPrefix(f.Error, driver.excused) })
	if bad := append(failures, driver.all(Reset)...); len(bad) > 0 {
		r.Fatalf("%s reported %d errors and resets, such as %+v", driver.name, len(bad), bad[0])
	}
}

// produce runs a producer from start to end, and returns its acks.
func (r *rig) produce(client Client, load Load, settings Settings) []Report {
	r.Helper()
	producer := r.startProducer(client, settings)
	sent, err := Producer{producer.Driver}.Run(r.ctx, load)
	r.must(err)
	return r.finish(producer, sent)
}

func (r *rig) finish(producer *recorder, sent int) []Report {
	r.Helper()
	r.stop(producer)
	acks := producer.all(Ack)
	if len(acks) != sent {
		r.Fatalf("%d acks for %d events", len(acks), sent)
	}
	return acks
}

func (rec *recorder) add(report Report) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.reports = append(rec.reports, report)
}

func (rec *recorder) all(kinds ...Kind) (found []Report) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	for _, report := range rec.reports {
		if slices.Contains(kinds, report.Kind) {
			found = append(found, report)
		}
	}
	return found
}

func (rec *recorder) died() bool { return rec.ended() && !rec.stopped }

func (rec *recorder) ended() bool {
	select {
	case <-rec.Exited():
		return true
	default:
		return false
	}
}

// holds is how many partitions a consumer has now.
func (rec *recorder) holds() int {
	held := map[int32]bool{}
	for _, change := range rec.all(Assigned, Revoked) {
		for _, partition := range change.Partitions {
			if held[partition] = true; change.Kind == Revoked {
				delete(held, partition)
			}
		}
	}
	return len(held)
}

// gaveUp is how many partitions a consumer has had revoked so far.
func (rec *recorder) gaveUp() (count int) {
	for _, change := range rec.all(Revoked) {
		count += len(change.Partitions)
	}
	return count
}

func (r *rig) waitForEqualShares(consumers ...*recorder) {
	r.Helper()
	r.waitFor("the consumers to hold equal shares", func() bool {
		return !slices.ContainsFunc(consumers, func(c *recorder) bool { return c.holds() != r.partitions/len(consumers) })
	})
}

// A place is where an event is in the topic.
type place struct {
	partition int32
	offset    int64
}

func placeOf(report Report) place { return place{report.Partition, report.Offset} }

func eventsOf(consumers []*recorder) (events []Report) {
	for _, consumer := range consumers {
		events = append(events, consumer.all(Event)...)
	}
	return events
}

// waitToRead waits until the consumers have read every acknowledged offset, and checks what they found there.
func (r *rig) waitToRead(acks []Report, consumers ...*recorder) {
	r.Helper()
	read := map[place]Report{}
	r.waitFor("every acknowledged event to be read", func() bool {
		for _, event := range eventsOf(consumers) {
			read[placeOf(event)] = event
		}
		return !slices.ContainsFunc(acks, func(ack Report) bool { return read[placeOf(ack)].Kind == "" })
	})
	for _, ack := range acks {
		if event := read[placeOf(ack)]; event.Key != ack.Key || event.Value != (Load{ValueBytes: valueBytes}).Value(ack.Key) {
			r.Fatalf("%s was acknowledged at %+v, but a consumer read %s=%s there", ack.Key, placeOf(ack), event.Key, event.Value)
		}
	}
}
