package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	kwire "driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A steeredClient is an idempotent producer or a consumer, which uses every partition a few times a second.
type steeredClient struct {
	*steeredWorld
	release  clientRelease
	id       string
	produces bool
	batch    batch.Batch

	sendAt time.Duration
	// addresses has the node that it reaches under each broker id. That may be an alias.
	addresses map[int32]*steeringNode
	leaders   [steeredPartitions]kwire.LeaderHint
	conns     map[int32]*steeredConn // by broker id
}

type steeredConn struct {
	node   *steeringNode
	client *compat.Conn
	route  steer.Router
	pause  *steer.PauseState
}

func (w *steeredWorld) addClients() {
	for _, release := range []clientRelease{newFranzGo, anyLibrdkafka} {
		for _, role := range []string{"producer", "consumer"} {
			w.clients = append(w.clients, &steeredClient{
				steeredWorld: w, release: release, id: fmt.Sprint(release.software, "-", role, "-", w.random.Uint32()), produces: role == "producer",
				batch: batchAtSequence(1), addresses: map[int32]*steeringNode{0: w.nodes[0]}, conns: map[int32]*steeredConn{},
			})
		}
	}
}

func (c *steeredClient) nodeOf(index int32) *steeringNode { return c.addresses[c.leaders[index].ID] }

func (c *steeredClient) connTo(broker int32) *steeredConn {
	if n := c.addresses[broker]; c.conns[broker] == nil || c.conns[broker].node != n {
		client := c.release.connect(n.policy.Clients, c.now)
		c.conns[broker] = &steeredConn{n, client, n.policy.Open(client), n.drain.Open(client)}
	}
	return c.conns[broker]
}

func (c *steeredClient) request(conn *steeredConn, key kmsg.Key, version int16) compat.Request {
	return compat.Request{Conn: conn.client, Key: key, Version: version, ClientID: c.id, Began: c.now, Arrived: c.now}
}

// step sends a request to each leader, if it is time to.
func (c *steeredClient) step() error {
	if c.now < c.sendAt {
		return nil
	}
	if c.sendAt = c.now + c.upTo(time.Second/2); !c.leaders[0].Known {
		return c.askForMetadata()
	}
	led, stale := make([][]int32, len(c.nodes)), false
	for index, leader := range c.leaders {
		led[leader.ID] = append(led[leader.ID], int32(index))
	}
	for broker, indexes := range led {
		switch n := c.addresses[int32(broker)]; {
		case len(indexes) == 0 || n.frozen:
		case n.dead:
			stale = true
		default:
			stale = c.send(c.connTo(int32(broker)), indexes) || stale
		}
	}
	if stale {
		return c.askForMetadata()
	}
	return nil
}

// send reports whether the reply makes the client ask for Metadata.
// librdkafka reads the endpoints beside any hint. franz-go needs a refusal with a newer leader epoch.
func (c *steeredClient) send(conn *steeredConn, indexes []int32) (stale bool) {
	ask := c.fetch
	if c.produces {
		ask = c.produce
	}
	redirects, endpoints := ask(conn, indexes)
	for i, r := range redirects {
		newer := r.Refused && r.Leader.Known && r.Leader.LeaderEpoch > c.leaders[indexes[i]].LeaderEpoch
		if newer || r.Leader.Known && c.release == anyLibrdkafka {
			c.learn(endpoints)
		}
		if newer {
			c.leaders[indexes[i]] = r.Leader
		}
		if r.Refused {
			c.refusals++
			stale = stale || !newer
		}
	}
	return stale
}

func (c *steeredClient) learn(brokers []kwire.Broker) {
	for _, b := range brokers {
		c.addresses[b.ID] = c.nodes[b.Port]
	}
}

func (c *steeredClient) produce(conn *steeredConn, indexes []int32) ([]steer.Redirect, []kwire.Broker) {
	batches := &requestBatches{attempts: make([]compat.Attempt, len(indexes))}
	p := &steer.ProduceRoute{Produce: &compat.Produce{Request: c.request(conn, kmsg.Produce, kwire.ProduceHintsVersion), Acks: -1, Batches: batches}, Pause: conn.pause}
	p.Begin()
	redirects := make([]steer.Redirect, len(indexes))
	for i, index := range indexes {
		try := batches.At(i)
		try.Partition.Index = index
		redirects[i].Refused = conn.route.RouteBatch(p, try, c.batch, nil) != nil
		redirects[i].Leader = try.Leader
	}
	if conn.route.RouteAppends(p, nil) != nil {
		redirects[0].Refused = true
	}
	p.End()
	return redirects, p.Endpoints
}

func (c *steeredClient) fetch(conn *steeredConn, indexes []int32) ([]steer.Redirect, []kwire.Broker) {
	reads := make([]lane.Read, len(indexes))
	for i, index := range indexes {
		reads[i] = lane.Read{Partition: format.Partition{Index: index}, LeaderEpoch: c.leaders[index].LeaderEpoch}
	}
	f := &steer.FetchRoute{Request: c.request(conn, kmsg.Fetch, kwire.FetchHintsVersion)}
	redirects := conn.route.RouteReads(f, reads, c.now)
	return redirects, f.Endpoints()
}

// askForMetadata asks any broker that it knows and that answers.
func (c *steeredClient) askForMetadata() error {
	var answering []int32
	for broker := range int32(len(c.nodes)) {
		if n := c.addresses[broker]; n != nil && !n.frozen && !n.dead {
			answering = append(answering, broker)
		}
	}
	conn := c.connTo(answering[c.random.IntN(len(answering))])
	body := &kmsg.MetadataRequest{Version: 12, Topics: make([]kmsg.MetadataRequestTopic, 1), AllowAutoTopicCreation: c.produces}
	query := steer.MetadataQuery{Request: c.request(conn, kmsg.Metadata, body.Version), Body: body, Topics: 1}
	list := conn.route.Metadata(query, func(leaders steer.Leaders) (replicas []kwire.Broker) {
		var shown kmsg.MetadataResponseTopicPartition
		for index := range int32(steeredPartitions) {
			p := format.Partition{Index: index}
			owner, leaderEpoch, _ := conn.node.Leader(p)
			id, _ := conn.node.LaneOf(p)
			leaders.Show(&shown, p, &steer.PartitionRoute{Lane: id, Placed: true, Served: true, LeaderEpoch: leaderEpoch, Replicas: []int32{owner.ID}})
			c.leaders[index], replicas = kwire.LeaderHint{Known: true, ID: shown.Leader, LeaderEpoch: shown.LeaderEpoch}, append(replicas, owner)
		}
		return replicas
	})
	clear(c.addresses)
	c.learn(list.Brokers)
	if i := slices.IndexFunc(c.leaders[:], func(l kwire.LeaderHint) bool { return c.addresses[l.ID] == nil }); i >= 0 {
		return fmt.Errorf("a reply names a leader that it does not list: %d, to %s", c.leaders[i].ID, c.id)
	}
	return nil
}
