package driver_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

const flushInterval = 23 * time.Millisecond

// A rig is a Driver that has learned its slowBucket's latency. Its time is virtual, so the
// durations in these tests count round trips and say nothing about this machine.
type rig struct {
	*testing.T
	bucket *slowBucket
	driver *driver.Driver
}

func inRig(t *testing.T, opts driver.DriverOptions, test func(r rig)) {
	synctest.Test(t, func(t *testing.T) {
		b := newSlowBucket(roundTrip)
		r := rig{t, b, driver.NewDriver(b, opts)}
		r.wantWon(r.flush(100)...)
		synctest.Wait() // or a beaten twin's read-back could take the first fate that the test scripts
		b.heal()
		test(r)
		time.Sleep(time.Minute)
		if left, _ := b.load(); left > 0 {
			t.Errorf("%d attempts outlive their requests", left)
		}
	})
}

func claim(key string) store.Request {
	return store.Request{Op: store.Claim, Key: key, Body: body(rand.Text()), Range: store.Range{Length: 64}}
}

// flush starts claims as a lane does.
func (r rig) flush(n int) (started []store.Pending) {
	for range n {
		started = append(started, r.driver.Start(r.Context(), claim(rand.Text())))
		time.Sleep(flushInterval)
	}
	return started
}

// wantWon returns how long it waited.
func (r rig) wantWon(claims ...store.Pending) time.Duration {
	r.Helper()
	start := time.Now()
	for _, c := range claims {
		if result := c.Wait(); !result.Won {
			r.Fatalf("a claim ended as %+v", result)
		}
	}
	return time.Since(start)
}

func (r rig) wantWonWithin(limit time.Duration, claims ...store.Pending) {
	r.Helper()
	if took := r.wantWon(claims...); took > limit {
		r.Errorf("it took %v, not %v", took, limit)
	}
}

func (r rig) wantAttempts(op store.Op, least, most int) {
	r.Helper()
	if n := r.bucket.count(op); n < least || n > most {
		r.Errorf("%d attempts to %v; want %d to %d", n, op, least, most)
	}
}

func TestAClaimWhoseAnswerWasLostIsReadBackAsWon(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.first(store.Claim, fate{lostAnswer: true})
		r.wantWonWithin(3*roundTrip, r.driver.Start(r.Context(), claim("slot")))
	})
}

func TestALostClaimReturnsTheWinner(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		must(r, r.bucket.Put(r.Context(), "slot", body("seal")))
		if got := store.Do(r.Context(), r.driver, claim("slot")); got.Won || string(bytesOf(got)) != "seal" {
			r.Errorf("got %+v", got)
		}
	})
}

func TestAClaimIsSentAgainIfItsReadBackFindsNothing(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.first(store.Claim, fate{refusal: store.ErrExists})
		r.wantWon(r.driver.Start(r.Context(), claim("slot")))
		r.wantAttempts(store.Claim, 2, 2)
	})
}

func TestARequestGivenUpSaysWhy(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(store.Op, int) fate { return fate{refusal: errInternal} })
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		defer cancel()
		got := store.Do(ctx, r.driver, claim("slot"))
		if got.Won || !errors.Is(got.Err, errInternal) || !errors.Is(got.Err, context.DeadlineExceeded) {
			r.Errorf("got %+v", got)
		}
	})
}

func TestAPunctualStoreGetsNoTwins(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.wantWon(r.flush(100)...)
		r.wantAttempts(store.Claim, 100, 100)
		r.wantAttempts(store.Get, 0, 0)
	})
}

func TestATwinRescuesALateClaim(t *testing.T) {
	const lateAfter = roundTrip * 115 / 100
	for name, c := range map[string]struct {
		policy store.TwinPolicy
		fates  []fate
		within time.Duration
	}{
		"not applied":       {store.TwinsLate, []fate{hang}, lateAfter + roundTrip},
		"applied":           {store.TwinsLate, []fate{{after: time.Hour}}, lateAfter + roundTrip},
		"its twin late too": {store.TwinsLate, []fate{hang, hang}, 2*lateAfter + roundTrip},
		"only a timeout":    {store.TwinsNone, []fate{hang}, time.Second + roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, driver.DriverOptions{Twins: c.policy}, func(r rig) {
				r.bucket.first(store.Claim, c.fates...)
				r.wantWonWithin(c.within, r.driver.Start(r.Context(), claim("slot")))
			})
		})
	}
}

