package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/clients"
)

const (
	stockTopic = "stock"
	// stockLanes is the fewest with which one owner can be no group's coordinator.
	stockLanes = 2
)

var mainLibraries = []string{clients.Java.Name, clients.Librdkafka.Name, clients.FranzGo.Name, "kafkajs", "sarama", "kafka-python"}

// Stock says what FailoverOfStock measures.
type Stock struct {
	Benchmark
	Victims    []string // some of StockVictims
	Partitions int32
	Within     time.Duration // see StockReport
	// Producers and Members are of each library. With no members, it has no group.
	Producers, Members int
	// Producer and Consumer are settings, for a run that is not quite stock.
	Producer, Consumer clients.Settings
}

// A stockRun is some producers and a group of each library, side by side on one topic.
type stockRun struct {
	*rig
	Stock
	ctx      context.Context
	load     Load
	progress io.Writer
	random   *rand.Rand

	libraries []clients.Client
	groups    []string // by library
	ledger    *ledger
	report    StockReport
}

// FailoverOfStock measures what failures cost each library, and checks every event. If ctx ends, it reports on the trials so far.
func FailoverOfStock(ctx context.Context, load Load, cluster Cluster, stock Stock, progress io.Writer) (report StockReport, err error) {
	names := load.Foreign
	if load.Foreign = nil; len(names) == 0 {
		names = mainLibraries
	}
	s := &stockRun{Stock: stock, ctx: ctx, load: load, progress: progress, ledger: newLedger(names, stock.Members > 0), report: StockReport{Libraries: names, Within: stock.Within}}
	trials, err := stock.trials(cluster.Doors)
	if err != nil {
		return report, err
	}
	if s.libraries, err = installLibraries(names); err != nil {
		return report, err
	}
	cluster.forSpeed = true
	cluster.NodeFlags = append([]string{"--first-lanes", fmt.Sprint(stockLanes), "--retire-after", "1h"}, cluster.NodeFlags...)
	err = withRig(ctx, load, cluster, func(r *rig) error {
		s.rig, s.random = r, r.random(scheduleStream)
		return s.run(trials)
	})
	return s.report, err
}

