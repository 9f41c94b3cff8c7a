package deputy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// A rig is a deputy and an owner, in virtual time.
type rig struct {
	*testing.T
	*Router
	pauses  *pause.Watch
	changed lane.Signal
	// owner is who the deputy takes for that, and slots how much of the catalog the deputy has.
	owner           atomic.Pointer[format.Statement]
	slots           atomic.Int64
	open, full      atomic.Bool
	charged, dials  atomic.Int64
	skipped, frozen atomic.Int64 // by the deputy's clock; and 1 while no dial is answered

	mu      sync.Mutex
	effects []string
	// connection is what the last of them was shown.
	connection part.Connection
	wires      []*wire
}

// A wire can keep what the deputy has written from the owner.
type wire struct {
	deputyEnd, ownerEnd net.Conn
	stalled             atomic.Pointer[chan struct{}]
}

func (w *wire) stall() (resume func()) {
	gate := make(chan struct{})
	w.stalled.Store(&gate)
	return func() { close(gate) }
}

// carry goes on delivering what was written after the deputy has hung up, as a network does.
func (w *wire) carry(near, far net.Conn) {
	inTransit := make(chan []byte, 1000)
	go func() {
		defer far.Close()
		for packet := range inTransit {
			if gate := w.stalled.Load(); gate != nil {
				<-*gate
			}
			far.Write(packet)
		}
	}()
	copyWith := func(from net.Conn, put func([]byte)) {
		for {
			packet := make([]byte, 1024)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			put(packet[:n])
		}
	}
	go copyWith(far, func(packet []byte) { near.Write(packet) })
	copyWith(near, func(packet []byte) { inTransit <- packet })
	close(inTransit)
}

func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &rig{T: t}
		r.owner.Store(&format.Statement{ID: 2})
		r.pauses = pause.NewWatch(func() time.Time { return time.Now().Add(time.Duration(r.skipped.Load())) })
		ownersPauses := pause.NewWatch(time.Now)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(timing.Tick) {
				r.pauses.WokeAt()
				ownersPauses.WokeAt()
			}
		}()
		server := &Server{Tenant: r.tenant, Memory: r.charge, Pauses: ownersPauses, Vouched: (*auth.Guard)(nil).Vouched}
		r.Router = NewRouter(Config{
			CutOff: func(*format.Statement) bool { return false },
			Serves: func() bool { return true }, Open: func(format.Shard) bool { return r.open.Load() },
			Owner: func(format.Shard) *format.Statement { return r.owner.Load() }, CatalogSlots: r.slots.Load,
			Tenant: r.tenant, Memory: r.charge,
			Dial: func(dialling context.Context, _ *format.Statement) (net.Conn, error) {
				if r.dials.Add(1); r.frozen.Load() == 1 {
					<-dialling.Done()
					return nil, errors.New("no answer")
				}
				w := new(wire)
				var near, far net.Conn
				w.deputyEnd, near = net.Pipe()
				w.ownerEnd, far = net.Pipe()
				r.mu.Lock()
				defer r.mu.Unlock()
				r.wires = append(r.wires, w)
				go w.carry(near, far)
				go server.Serve(ctx, 1, w.ownerEnd)
				return w.deputyEnd, nil
			},
		})
		go r.Router.Run(ctx, &r.changed)
		test(r)
		cancel()
		time.Sleep(time.Minute)
		if left := r.charged.Load(); left != 0 {
			t.Errorf("%d bytes are still charged", left)
		}
	})
}

func (r *rig) charge(bytes int) func() {
	if r.full.Load() {
		return nil
	}
	r.charged.Add(int64(bytes))
	return func() { r.charged.Add(-int64(bytes)) }
}

// tenant echoes a request, but for "join", which waits for good.
func (r *rig) tenant(_ format.Shard, origin *Origin, body []byte) Taken {
	err := origin.Permit.Check()
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.effects, r.connection = append(r.effects, string(body)), origin.Connection
	}
	parked := string(body) == "join"
	return Taken{Parked: parked, Bytes: 1, Wait: func(ctx context.Context) ([]byte, error) {
		if parked {
			<-ctx.Done()
		}
		if err != nil || parked {
			return nil, kerr.NotCoordinator
		}
		return body, nil
	}}
}