func TestCopiesAreWorthWhatTheyGain(t *testing.T) {
	spread := func(n int) time.Duration {
		return time.Duration(mathrand.New(mathrand.NewPCG(1, uint64(n)*0x9e3779b97f4a7c15)).Int64N(int64(roundTrip)))
	}
	for name, c := range map[string]struct {
		fateOf      func(nth int) fate
		least, most float64
	}{
		"independent": {func(nth int) fate { return fate{before: spread(nth)} }, 0.75, 1},
		"together":    {func(nth int) fate { return fate{before: spread(nth / 3)} }, 0, 0.1},
	} {
		inRig(t, driver.DriverOptions{Twins: store.TwinsNone}, func(r rig) {
			r.bucket.script(func(op store.Op, nth int) fate {
				if op != store.Claim {
					return fate{}
				}
				return c.fateOf(nth)
			})
			for range 500 {
				request := claim(rand.Text())
				request.Twins = 2
				r.wantWon(r.driver.Start(r.Context(), request))
			}
			if worth := r.driver.Health().Puts.CopyWorth; worth < c.least || worth > c.most {
				r.Errorf("%s: a copy is worth %.2f", name, worth)
			}
		})
	}
}

func TestAPairedClaimIsWonInOneRoundTripThoughOnePutHangs(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		request := claim("slot")
		request.Twins = 1
		r.bucket.first(store.Claim, hang)
		r.wantWonWithin(roundTrip, r.driver.Start(r.Context(), request))
		r.wantAttempts(store.Claim, 2, 2)
	})
}

func TestRefusalsAreNoSilenceUntilTheyHaveLasted(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(store.Op, int) fate { return fate{refusal: store.ErrThrottled} })
		refused := r.flush(1)
		time.Sleep(2 * time.Second)
		if h := r.driver.Health(); h.Silence > 0 || !h.Throttling {
			r.Errorf("after two seconds, health is %+v", h)
		}
		time.Sleep(time.Second)
		if silence := r.driver.Health().Silence; silence < 3*time.Second {
			r.Errorf("after three seconds of nothing but refusals, the silence is %v", silence)
		}
		r.bucket.heal()
		r.wantWon(refused...)
	})
}

func TestOtherRequestsGiveWayToSlotsWhileTheStoreRefusesThem(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(store.Op, int) fate { return fate{refusal: store.ErrThrottled} })
		look := r.driver.Start(r.Context(), store.Request{Op: store.Get, Class: store.Live, Key: "next"})
		time.Sleep(10 * time.Second)
		r.wantAttempts(store.Get, 30, 50) // while there is no slot to give way to
		slot := r.flush(1)
		time.Sleep(5 * time.Second)
		r.bucket.script(func(store.Op, int) fate { return fate{refusal: store.ErrThrottled} })
		time.Sleep(10 * time.Second)
		r.wantAttempts(store.Claim, 30, 50)
		r.wantAttempts(store.Get, 8, 17)
		r.bucket.heal()
		r.wantWon(slot...)
		look.Wait()
	})
}

func TestAnUrgentClaimAndItsReadBackLeaveWithTwinsIfThePolicyAllows(t *testing.T) {
	for policy, attempts := range map[store.TwinPolicy]int{store.TwinsAuto: 3, store.TwinsLate: 1} {
		inRig(t, driver.DriverOptions{Twins: policy}, func(r rig) {
			r.wantWon(r.driver.Start(r.Context(), claim("slot")))
			r.bucket.heal()
			seal := claim("slot")
			seal.Urgent = true
			if got := store.Do(r.Context(), r.driver, seal); got.Won || got.Err != nil {
				r.Errorf("got %+v", got)
			}
			synctest.Wait()
			r.wantAttempts(store.Claim, attempts, attempts)
			r.wantAttempts(store.Get, attempts, attempts)
		})
	}
}

