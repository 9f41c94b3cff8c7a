package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
)

// afterFault is how long after a fault, or a change of owner, a late ack is still put down to it.
const afterFault = 3 * time.Second

// lateLimits are the columns of the table.
var lateLimits = [...]time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second}

// causes guesses why acks were late, from their times and partitions. Nodes are known by their addresses. The zero value is ready for use.
type causes struct {
	mu sync.Mutex
	// owners has each partition's, as last seen.
	owners   map[int32]string
	episodes []episode
	late     []lateAck
}

// An episode is a time in which some partitions' acks may be late, or with none any partition's. Of those that fit an ack, the lowest rank is its cause.
type episode struct {
	cause      string
	rank       int
	from, to   time.Time
	partitions []int32
}

const (
	ownerFailed = iota
	ownerChanged
	ownerStarved
	memberFailed
	memberStarved
)

type lateAck struct {
	partition int32
	at        time.Time
	took      time.Duration
}

func (c *causes) acked(partition int32, took time.Duration) {
	if took > lateLimits[0] {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.late = append(c.late, lateAck{partition, time.Now(), took})
	}
}

// sawOwners takes a look that may be a second late.
func (c *causes) sawOwners(now time.Time, owners map[int32]string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owners == nil {
		c.owners = map[int32]string{}
	}
	var changed []int32
	for partition, owner := range owners {
		if was := c.owners[partition]; was != "" && was != owner {
			changed = append(changed, partition)
		}
	}
	if maps.Copy(c.owners, owners); len(changed) > 0 {
		c.episodes = append(c.episodes, episode{"a move or a hand-over", ownerChanged, now.Add(-time.Second), now.Add(afterFault), changed})
	}
}

// ownedBy is called with the lock held.
func (c *causes) ownedBy(node string) (partitions []int32) {
	for partition, owner := range c.owners {
		if owner == node {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

const noPartition = math.MaxInt32

// firstOwned gives owners an order that is the same in every run.
func (c *causes) firstOwned(node string) int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Min(append(c.ownedBy(node), noPartition))
}

func (c *causes) isOwner(node string) bool { return c.firstOwned(node) != noPartition }

func (c *causes) failed(now time.Time, node, how string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := episode{"an owner " + how, ownerFailed, now, now.Add(afterFault), c.ownedBy(node)}
	if e.partitions == nil {
		e.cause, e.rank = "a member "+how, memberFailed
	}
	c.episodes = append(c.episodes, e)
}

func (c *causes) starved(now time.Time, node string, lasts time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	until := now.Add(lasts + time.Second)
	// Once it has handed its lane over, it may join any crew.
	c.episodes = append(c.episodes, episode{"a starved owner", ownerStarved, now, until, c.ownedBy(node)}, episode{"a starved member", memberStarved, now, until, nil})
}

// causeOf is called with the lock held.
func (c *causes) causeOf(a lateAck) string {
	best := episode{cause: "none known", rank: math.MaxInt}
	for _, e := range c.episodes {
		if e.rank < best.rank && a.at.After(e.from) && a.at.Add(-a.took).Before(e.to) && (e.partitions == nil || slices.Contains(e.partitions, a.partition)) {
			best = e
		}
	}
	return best.cause
}

// table has a line for each cause, with the most late acks first.
func (c *causes) table() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := map[string][len(lateLimits)]int{}
	for _, a := range c.late {
		cause := c.causeOf(a)
		row := counts[cause]
		for i, limit := range lateLimits {
			if a.took > limit {
				row[i]++
			}
		}
		counts[cause] = row
	}
	lines := []string{fmt.Sprintf("%-22s %7v", "acks later than", lateLimits)}
	for _, cause := range slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(counts))), func(a, b string) int { return counts[b][0] - counts[a][0] }) {
		lines = append(lines, fmt.Sprintf("%-22s %7d", cause, counts[cause]))
	}
	return lines
}

// ownersBy asks one node for the owners, in a cluster with one topic. A partition's first in-sync replica is its owner.
func ownersBy(ctx context.Context, node *localcluster.Node) (map[int32]string, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaAddr), kgo.DisableClientMetrics())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	metadata, err := kmsg.NewPtrMetadataRequest().RequestWith(ctx, client.SeedBrokers()[0])
	if err != nil {
		return nil, err
	}
	addresses, owners := map[int32]string{}, map[int32]string{}
	for _, broker := range metadata.Brokers {
		addresses[broker.NodeID] = net.JoinHostPort(broker.Host, fmt.Sprint(broker.Port))
	}
	for _, topic := range metadata.Topics {
		for _, p := range topic.Partitions {
			if !topic.IsInternal && p.Leader >= 0 && len(p.ISR) > 0 && addresses[p.ISR[0]] != "" {
				owners[p.Partition] = addresses[p.ISR[0]]
			}
		}
	}
	return owners, nil
}
