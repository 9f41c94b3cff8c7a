package laneio

import (
	"runtime"
	"sync"
	"sync/atomic"

	"driftlog/internal/log/lane"
)

// mergers has a turn for each core, which bounds the codecs' memory in the whole process. Turns are given in the order
// that they were asked for, so a backlog's earlier slots are put first.
var mergers = make(chan struct{}, runtime.GOMAXPROCS(0))

// Merge spreads a flush over the cores, since all its acks wait for it.
func (shell) Merge(m *lane.Merge, done func()) {
	go func() {
		var taken atomic.Int64
		var working sync.WaitGroup
		shares := int64(m.Divide())
		work := func() {
			for share := taken.Add(1); share <= shares; share = taken.Add(1) {
				m.Work(int(share - 1))
				working.Done()
			}
			<-mergers
		}
		working.Add(int(shares))
		mergers <- struct{}{}
		for range min(shares, int64(cap(mergers))) - 1 {
			go func() {
				mergers <- struct{}{}
				work()
			}()
		}
		work()
		working.Wait()
		m.Finish()
		done()
	}()
}