func TestTwinsStopWhenTheStoreThrottles(t *testing.T) {
	inRig(t, driver.DriverOptions{Twins: store.TwinsAlways}, func(r rig) {
		r.bucket.first(store.Get, fate{refusal: store.ErrThrottled})
		store.Do(r.Context(), r.driver, store.Request{Op: store.Get, Class: store.CatchUp, Key: "pack"})
		if !r.driver.Health().Throttling {
			t.Error("the 503 went unnoticed")
		}
		r.bucket.first(store.Claim, fate{before: 3 * roundTrip})
		r.wantWon(r.flush(1)...)
		r.wantAttempts(store.Claim, 1, 1)
	})
}

func TestAStoreThatTurnsSlowIsNotBuriedInRetries(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(store.Op, int) fate { return fate{before: 5 * time.Second} })
		r.wantWonWithin(5*time.Second+roundTrip, r.flush(1000)...)
		r.wantAttempts(store.Claim, 1000, 1150)
		if h := r.driver.Health(); h.Latency < 5*time.Second {
			r.Errorf("health is %+v", h)
		}
		r.bucket.heal()
		time.Sleep(10 * time.Second)
		r.wantWon(r.flush(10)...)
		if h := r.driver.Health(); h.Latency > 2*roundTrip {
			r.Errorf("soon afterwards health is %+v", h)
		}
	})
}

func TestAnOutageIsHeardAndSoonOver(t *testing.T) {
	const outage, window = time.Minute, 32
	for name, fateOf := range map[string]func(store.Op, int) fate{
		"every connection is dead": func(store.Op, int) fate { return hang },
		"everything is refused":    func(store.Op, int) fate { return fate{refusal: errInternal} },
		"everything is throttled":  func(store.Op, int) fate { return fate{refusal: store.ErrThrottled} },
		"only reads are served": func(op store.Op, _ int) fate {
			return map[store.Op]fate{store.Claim: hang}[op]
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, driver.DriverOptions{}, func(r rig) {
				r.bucket.script(fateOf)
				claims := r.flush(window)
				time.Sleep(outage)
				if h := r.driver.Health(); h.Silence < outage {
					r.Errorf("health is %+v", h)
				}
				r.bucket.heal()
				r.wantWonWithin(4*roundTrip, claims...)
				if h := r.driver.Health(); h.Silence != 0 {
					r.Errorf("afterwards health is %+v", h)
				}
			})
		})
	}
}

func TestAClaimLongStuckOnAWorkingStoreIsStillRetriedEverySecond(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.stickKey("stuck")
		stuck := r.driver.Start(r.Context(), claim("stuck"))
		r.wantWon(r.flush(2000)...)
		r.wantAttempts(store.Claim, 2000, 2060)
		r.bucket.stickKey("")
		r.flush(50)
		r.wantWonWithin(0, stuck)
	})
}

func TestSilenceSpansRequestsThatAreGivenUp(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(store.Op, int) fate { return hang })
		for range 5 {
			ctx, cancel := context.WithTimeout(r.Context(), time.Second)
			store.Do(ctx, r.driver, claim("slot"))
			cancel()
		}
		if h := r.driver.Health(); h.Silence < 5*time.Second {
			r.Errorf("health is %+v", h)
		}
		time.Sleep(time.Minute)
		if h := r.driver.Health(); h.Silence != 0 {
			r.Errorf("when idle, health is %+v", h)
		}
	})
}

func TestATailAndLightErrorsAreNoSilence(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		r.bucket.script(func(_ store.Op, nth int) fate {
			return map[int]fate{0: {before: 2 * time.Second}, 7: {refusal: errInternal}}[nth%20]
		})
		var claims []store.Pending
		for range 200 {
			claims = append(claims, r.flush(1)...)
			if h := r.driver.Health(); h.Silence != 0 {
				r.Fatalf("health is %+v", h)
			}
		}
		r.wantWon(claims...)
	})
}

