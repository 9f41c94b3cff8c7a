package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/test/chaos/history"
)

const (
	mainPartitions, briefPartitions = 48, 6

	dialTimeout = time.Second
	// retryPause is between attempts at something that must succeed in the end.
	retryPause = 100 * time.Millisecond
	// patience is how long anything may take once the faults are over. It outlasts a group's
	// session timeout, which a crashed member may have to wait out.
	patience = 2 * time.Minute
)

// A target is a node as clients and probes know it.
type target struct {
	name string
	// advertised is where clients go. Probes go to direct, which may spare them a proxy.
	advertised, direct string
	http               string // may be empty
	healthy            bool
	// silent says that clients' connections to it may be accepted and never answered.
	silent bool
	// readyAt is when it last started, and wellSince when its last fault was over, or 0.
	readyAt, wellSince time.Duration
}

// A session is the clients of one run, and their history.
type session struct {
	*history.Recorder
	seed    uint64
	targets func() []target
	// anySeed, if set, is an address that leads to any node, and guardedSeed one that leads to none that is silent.
	anySeed, guardedSeed string
	// seekersSeed is as anySeed, and records where it leads.
	seekersSeed string
	// doorName is where the doors' clients bootstrap, if there are doors.
	doorName string
	rack     string // of every reader, if the nodes have zones
	// featureLog takes the logs of the features' transactional franz-go clients.
	featureLog io.Writer
	security   *security
	uncapped   bool // see Load

	ids       atomic.Int64 // of faults, connections and requests
	producers atomic.Uint32
	authors   atomic.Uint32 // the features' producers, which have numbers of their own
	newcomers atomic.Uint32 // for eitherSeeds
	merges    atomic.Bool   // the main topic names a codec
	takeovers atomic.Int64
	starved   highest // the longest delay by the machine, in nanoseconds
	// surging is when the latest surge ends, on the history's clock.
	surging highest
	// hiding counts the faults in force of which [history.Entry.HidesReaders] holds.
	hiding atomic.Int32
	// idle stops all writing, so that faults also meet lanes with nothing in flight.
	idle atomic.Bool
	// sightings has the latest event that was read from each partition of the main topic.
	sightings [mainPartitions]atomic.Pointer[kgo.Record]
	// ends has, for the same, the offset after the last that was acknowledged.
	ends [mainPartitions]highest
	// owned is for lastOwned.
	owned sync.Map
	// ownerships has those that are recorded, and sources the node that was last asked for each reading.
	ownerships, sources sync.Map
	// advertisers has the name of the node at each advertised address, even once that has gone.
	advertisers sync.Map
	// ledTo has the advertised address to which a seed last led each caller's address.
	ledTo sync.Map
	// probes are waited for before the history is closed.
	probes sync.WaitGroup
}

// highest is a number that only rises.
type highest struct{ atomic.Int64 }

func (h *highest) raise(to int64) {
	for was := h.Load(); was < to && !h.CompareAndSwap(was, to); was = h.Load() {
	}
}

// nameOf gives a topic or group its name in the cluster, which other runs may be using too.
func (s *session) nameOf(label string) string { return s.Began.Text + "." + label }
func (s *session) labelOf(name string) string { return strings.TrimPrefix(name, s.Began.Text+".") }

func (s *session) nodeAt(address string) string {
	for _, t := range s.targets() {
		if t.direct == address || t.advertised == address {
			return t.name
		}
	}
	return address
}

func (s *session) healthyTargets() []target {
	return slices.DeleteFunc(s.targets(), func(t target) bool { return !t.healthy })
}

func (s *session) brokers() (addresses []string) {
	for _, t := range s.targets() {
		addresses = append(addresses, t.advertised)
	}
	return addresses
}

// anyBroker returns "" if there is none.
func anyBroker(targets []target) string {
	if len(targets) == 0 {
		return ""
	}
	return targets[rand.N(len(targets))].advertised
}

