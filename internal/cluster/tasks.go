package cluster

import (
	"context"
	"sync/atomic"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Tasks are what a node repeats against the store and its own address: its roster's, and those that its
// [fitness.Judge] asks for. Each is a sequential procedure, which the shell runs when it is due.
type Tasks struct {
	roster.Roster
	update func(event func(*Core))
	// callsSelf and computes are CallSelf and Compute of [Config].
	callsSelf func(context.Context) bool
	computes  func() bool

	probes       uint64 // the nonce of the last
	stopClearing context.CancelFunc
	stopProbe    atomic.Pointer[context.CancelFunc]
}

// NewTasks leaves the roster's other fields to its caller.
func NewTasks(update func(event func(*Core)), callSelf func(context.Context) bool, compute func() bool) *Tasks {
	t := &Tasks{update: update, callsSelf: callSelf, computes: compute}
	t.Update = func(event func(roster.Observer)) { update(func(c *Core) { event(c) }) }
	return t
}

// Join adds to [roster.Roster.Join].
func (t *Tasks) Join(ctx context.Context) []roster.Task {
	return append(t.Roster.Join(ctx), roster.Task{Run: t.probe}, roster.Task{Run: t.dropProbe}, roster.Task{Run: t.callSelf})
}

// probe makes the one that the view asks for, if any.
func (t *Tasks) probe(ctx context.Context) {
	probe, key := t.View().Fitness.Probe, format.TrialKey(t.View().Self.ID)
	if probe == (fitness.Probe{}) {
		return
	}
	tell := func(event func(*fitness.Judge)) {
		t.update(func(c *Core) { event(&c.fitness); c.dirty = true })
	}
	t.probes++
	client, tidy := t.Client, func() { t.clearTrial(ctx, key) }
	if t.KeysAreLimited() {
		spread := &spreadTrial{Client: t.Client, probe: t.probes}
		client, tidy = spread, func() { spread.clear(ctx) }
	}
	defer tidy()
	probing, stop := context.WithCancel(ctx)
	defer stop()
	t.stopProbe.Store(&stop)
	tell(func(j *fitness.Judge) { j.ProbeBegan(probe) })
	well := probe.Make(probing, client, key, t.probes, func() { tell((*fitness.Judge).ProbeStepped) }) == nil && (!probe.Computes || t.computes())
	tell(func(j *fitness.Judge) { j.ProbeEnded(well) })
}

// clearTrial does not wait, so that deletes which fail hold up no probe. The next call gives this one up.
func (t *Tasks) clearTrial(ctx context.Context, key string) {
	if t.stopClearing != nil {
		t.stopClearing()
	}
	ctx, t.stopClearing = context.WithCancel(ctx)
	t.Client.Start(ctx, store.Request{Op: store.Delete, Class: store.Live, Key: key, Keys: []string{key}})
}

func (t *Tasks) dropProbe(context.Context) {
	if stop := t.stopProbe.Load(); t.View().Fitness.DropProbe && stop != nil {
		(*stop)()
	}
}

func (t *Tasks) callSelf(ctx context.Context) {
	if v := t.View(); v.Fitness.CallSelf && v.Self.Condition != format.Starting {
		answered := t.callsSelf(ctx)
		t.update(func(c *Core) { c.fitness.CalledSelf(answered); c.dirty = true })
	}
}
