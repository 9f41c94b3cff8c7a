package chaos

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	// queueLead is long enough for appends to pile up behind a link, and too short for anyone to give it up.
	queueLead = 150 * time.Millisecond
	// pastStale is long enough to see that a member without its owner stops serving.
	pastStale = history.ReadableBound + 1500*time.Millisecond
	// slowLinkBytesPerSecond is less than a member needs for its copy.
	slowLinkBytesPerSecond = 30_000
)

// crewEpisodes are aimed at members, and at their links to their owners. They are dealt between the others.
var crewEpisodes = []episode{
	{"a member fails the instant after an ack", 3, (*turn).strikeMember},
	{"an owner fails the instant after a member's ack", 2, (*turn).strikeBehindMember},
	{"cut a member from its owner", 3, (*turn).cutMember},
	{"slow a member's link", 2, (*turn).slowLink},
	{"break a member's links in mid-stream", 3, (*turn).breakLinks},
	{"freeze a member with appends in its queues", 2, (*turn).freezeWithQueues},
	{"owner and standby fail together", 2, (*turn).failWithStandby},
	{"a node fails as lanes split", 2, (*turn).failInMove},
	{"a member is unwell", 4, (*turn).troubleMember},
	{"a member's long cut from clients", 1, func(t *turn) {
		t.crew()
		sleep(t.ctx, clientsLead)
		_, m := t.crew()
		t.cutForLong(m)
	}},
}

// crew returns an owner, and a member of its crew if one can be found. Any other node forwards too.
func (t *turn) crew() (owner, m *member) {
	owner = t.owner()
	ctx, cancel := context.WithTimeout(t.life, time.Second)
	defer cancel()
	maps, _ := t.sampleMaps(ctx, owner.KafkaAddr)
	crews := crewsIn(maps...)
	for _, candidate := range append([]*member{owner}, t.healthy()...) {
		members := slices.DeleteFunc(t.healthy(), func(m *member) bool {
			return !slices.Contains(crews[candidate.kafkaProxy.Address], m.kafkaProxy.Address)
		})
		if len(members) > 0 {
			return candidate, oneOf(t.random, members...)
		}
	}
	return owner, t.another(owner)
}

// another is a healthy node other than m, unless there is none.
func (t *turn) another(m *member) *member {
	if others := slices.DeleteFunc(t.healthy(), func(other *member) bool { return other == m }); len(others) > 0 {
		return oneOf(t.random, others...)
	}
	return m
}

// press has a member forward a stream of appends without idempotence, until it is told to stop.
func (t *turn) press(owner, m *member) (stop func()) {
	ctx, stop := context.WithCancel(t.ctx)
	partitions := t.partitionsOf(owner)
	t.probes.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, retryPause) {
			t.producePlainly(ctx, m.kafkaProxy.Address, func() []int32 { return partitions[:min(len(partitions), plainPartitions)] })
		}
	})
	return stop
}

func (t *turn) strikeMember() {
	owner, m := t.crew()
	fault := inTurn(t.schedule, "member fails", []func(*member) func(){t.sigkill, t.sigstop, t.beginSigterm})
	defer t.press(owner, m)()
	t.endure(t.strikeAfter(m, t.partitionsOf(owner), func() func() { return fault(m) }))
}

// beginSigterm does not wait for the node to exit, since the time of its last acks is running.
func (r *rig) beginSigterm(m *member) (restart func()) {
	exited := make(chan func(), 1)
	go func() { exited <- r.sigterm(m) }()
	return func() { (<-exited)() }
}

func (t *turn) strikeBehindMember() {
	owner, m := t.crew()
	fault := inTurn(t.schedule, "owner fails", []func(*member) func(){t.sigkill, t.sigstop})
	defer t.press(owner, m)()
	t.endure(t.strikeAfter(m, t.partitionsOf(owner), func() func() { return fault(owner) }))
}

// linkOf is the path from a member to its owner, the path back, or both.
func (t *turn) linkOf(owner, m *member) []network.Path {
	both := bothWays([]string{m.Name}, []string{owner.Name})
	return inTurn(t.schedule, "link", [][]network.Path{both[:1], both[1:], both})
}

func (t *turn) cutMember() {
	owner, m := t.crew()
	defer t.press(owner, m)()
	mend := t.cut("member's link cut", history.PeerCut, nil, anyCut(t.random), t.linkOf(owner, m))
	sleep(t.ctx, between(t.random, pastStale, pastRefusal))
	mend()
}