func installLibraries(names []string) (libraries []clients.Client, err error) {
	all := clients.All()
	for _, name := range names {
		i := slices.IndexFunc(all, func(c clients.Client) bool { return c.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no client %q; the main ones are %v", name, mainLibraries)
		}
		libraries, err = append(libraries, all[i]), errors.Join(err, all[i].Install())
	}
	return libraries, err
}

func (s *stockRun) run(trials []stockTrial) error {
	writing, stopWriting := context.WithCancel(s.life)
	defer stopWriting()
	admin := kadm.NewClient(s.newClient(s.life, ownClientPrefix+"admin", dialDirectly, patiently))
	defer admin.Close()
	plain := map[string]*string{"compression.type": new("uncompressed")} // stock franz-go writes Snappy, which KafkaJS cannot read
	if _, err := admin.CreateTopic(s.ctx, s.Partitions, -1, plain, s.nameOf(stockTopic)); err != nil {
		return err
	}
	if err := s.startClients(writing); err != nil {
		return err
	}
	for _, trial := range trials {
		if s.ctx.Err() == nil && s.life.Err() == nil {
			s.try(trial)
		}
	}
	stopWriting()
	s.ctx = s.life // an interruption must not pass for events that were never answered
	s.awaitSettled(time.Time{}, time.Now(), mostFailure)
	records, err := s.readAll()
	if s.report.Events = len(records); err == nil {
		s.report.Wrongs, s.report.Complaints = s.ledger.audit(records)
	}
	return err
}

// startClients returns once the groups have formed and have caught up.
func (s *stockRun) startClients(writing context.Context) error {
	if !s.waitFor(patience, func() bool { return len(s.owners()) == stockLanes }) {
		return fmt.Errorf("the topic did not get %d owners", stockLanes)
	}
	for n := 0; len(s.groups) < len(s.libraries) && s.life.Err() == nil; n++ {
		if group := s.nameOf(fmt.Sprint("group-", n)); n == 0 || s.coordinatorOf(group) == s.coordinatorOf(s.groups[0]) {
			s.groups = append(s.groups, group)
		}
	}
	for library := range s.libraries {
		for i := range s.Members {
			s.startMember(library, fmt.Sprint("consumer-", i))
		}
		for i := range s.Producers {
			s.startProducer(writing, library, i)
		}
	}
	sleep(s.ctx, 2*settle)
	if !s.waitFor(mostFailure, func() bool {
		return s.ledger.groupsFormed(s.Members, time.Now().Add(-settle)) && s.ledger.settled(time.Time{}, time.Now().Add(-leastFailure))
	}) {
		return fmt.Errorf("some client does not work, even without faults; their logs are in %s", s.load.Dir)
	}
	return nil
}

// waitFor returns false if the condition does not come to hold in time.
func (s *stockRun) waitFor(most time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(most); !condition(); {
		if time.Now().After(deadline) || !sleep(s.ctx, retryPause) || s.life.Err() != nil {
			return false
		}
	}
	return true
}

func (s *stockRun) awaitSettled(from, to time.Time, most time.Duration) {
	s.waitFor(most, func() bool { return time.Now().After(to) && s.ledger.settled(from, to) })
}

func (s *stockRun) configOf(library int, name string, settings clients.Settings) clients.Config {
	config := clients.Config{Brokers: s.doorSeeds(), Topic: s.nameOf(stockTopic), Settings: settings}
	config.OnReport = func(r clients.Report) { s.ledger.take(library, name, r) }
	if log, err := os.Create(filepath.Join(s.load.Dir, s.libraries[library].Name+"-"+name+".log")); s.must(err) {
		context.AfterFunc(s.life, func() { log.Close() })
		config.Log = stampedLog{log}
	}
	return config
}

// A stampedLog ends each line with the time, which several libraries leave out.
type stampedLog struct{ io.Writer }

func (l stampedLog) Write(text []byte) (int, error) {
	_, err := l.Writer.Write(bytes.ReplaceAll(text, []byte("\n"), []byte(" @"+time.Now().Format(clockTime)+"\n")))
	return len(text), err
}

// startMember returns nil if the rig has failed.
func (s *stockRun) startMember(library int, name string) *clients.Driver {
	driver, err := s.libraries[library].StartConsumer(s.life, s.groups[library], s.configOf(library, name, s.Consumer))
	s.must(err)
	return driver
}

// startProducer sends at random times, and never waits for an ack.
func (s *stockRun) startProducer(writing context.Context, library, i int) {
	producer, err := s.libraries[library].StartProducer(s.life, s.configOf(library, fmt.Sprint("producer-", i), s.Producer))
	if !s.must(err) {
		return
	}
	number := library*s.Producers + i
	random := s.session.random(uint64(number))
	go func() {
		for due := time.Now(); sleep(writing, time.Until(due)) && writing.Err() == nil; {
			key := s.ledger.send(library, number, due)
			_ = producer.Send(key, stockValue(key)) // after an exit its events have no outcome
			due = due.Add(time.Duration(random.ExpFloat64() / s.load.Rate * float64(time.Second)))
		}
	}()
}

// owners are the healthy nodes that have some of the topic's partitions, if those have all.
func (s *stockRun) owners() (owners []*member) {
	healthy := s.healthy()
	if len(healthy) == 0 {
		return nil
	}
	for _, route := range s.routesBy(healthy[0], stockTopic) {
		if i := slices.IndexFunc(healthy, func(m *member) bool { return m.kafkaProxy.Address == route.owner }); i < 0 {
			return nil
		} else if !slices.Contains(owners, healthy[i]) {
			owners = append(owners, healthy[i])
		}
	}
	if slices.ContainsFunc(owners, func(m *member) bool { return s.gauge(m, "driftlog_lanes_owned") == 0 }) {
		return nil // Metadata names a node that only serves readers
	}
	return owners
}

// coordinatorOf is nil unless a healthy node owns the group's lane.
func (s *stockRun) coordinatorOf(group string) *member {
	ctx, cancel := context.WithTimeout(s.life, time.Second)
	defer cancel()
	found, err := ask[*kmsg.FindCoordinatorResponse](ctx, s.session, anyBroker(s.healthyTargets()), &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: group})
	if err != nil || found.ErrorMessage != nil { // which a deputy's address comes with
		return nil
	}
	return s.healthyAt(hostPort(found.Host, found.Port))
}

// readAll reads the topic to its end, without a door.
func (s *stockRun) readAll() (records []*kgo.Record, err error) {
	ctx, cancel := context.WithTimeout(s.life, patience)
	defer cancel()
	client := s.newClient(ctx, ownClientPrefix+"audit", dialDirectly, append([]kgo.Opt{kgo.SeedBrokers(s.seeds()...), kgo.ConsumeTopics(s.nameOf(stockTopic)), patiently}, fromTheStart...)...)
	defer client.Close()
	ends, err := kadm.NewClient(client).ListEndOffsets(ctx, s.nameOf(stockTopic))
	total := 0
	ends.Each(func(end kadm.ListedOffset) { total += int(end.Offset) })
	for err = errors.Join(err, ends.Error()); err == nil && len(records) < total; err = ctx.Err() {
		records = append(records, client.PollFetches(ctx).Records()...)
	}
	return records, err
}
