package chaos

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	longClientCut, noSegments = "long cut from clients", "one node's segments never land"
	// A node must have had its clients for a while to miss them.
	clientsLead = 3 * time.Second
	// pastDesertion leaves time to see the node's partitions served elsewhere, and not handed back.
	pastDesertion = 15 * time.Second
	roundInterval = 250 * time.Millisecond
)

func (t *turn) cutForLong(m *member) {
	paths := bothWays([]string{m.Name}, []string{network.Clients})
	mend := t.cut(longClientCut, history.ClientCut, m, inTurn(t.schedule, longClientCut, []network.Cut{network.Blackhole, network.Reset}), paths)
	t.timeRerouting(m, true, mend)
}

// blockSegments leaves a node its heartbeats, its reads and its peers, so nothing but its work shows that it is unfit.
func (t *turn) blockSegments() {
	m, trouble := t.settledOwner(), inTurn(t.schedule, noSegments, []storeTrouble{
		{"no large puts from one node", localstore.Faults{BodyOver: onePacket}},
		{"no segments from one node", localstore.Faults{Kinds: puts, KeyContains: "segments/"}},
	})
	mend := t.spoilStoreAs(trouble.name, history.Flushless, m, t.failing(trouble.faults))
	t.goProbe(func(ctx context.Context) { t.appendLarge(ctx, m.target()) })
	t.timeRerouting(m, false, mend)
}

// appendLarge gives a node a segment that is over a packet, however quiet its producers are just now.
func (s *session) appendLarge(ctx context.Context, node target) {
	const knocks = 8
	together(make([]struct{}, knocks), func(struct{}) { s.knock(ctx, node, upTo(mainPartitions)) })
}

func (t *turn) settledOwner() *member {
	partition := t.random.Int32N(mainPartitions)
	t.awaitOwner(history.Main, partition)
	sleep(t.ctx, clientsLead)
	return t.awaitOwner(history.Main, partition)
}

// timeRerouting times how long a node's partitions are of no use to its clients. Then it ends the
// fault, and waits for the node to be offered to them again. If mayOwn, it may keep a lane whose clients other nodes serve.
func (t *turn) timeRerouting(m *member, mayOwn bool, mend func()) {
	ctx, cancel := context.WithTimeout(t.ctx, pastDesertion)
	defer cancel()
	for ctx.Err() == nil {
		t.Record(t.reachAllWithout(m, mayOwn))
		sleep(ctx, roundInterval)
	}
	mend()
	t.await(t.life, m.Name+"'s efforts to be offered to clients again", func() {
		for !t.isOffered(m) && sleep(t.life, retryPause) {
		}
	})
}

// reachAllWithout is a new client that appends to every partition, by way of a healthy node.
// No client may be sent to m, for a partition or for a group, and each group must be served where it is sent.
func (t *turn) reachAllWithout(m *member, mayOwn bool) history.Entry {
	ctx, cancel := context.WithTimeout(t.life, probePatience)
	defer cancel()
	e := history.Entry{Kind: history.Rerouted, Node: m.Name, Asked: t.Now(), Value: mainPartitions}
	entry, address := oneOf(t.random, t.healthyTargets()...).advertised, m.kafkaProxy.Address
	maps, err := t.sampleMaps(ctx, entry)
	if err != nil {
		return e
	} else if slices.ContainsFunc(slices.Concat(maps...), func(r route) bool { return r.leader == address || r.owner == address && !mayOwn }) {
		e.Text = "it is named as a leader or an owner"
		return e
	} else if coordinators, err := t.coordinators(ctx, entry); err != nil {
		return e
	} else if slices.Contains(coordinators, address) {
		e.Text = "it is named as a coordinator"
		return e
	} else if !t.coordinate(ctx, coordinators) {
		return e
	}
	var mu sync.Mutex
	together(t.healthyTargets(), func(leader target) {
		led := slices.DeleteFunc(upTo(mainPartitions), func(p int32) bool { return maps[0][p].leader != leader.advertised })
		if leader.direct = leader.advertised; len(led) == 0 {
			return
		}
		acks := t.knock(ctx, leader, led)
		mu.Lock()
		defer mu.Unlock()
		e.Value -= int64(len(acks))
	})
	return e
}

var watchedGroups = append([]string{history.SteadyPrefix, serverSideGroup, restlessGroup}, clerks...)

// coordinate reports whether each of watchedGroups is served at its address. A node that knows of no coordinator names itself.
func (s *session) coordinate(ctx context.Context, addresses []string) bool {
	var served atomic.Int32
	together(upTo(len(addresses)), func(i int32) {
		response, err := ask[*kmsg.OffsetFetchResponse](ctx, s, addresses[i], s.offsetFetchRequest(watchedGroups[i], 1))
		if err == nil && response.ErrorCode == 0 {
			served.Add(1)
		}
	})
	return int(served.Load()) == len(watchedGroups)
}

// coordinators asks one node for the address of each of watchedGroups'.
func (s *session) coordinators(ctx context.Context, entry string) (addresses []string, _ error) {
	request := &kmsg.FindCoordinatorRequest{Version: 4}
	for _, group := range watchedGroups {
		request.CoordinatorKeys = append(request.CoordinatorKeys, s.nameOf(group))
	}
	response, err := ask[*kmsg.FindCoordinatorResponse](ctx, s, entry, request)
	if err != nil {
		return nil, err
	}
	for _, c := range response.Coordinators {
		addresses = append(addresses, hostPort(c.Host, c.Port))
	}
	return addresses, nil
}

func (t *turn) isOffered(m *member) bool {
	ctx, cancel := context.WithTimeout(t.life, time.Second)
	defer cancel()
	for _, metric := range t.metricsOf(ctx, m.target())["driftlog_unvisited"].GetMetric() {
		if metric.GetGauge().GetValue() > 0 {
			return false // it stays among the brokers meanwhile
		}
	}
	// Asked of another node, since each names itself.
	others := slices.DeleteFunc(t.healthyTargets(), func(other target) bool { return other.name == m.Name })
	response, err := ask[*kmsg.MetadataResponse](ctx, t.session, oneOf(t.random, others...).advertised, metadataRequest(t.nameOf(history.Main)))
	return err == nil && slices.ContainsFunc(response.Brokers, func(b kmsg.MetadataResponseBroker) bool {
		return hostPort(b.Host, b.Port) == m.kafkaProxy.Address
	})
}