func (t *turn) slowLink() {
	owner, m := t.crew()
	defer t.press(owner, m)()
	drag := inTurn(t.schedule, "slow link", []network.Drag{
		{Delay: between(t.random, 200*time.Millisecond, 3*time.Second)}, {BytesPerSecond: slowLinkBytesPerSecond},
	})
	var mend func()
	heal := t.inflict("member's link slow", history.PeerCut, nil, func() { mend = t.network.Slow(drag, t.linkOf(owner, m)...) })
	sleep(t.ctx, between(t.random, pastStale, pastRefusal))
	heal(mend)
}

// breakLinks makes a member replace its link again and again. What it had sent on the old one is
// lost, or reaches the owner after what it sends on the new.
func (t *turn) breakLinks() {
	const breaks = 6
	owner, m := t.crew()
	defer t.press(owner, m)()
	both := bothWays([]string{m.Name}, []string{owner.Name})
	var late sync.WaitGroup
	heal := t.inflict("member's links broken", history.PeerCut, nil, func() {})
	for range breaks {
		sleep(t.ctx, between(t.random, queueLead, 800*time.Millisecond))
		if t.random.IntN(3) == 0 {
			t.network.Cut(network.Reset, both...)
			sleep(t.ctx, pulseInterval)
			t.network.Heal(both...)
			continue
		}
		deliver, lateness := t.network.Strand(both[0], between(t.random, sendInterval, queueLead)), between(t.random, sendInterval, shortest)
		late.Go(func() {
			sleep(t.ctx, lateness)
			deliver()
		})
	}
	heal(late.Wait)
}

// freezeWithQueues has a member wake with appends that its clients have long since sent elsewhere,
// for an owner that may be gone.
func (t *turn) freezeWithQueues() {
	owner, m := t.crew()
	defer t.press(owner, m)()
	sleep(t.ctx, queueLead)
	mend := t.cut("member's link cut", history.PeerCut, nil, network.Reset, bothWays([]string{m.Name}, []string{owner.Name}))
	sleep(t.ctx, between(t.random, sendInterval, queueLead))
	resume := t.sigstop(m)
	mend()
	if inTurn(t.schedule, "owner outlives member", []bool{true, false}) || owner == m {
		t.inBackground(between(t.random, shortest, zombieSleep), resume)
		return
	}
	restart := t.sigkill(owner)
	t.endure(resume)
	restart()
}

func (t *turn) failWithStandby() {
	owner := t.owner()
	victims := slices.Compact([]*member{owner, t.standbyOf(owner)})
	t.endure(t.strikeAfter(owner, t.partitionsOf(owner), func() func() { return t.failTogether(victims) }))
}

// standbyOf asks the console, since Kafka has no word for a standby. It falls back on any other node.
func (t *turn) standbyOf(owner *member) *member {
	var overview struct {
		Lanes []struct {
			Owner, Standby *int32
			Partitions     int
		}
	}
	_, text := request(t.life, http.MethodGet, t.security.httpURL(owner.HTTPAddr, "/api/overview"))
	ctx, cancel := context.WithTimeout(t.life, time.Second)
	defer cancel()
	metadata, err := ask[*kmsg.MetadataResponse](ctx, t.session, owner.KafkaAddr, metadataRequest(t.nameOf(history.Main)))
	if err != nil || json.Unmarshal([]byte(text), &overview) != nil {
		return t.another(owner)
	}
	byID := map[int32]*member{}
	for _, b := range metadata.Brokers {
		byID[b.NodeID] = t.healthyAt(hostPort(b.Host, b.Port))
	}
	for _, l := range overview.Lanes {
		if l.Partitions > 0 && l.Owner != nil && l.Standby != nil && byID[*l.Owner] == owner && byID[*l.Standby] != nil {
			return byID[*l.Standby]
		}
	}
	return t.another(owner)
}

// troubleMember gives a member the troubles that other episodes give to owners.
func (t *turn) troubleMember() {
	_, m := t.crew()
	inTurn(t.schedule, "unwell member", []func(*member){
		func(m *member) { t.outage(m, pastRefusal) },
		t.slow,
		func(m *member) { t.endure(t.isolate(m, anyCut(t.random))) },
		t.overload,
	})(m)
}

// failInMove fails an owner, or a node that may be about to become one, at about the time that lanes split.
func (t *turn) failInMove() {
	t.surge()
	sleep(t.ctx, between(t.random, movesBegin/2, movesBegin))
	owner := t.owner()
	t.endure(t.failTogether([]*member{oneOf(t.random, owner, t.another(owner))}))
}