// seeds are the addresses that a client starts with.
func (s *session) seeds() []string {
	if s.anySeed != "" {
		return []string{s.anySeed}
	}
	return s.brokers()
}

func (s *session) newSeries() *series {
	producer := s.producers.Add(1)
	if s.merges.Load() && producer%8 != 0 {
		producer |= nearProducer
	}
	return &series{recorder: s.Recorder, producer: producer}
}

// random gives each part of a run draws of its own, which the others' timing does not disturb.
func (s *session) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(s.seed, stream)) }

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

var dialDirectly dialer = new(net.Dialer).DialContext

// newClient makes a franz-go client with the recommended settings, unless its id calls it stock. When life ends it is cut off
// without a word, as by a crash.
func (s *session) newClient(life context.Context, id string, dial dialer, options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(s.clientOptions(life, id, dial, options)...)
	if err != nil {
		panic(err) // the options are all constants of this package
	}
	return client
}

func (s *session) clientOptions(life context.Context, id string, dial dialer, options []kgo.Opt) []kgo.Opt {
	tapped := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return s.tap(s.security.encrypt(mortal{conn, context.AfterFunc(life, func() { conn.Close() })}), address, isOwn), nil
	}
	recommended, seeds := bench.RecommendedOptions(), s.eitherSeeds()
	if isStock(id) {
		recommended, seeds = nil, s.doorSeeds()
	}
	return slices.Concat(recommended, []kgo.Opt{
		kgo.SeedBrokers(seeds...), kgo.ClientID(id), kgo.Dialer(tapped), kgo.WithContext(life),
		kgo.DisableClientMetrics(), kgo.Rack(s.rack), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		// A proxy accepts a connection before it knows whether it can pass it on.
		kgo.AlwaysRetryEOF(),
	}, s.security.options(), options)
}

// A mortal connection is closed when its client's life ends, and is then not kept in memory until that.
type mortal struct {
	net.Conn
	forget func() bool
}

func (m mortal) Close() error {
	m.forget()
	return m.Conn.Close()
}

// restlessly is for clients whose maps are to change with requests in flight.
var restlessly = kgo.MetadataMaxAge(restlessAge)

const restlessAge = 200 * time.Millisecond

// patiently is for clients that ask for things which take several round trips to the store.
var patiently = kgo.RequestTimeoutOverhead(10 * time.Second)

type topicPlan struct {
	label      string
	partitions int32
	settings   map[string]*string
}

func (s *session) createTopics(ctx context.Context, compression string) error {
	s.merges.Store(compression != "")
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	admin := kadm.NewClient(s.newClient(ctx, ownClientPrefix+"admin", dialDirectly, patiently))
	defer admin.Close()
	brief := map[string]*string{"retention.ms": new(strconv.FormatInt(history.BriefRetention.Milliseconds(), 10))}
	for _, topic := range append([]topicPlan{
		{history.Main, mainPartitions, nil}, {history.Brief, briefPartitions, brief}, {floodTopic, 1, brief},
		{mortalTopic, mortalPartitions, nil}, {ballastTopic, ballastPartitions, brief},
	}, s.featureTopics()...) {
		settings := map[string]*string{}
		if maps.Copy(settings, topic.settings); compression != "" && (topic.label == history.Main || topic.label == history.Brief || topic.isTrimmed()) {
			settings["compression.type"] = &compression
		}
		_, err := admin.CreateTopic(ctx, topic.partitions, -1, settings, s.nameOf(topic.label))
		if errors.Is(err, kerr.TopicAlreadyExists) {
			return fmt.Errorf("this cluster has the topics of %s already: choose another --seed", s.Began.Text)
		} else if err != nil {
			return fmt.Errorf("create a topic by way of %v: %w", s.seeds(), err)
		}
	}
	return nil
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// until tries something until it succeeds or ctx ends, and returns its last error.
func until(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !sleep(ctx, retryPause) {
			return err
		}
	}
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