func TestFlushesPassABacklogOfCatchUp(t *testing.T) {
	inRig(t, driver.DriverOptions{Twins: store.TwinsNone}, func(r rig) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		for range 10_000 {
			r.driver.Start(ctx, store.Request{Op: store.Get, Class: store.CatchUp, Key: "pack"})
		}
		time.Sleep(10 * time.Second)
		r.wantWonWithin(roundTrip, r.driver.Start(r.Context(), claim("slot")))
		if _, peak := r.bucket.load(); peak > 65 {
			r.Errorf("%d attempts were under way at once", peak)
		}
	})
}

func TestAGetThatIsNeverAnsweredDoesNotShutTheWindowOnOthers(t *testing.T) {
	inRig(t, driver.DriverOptions{}, func(r rig) {
		ctx, cancel := context.WithTimeout(r.Context(), 10*time.Minute)
		defer cancel()
		get := func(key string, bytes int64) store.Pending {
			return r.driver.Start(ctx, store.Request{Op: store.Get, Class: store.CatchUp, Key: key, Range: store.Range{Length: bytes}})
		}
		r.bucket.stickKey("stuck")
		get("stuck", 1<<20)
		go func() { // as any node does
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				store.Do(ctx, r.driver, store.Request{Op: store.Get, Class: store.Live, Key: "heartbeat"})
			}
		}()
		time.Sleep(roundTrip)
		began := time.Now()
		if err := get("sound", 8<<20).Wait().Err; err != nil || time.Since(began) > 10*time.Second {
			r.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestMetricsCountAttempts(t *testing.T) {
	registry := prometheus.NewRegistry()
	inRig(t, driver.DriverOptions{Metrics: registry}, func(r rig) {
		r.bucket.first(store.Claim, fate{lostAnswer: true})
		r.wantWon(r.flush(1)...)
	})
	must(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP driftlog_store_requests_total Requests sent to the store, retries and twins included.
# TYPE driftlog_store_requests_total counter
driftlog_store_requests_total{class="flush",op="claim",outcome="error"} 1
driftlog_store_requests_total{class="flush",op="claim",outcome="exists"} 1
driftlog_store_requests_total{class="flush",op="claim",outcome="ok"} 100
driftlog_store_requests_total{class="flush",op="get",outcome="ok"} 1
`), "driftlog_store_requests_total"))
}

func TestExactlyOneClaimWinsThroughEveryFault(t *testing.T) {
	const slots, nodes = 60, 3
	faults := everyPassingFault
	faults.SilentShare = 0.05
	_, endpoint := serve(t, localstore.Config{Faults: faults, Latency: localstore.Span{Max: 5 * time.Millisecond}})
	var requests [slots][]store.Request
	var started [slots][]store.Pending
	for policy := range store.TwinPolicy(nodes) {
		driver := driver.NewDriver(open(t, localURL, endpoint), driver.DriverOptions{Twins: policy})
		for slot := range slots {
			r := claim(fmt.Sprint("slot/", slot))
			if policy == store.TwinsAlways {
				r.Twins = 1
			}
			requests[slot], started[slot] = append(requests[slot], r), append(started[slot], driver.Start(t.Context(), r))
		}
	}
	for slot, claims := range started {
		winner := slices.IndexFunc(claims, func(p store.Pending) bool { return p.Wait().Won })
		if winner < 0 {
			t.Fatalf("nobody won slot %d", slot)
		}
		for node, p := range claims {
			if got := p.Wait(); node != winner && (got.Won || !slices.Equal(bytesOf(got), requests[slot][winner].Body[0])) {
				t.Errorf("node %d won slot %d, and node %d was told %+v", winner, slot, node, got)
			}
		}
	}
}

func bytesOf(r store.Result) []byte {
	data, _ := r.Bytes()
	return data
}