// A client is one connection.
type client chan struct{}

// change returns what waits for the outcome.
func (r *rig) change(c client, body string) (outcome func() error) {
	now := time.Now().Add(time.Duration(r.skipped.Load()))
	origin, done := &Origin{Permit: r.pauses.Permit(now), Caller: auth.Unrestricted, Gone: c}, make(chan error, 1)
	r.Pass(0, origin, []byte(body), func(answer []byte, err error) {
		if err == nil && string(answer) != body {
			err = fmt.Errorf("%q was answered with %q", body, answer)
		}
		origin.Close()
		done <- err
	})
	synctest.Wait()
	return func() error { return <-done }
}

func (r *rig) want(outcome func() error, want error) {
	r.Helper()
	if err := outcome(); err != want {
		r.Errorf("the outcome is %v, want %v", err, want)
	}
}

func (r *rig) wantEffects(want ...string) {
	r.Helper()
	time.Sleep(2 * HoldFor)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.effects, want) {
		r.Errorf("the shard took %q, want %q", r.effects, want)
	}
}

func (r *rig) setOwner(owner *format.Statement) {
	r.owner.Store(owner)
	r.changed.Raise()
	synctest.Wait()
}

// connected returns the wire of a link that is up.
func (r *rig) connected() *wire {
	r.want(r.change(make(client), "first"), nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wires[0]
}

func TestRequestsShareOneLinkAndKeepTheirOrderPastALongPoll(t *testing.T) {
	inRig(t, func(r *rig) {
		r.change(make(client), "join")
		sent := []string{"join"}
		var outcomes []func() error
		for i := range 100 {
			sent, outcomes = append(sent, fmt.Sprint(i)), append(outcomes, r.change(make(client), fmt.Sprint(i)))
			time.Sleep(time.Duration(i%3) * time.Second)
		}
		for _, outcome := range outcomes {
			r.want(outcome, nil)
		}
		if r.wantEffects(sent...); r.dials.Load() != 1 {
			r.Errorf("it dialled %d times", r.dials.Load())
		}
	})
}

func TestRequestsAreHeldInOrderUntilTheShardHasAnOwner(t *testing.T) {
	for name, arrive := range map[string]func(*rig){
		"another node": func(r *rig) { r.setOwner(&format.Statement{ID: 3}) },
		"this node":    func(r *rig) { r.open.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				r.setOwner(nil)
				tooEarly := r.change(make(client), "too early")
				time.Sleep(HoldFor / 2)
				c, leaver := make(client), make(client)
				a, left, b := r.change(c, "a"), r.change(leaver, "left"), r.change(c, "b")
				close(leaver)
				r.want(tooEarly, kerr.NotCoordinator)
				synctest.Wait() // or the round that refused it may find the shard open, and rightly pass on all the others
				if arrive(r); r.open.Load() && !r.Takes(0) {
					r.Error("a new request would pass those that are held")
				}
				r.want(a, nil)
				r.want(left, kerr.NotCoordinator)
				r.want(b, nil)
				if r.wantEffects("a", "b"); r.Takes(0) == r.open.Load() {
					r.Error("it takes requests for an open shard, or none for another's")
				}
			})
		})
	}
}

func TestARequestThatWasHeldThroughAPauseIsNotSent(t *testing.T) {
	inRig(t, func(r *rig) {
		r.setOwner(nil)
		old := r.change(make(client), "old")
		r.skipped.Add(int64(2 * pause.Long))
		r.setOwner(&format.Statement{ID: 3})
		r.want(old, kerr.NotCoordinator)
		r.wantEffects()
	})
}

// Whenever the link delivers it, a request takes effect before its client is told that it failed, or never.
func TestARequestThatIsDelayedOnItsLinkUndoesNothing(t *testing.T) {
	for _, breaks := range []bool{false, true} {
		for delay := time.Duration(0); delay < 3*life; delay += life / 7 {
			inRig(t, func(r *rig) {
				w := r.connected()
				time.AfterFunc(delay, w.stall())
				late := r.change(make(client), "late")
				if breaks {
					w.deputyEnd.Close()
				}
				err := late()
				r.mu.Lock()
				r.effects = append(r.effects, "the client's next, at another node")
				effects := slices.Clone(r.effects)
				r.mu.Unlock()
				if r.wantEffects(effects...); err == nil && !slices.Contains(effects, "late") {
					r.Errorf("after %v it was acknowledged, and not taken", delay)
				}
			})
		}
	}
}

