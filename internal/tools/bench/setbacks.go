package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Setbacks are what producers met and got over. franz-go tells only of appends whose connection
// broke: the rest is of light producers.
type Setbacks struct {
	Refusals int64 `json:"refusals"` // batches that were answered with an error
	// BrokenConnections include those that were given up as silent, and dials that failed.
	BrokenConnections int64 `json:"broken_connections"`
	MetadataRequests  int64 `json:"metadata_requests"`
}

func (s Setbacks) plus(other Setbacks, times int64) Setbacks {
	return Setbacks{s.Refusals + times*other.Refusals, s.BrokenConnections + times*other.BrokenConnections, s.MetadataRequests + times*other.MetadataRequests}
}

func (s Setbacks) String() string {
	return fmt.Sprintf("%d refusals, %d broken connections, %d Metadata requests", s.Refusals, s.BrokenConnections, s.MetadataRequests)
}

type setbackCounts struct{ refusals, brokenConnections, metadata atomic.Int64 }

func (c *setbackCounts) read() Setbacks {
	return Setbacks{c.refusals.Load(), c.brokenConnections.Load(), c.metadata.Load()}
}

// OnBrokerE2E is franz-go's hook.
func (c *setbackCounts) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, request kgo.BrokerE2E) {
	if kmsg.Key(key) == kmsg.Produce && request.Err() != nil {
		c.brokenConnections.Add(1)
	}
}

// Owners counts the nodes that owned some of the topic's partitions in the measured window. That
// is the number of busy lanes, except while a failure leaves one node with two.
type Owners struct {
	Least int `json:"least"`
	Most  int `json:"most"`
	Last  int `json:"last"`
}

func (o Owners) String() string {
	if o.Least == o.Most {
		return fmt.Sprint(o.Last)
	}
	return fmt.Sprintf("%d to %d, and %d at the end", o.Least, o.Most, o.Last)
}

// countOwners asks every second, until the window ends. A partition's first in-sync replica is its owner.
func (r *run) countOwners(window context.Context, admin *kadm.Client) (counted Owners) {
	for sleep(window, time.Second) {
		ctx, cancel := context.WithTimeout(window, time.Second)
		metadata, _ := admin.Metadata(ctx, r.topic) // the node that was asked may have failed
		cancel()
		owners := map[int32]bool{}
		metadata.Topics.EachPartition(func(p kadm.PartitionDetail) {
			if p.Leader >= 0 && len(p.ISR) > 0 {
				owners[p.ISR[0]] = true
			}
		})
		n := len(owners)
		if r.owners.Store(int64(n)); n == 0 || !r.measures(r.now()) {
			continue
		}
		if counted.Last == 0 {
			counted.Least = n
		}
		counted = Owners{min(counted.Least, n), max(counted.Most, n), n}
	}
	return counted
}
