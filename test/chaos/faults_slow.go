package chaos

import (
	"context"
	"time"

	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
)

const (
	// A node with a tenth of its CPU runs for crawlRun, and is then stopped nine times as long.
	crawlRun = 10 * time.Millisecond
	// narrowBytesPerSecond is a small part of what a node sends its readers under the default load.
	narrowBytesPerSecond = 100_000
)

// slow leaves a node alive and in touch with everyone, and late in all that it does.
func (t *turn) slow(m *member) {
	end := inTurn(t.schedule, "slow node", []func(*member) func(){t.crawl, t.narrow, t.farFromStore})(m)
	sleep(t.ctx, between(t.random, longest, 2*longest))
	end()
}

func (r *rig) crawl(m *member) (end func()) {
	ctx, cancel := context.WithCancel(r.life)
	over := make(chan struct{})
	heal := r.inflict("a tenth of the CPU", history.Slow, m, func() {
		go func() {
			defer close(over)
			for sleep(ctx, crawlRun) {
				m.Pause()
				sleep(ctx, 9*crawlRun)
				m.Resume()
			}
		}()
	})
	return func() {
		heal(func() {
			cancel()
			<-over
		})
	}
}

// narrow leaves a node little bandwidth to clients and peers. Its way to the store has no proxy,
// so there each body is slowed by itself.
func (r *rig) narrow(m *member) (end func()) {
	var widen func()
	heal := r.inflict("little bandwidth", history.Slow, m, func() { widen = r.network.Narrow(m.Name, narrowBytesPerSecond) })
	mend := r.spoilStore("little bandwidth to the store", m, localstore.Faults{TransferMBps: narrowBytesPerSecond / 1e6})
	return func() {
		mend()
		heal(widen)
	}
}

func (r *rig) farFromStore(m *member) (mend func()) {
	return r.spoilStore("a second more to the store", m, localstore.Faults{Delay: span(time.Second, time.Second)})
}