func TestARequestOnANewLinkDoesNotOvertakeOneOnTheOld(t *testing.T) {
	inRig(t, func(r *rig) {
		w := r.connected()
		time.AfterFunc(life*3/4, w.stall())
		a := r.change(make(client), "a")
		w.deputyEnd.Close()
		synctest.Wait()
		b := r.change(make(client), "b")
		r.want(a, kerr.NotCoordinator)
		r.want(b, nil)
		r.wantEffects("first", "a", "b")
	})
}

func TestAClientThatIsSentAwayLeavesNoChangeBehind(t *testing.T) {
	inRig(t, func(r *rig) {
		defer r.connected().stall()()
		c := make(client)
		a := r.change(c, "a")
		r.setOwner(nil)
		b, others := r.change(c, "b"), r.change(make(client), "another's")
		r.want(a, kerr.NotCoordinator)
		r.setOwner(&format.Statement{ID: 3})
		r.want(b, kerr.NotCoordinator)
		r.want(others, nil)
		r.wantEffects("first", "another's")
	})
}

func TestARequestWaitsForItsOwnerToKnowWhatItWasCheckedBy(t *testing.T) {
	inRig(t, func(r *rig) {
		r.connected()
		r.slots.Store(5)
		outcome := r.change(make(client), "a")
		if time.Sleep(life); r.Passed() != 1 {
			r.Error("it was sent to an owner with an older catalog")
		}
		r.setOwner(&format.Statement{ID: 2, CatalogSlots: 5})
		r.want(outcome, nil)
	})
}

func TestRequestsAreRefusedAtEitherEndWhileThereIsNoMemory(t *testing.T) {
	inRig(t, func(r *rig) {
		resume := r.connected().stall()
		atOwner := r.change(make(client), "at the owner")
		r.full.Store(true)
		r.want(r.change(make(client), "at the deputy"), kerr.NotCoordinator)
		resume()
		r.want(atOwner, kerr.NotCoordinator)
		r.full.Store(false)
		r.want(r.change(make(client), "a"), nil)
		r.wantEffects("first", "a")
	})
}

func TestASilentOwnerIsWithheldOnlyForAFailover(t *testing.T) {
	inRig(t, func(r *rig) {
		wantWait := func(what string, least, most time.Duration) {
			r.Helper()
			began := time.Now()
			if r.AwaitAwake(r.Context(), r.owner.Load); time.Since(began) < least || time.Since(began) > most {
				r.Errorf("%s was named after %v", what, time.Since(began))
			}
		}
		wantWait("a running owner", 0, 0)
		r.frozen.Store(1)
		defer r.wires[0].stall()()
		wantWait("one that has just been heard", 0, 0)
		time.Sleep(timing.KeepAlive / 2)
		wantWait("one that is cut off", HoldFor-timing.KeepAlive, HoldFor+timing.KeepAlive)
		time.Sleep(HoldFor / 2)
		wantWait("the same again", 0, 0)
		time.Sleep(2 * HoldFor)
		wantWait("one that nobody has asked for lately", HoldFor, HoldFor+timing.KeepAlive)
		time.Sleep(2 * HoldFor)
		time.AfterFunc(life, func() {
			r.frozen.Store(0)
			r.owner.Store(&format.Statement{ID: 3})
		})
		wantWait("a successor", life, life+timing.KeepAlive)
	})
}

func TestADelayOnTheLinkNeverMakesAConnectionLookYounger(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(r.change(make(client), "first"), nil)
		made := part.Connection{ID: 7, Since: time.Now().Add(-time.Minute)}
		resume := r.wires[0].stall()
		origin := &Origin{Caller: auth.Unrestricted, Connection: made}
		r.Pass(0, origin, []byte("end"), func([]byte, error) { origin.Close() })
		time.Sleep(life / 2)
		resume()
		r.wantEffects("first", "end")
		if got := r.connection; got.ID != made.ID || got.Since.After(made.Since) || made.Since.Sub(got.Since) > timing.Tick {
			t.Errorf("%+v was shown as %+v", made, got)
		}
	})
}
