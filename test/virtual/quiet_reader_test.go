//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// A commit wakes only the fetches of its own partitions, so other traffic no longer hides a wake-up that was missed.
// This reader's fetches wait for a minute, and its partition's next event must end them whatever has happened meanwhile.
func TestALongFetchOfAQuietPartitionWakesAfterEachChangeOfOwner(t *testing.T) {
	const readers, readable = 4, 2 * time.Second
	for shape, option := range shapes {
		for _, name := range []string{"kill", "replace", "cut-from-store"} {
			t.Run(name+","+shape, func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					c.Start(3, option)
					c.CreateTopic(orders, 1)
					producer, read := c.Client(), make(chan time.Time, readers)
					for range readers {
						reader := c.Client(kgo.ConsumeTopics(orders), kgo.FetchMaxWait(time.Minute), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
						go func() {
							for t.Context().Err() == nil {
								reader.PollFetches(t.Context()).EachRecord(func(*kgo.Record) { read <- time.Now() })
							}
						}()
					}
					wantRead := func(when string) {
						appendOrder(t, producer)
						acked := time.Now()
						for range readers {
							if late := (<-read).Sub(acked); late > readable {
								t.Errorf("%s, an event was read %v after its ack", when, late)
							}
						}
					}
					wantRead("at first")
					faults[name](c, c.Owner(orders, 0))
					time.Sleep(3 * time.Second)
					wantRead("after the fault")
					time.Sleep(25 * time.Second) // by now a replica that nobody reads has been dropped
					wantRead("after a long wait")
				})
			})
		}
	}
}
