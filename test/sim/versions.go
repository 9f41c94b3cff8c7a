package sim

import (
	"fmt"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
)

// All simulated nodes are of one build. What is tested is that they write nothing too new, and
// keep every promise while they learn of the raise at different times.

func (n *node) writeVersion() format.Version { return n.catalog.Snapshot().WriteVersion() }

func (w *world) judgeVersion(key string, head []byte) {
	if err := w.truth.catalog.WriteVersion().Check(head); err != nil {
		w.failf("too new: %s: %v", key, err)
	}
}

// planRaise has an operator try from some moment among the faults on, until the write version is raised.
func (w *world) planRaise() {
	if w.scenario.firstVersion < format.Newest {
		w.after(time.Duration(w.Int64N(int64(w.scenario.faultyFor))), w.raise)
	}
}

func (w *world) raise() {
	if w.truth.catalog.WriteVersion() == format.Newest {
		return
	}
	w.after(time.Second, w.raise)
	n := w.anyNode()
	if n == nil {
		return
	}
	w.ask(n, func() {
		census, err := roster.TakeCensus(background, n.store)
		if err == nil {
			_, err = census.Allows(n.writeVersion(), format.Newest)
		}
		if err == nil {
			err = n.catalog.Commit(background, []catalog.Plan{catalog.Raising(format.Newest, format.Security{})})[0]
		}
		n.tracef("%v raises the write version: %v", n, err)
	})
}

// awaitRaise ends when every lane has taken it.
func (w *world) awaitRaise() {
	if w.scenario.firstVersion == format.Newest {
		return
	}
	w.runUntil(recoveryBound, lookInterval, func() string {
		if w.truth.catalog.WriteVersion() < format.Newest {
			return "the write version is not raised"
		}
		for _, n := range w.runningNodes() {
			for _, t := range n.ownerships {
				if n.writeVersion() < format.Newest || t.state().Version < format.Newest {
					return fmt.Sprintf("%v, or a lane of its, has not taken the raise", n)
				}
			}
		}
		return ""
	})
}
