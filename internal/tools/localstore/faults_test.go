package localstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const noAnswer = 0

// A bubble is a store in virtual time, called without a socket, so that durations are exact.
type bubble struct {
	*Server
	t *testing.T
}

func inBubble(t *testing.T, config Config, test func(*testing.T, bubble)) {
	synctest.Test(t, func(t *testing.T) {
		server, err := New(config)
		must(t, err)
		defer server.Close()
		test(t, bubble{server, t})
	})
}

// call returns the status, or noAnswer if the connection was reset or a minute went by.
func (b bubble) call(client, method, key, body string) (status int) {
	ctx, cancel := context.WithTimeout(b.t.Context(), time.Minute)
	defer cancel()
	r := httptest.NewRequestWithContext(ctx, method, "/bucket/"+key, strings.NewReader(body))
	r.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential="+client+"/20270101/us-east-1/s3/aws4_request")
	if method == http.MethodPut {
		r.Header.Set("If-None-Match", "*")
	}
	defer func() {
		if reason := recover(); reason != nil && reason != http.ErrAbortHandler {
			panic(reason)
		}
	}()
	w := httptest.NewRecorder()
	b.ServeHTTP(w, r)
	return w.Code
}

func (b bubble) put(client, key string) int { return b.call(client, http.MethodPut, key, "bytes") }

func (b bubble) holds(key string) bool {
	synctest.Wait()
	return b.objects.head("bucket/"+key) != nil
}

func exactly(d time.Duration) Span { return Span{Min: d, Max: d} }

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func TestARequestIsAppliedHalfwayThroughItsLatency(t *testing.T) {
	inBubble(t, Config{Latency: exactly(100 * time.Millisecond)}, func(t *testing.T, b bubble) {
		took := make(chan time.Duration)
		go func() { took <- timed(func() { b.put("a", "key") }) }()
		time.Sleep(49 * time.Millisecond)
		early := b.holds("key")
		time.Sleep(time.Millisecond)
		if halfway, whole := b.holds("key"), <-took; early || !halfway || whole != 100*time.Millisecond {
			t.Fatalf("applied early: %v, halfway: %v; answered after %v", early, halfway, whole)
		}
	})
}

func TestAPutLandsAfterItsClientHasGone(t *testing.T) {
	inBubble(t, Config{Latency: exactly(time.Hour)}, func(t *testing.T, b bubble) {
		if status := b.put("a", "key"); status != noAnswer || !b.holds("key") {
			t.Fatalf("status %d, applied: %v", status, b.holds("key"))
		}
	})
}

func TestEachFaultStrikesOnlyItsClient(t *testing.T) {
	for _, c := range []struct {
		faults  Faults
		outcome Outcome
		status  int
		applied bool
	}{
		{Faults{ConflictShare: 1}, Conflict, 409, false},
		{Faults{ErrorBeforeShare: 1}, ErrorBefore, 500, false},
		{Faults{ErrorAfterShare: 1}, ErrorAfter, 500, true},
		{Faults{LostAnswerShare: 1}, LostAnswer, noAnswer, true},
		{Faults{SilentShare: 1}, Silent, noAnswer, true},
		{Faults{LateWriteShare: 1, LateWriteDelay: exactly(time.Hour)}, LateWrite, noAnswer, false},
		{Faults{Outage: Reset}, Unreachable, noAnswer, false},
		{Faults{Outage: Hang}, Unreachable, noAnswer, false},
		{Faults{Outage: Reset, Kinds: []Kind{Get}}, OK, 200, true},
		{Faults{Outage: Reset, KeyContains: "packs/"}, OK, 200, true},
		{Faults{Outage: Reset, BodyOver: 1400}, OK, 200, true},
		{Faults{Outage: Reset, BodyOver: 1}, Unreachable, noAnswer, false},
		{Faults{Outage: Reset, KeyContains: "packs/", Also: []Faults{{ErrorAfterShare: 1}}}, ErrorAfter, 500, true},
	} {
		inBubble(t, Config{}, func(t *testing.T, b bubble) {
			must(t, b.SetFaults("victim", c.faults))
			status, bystander := b.put("victim", "key"), b.put("bystander", "other")
			counted := b.Stats().Sum(Class{"victim", Put, c.outcome}).Requests
			if status != c.status || b.holds("key") != c.applied || counted != 1 || bystander != 200 {
				t.Errorf("%+v: status %d, applied: %v, counted %d; a bystander got %d", c.faults, status, b.holds("key"), counted, bystander)
			}
		})
	}
}

func TestALateWriteMeetsItsConditionWhenItLands(t *testing.T) {
	inBubble(t, Config{}, func(t *testing.T, b bubble) {
		must(t, b.SetFaults("zombie", Faults{LateWriteShare: 1, LateWriteDelay: exactly(20 * time.Second)}))
		b.put("zombie", "free")
		b.put("zombie", "sealed")
		b.call("successor", http.MethodPut, "sealed", "s")
		time.Sleep(20 * time.Second)
		if !b.holds("free") || b.objects.head("bucket/sealed").size != 1 {
			t.Fatalf("the store holds %+v", b.Stats())
		}
	})
}

func TestAHangHoldsRequestsAndAnswersUntilItEnds(t *testing.T) {
	inBubble(t, Config{Latency: exactly(2 * time.Second)}, func(t *testing.T, b bubble) {
		statuses := make(chan int, 2)
		go func() { statuses <- b.put("a", "before") }()
		time.Sleep(time.Second)
		must(t, b.SetFaults(Everyone, Faults{Outage: Hang}))
		go func() { statuses <- b.put("b", "during") }()
		time.Sleep(30 * time.Second)
		if !b.holds("before") || b.holds("during") || len(statuses) > 0 {
			t.Errorf("%d answers got through, and the store holds %+v", len(statuses), b.Stats())
		}
		b.Heal()
		if first, second := <-statuses, <-statuses; first != 200 || second != 200 {
			t.Errorf("after the outage: %d and %d", first, second)
		}
	})
}

func TestAllClientsShareEveryonesRateLimit(t *testing.T) {
	inBubble(t, Config{Faults: Faults{RateLimit: 100}}, func(t *testing.T, b bubble) {
		statuses := map[int]int{}
		for i := range 2000 {
			statuses[b.put(fmt.Sprint("node-", i%4), fmt.Sprint(i))]++
			time.Sleep(5 * time.Millisecond)
		}
		if ok := statuses[200]; ok < 1000 || ok > 1011 || ok+statuses[503] != 2000 || b.Stats().Objects != int64(ok) {
			t.Fatalf("in ten seconds: %v", statuses)
		}
	})
}

func TestTransferTimeGoesByTheBytesMoved(t *testing.T) {
	inBubble(t, Config{Faults: Faults{TransferMBps: 1}}, func(t *testing.T, b bubble) {
		put := timed(func() { b.call("a", http.MethodPut, "key", string(noise(500_000))) })
		get := timed(func() { b.call("a", http.MethodGet, "key", "") })
		head := timed(func() { b.call("a", http.MethodHead, "key", "") })
		if put != time.Second/2 || get != time.Second/2 || head != 0 {
			t.Fatalf("a put took %v, a get %v and a head %v", put, get, head)
		}
	})
}

func TestLatenciesFollowTheSeedWhateverOtherClientsDo(t *testing.T) {
	latencies := func(seed uint64, interference int) (all []time.Duration) {
		config := Config{Seed: seed, Latency: DefaultLatency, Faults: Faults{TailShare: 0.1, TailDelay: exactly(time.Second)}}
		inBubble(t, config, func(t *testing.T, b bubble) {
			for range interference {
				b.put("other", "key")
			}
			for range 1000 {
				all = append(all, timed(func() { b.put("a", "key") }))
			}
		})
		return all
	}
	first := latencies(1, 0)
	if !slices.Equal(first, latencies(1, 5)) || slices.Equal(first, latencies(2, 0)) {
		t.Error("the seed alone does not decide the latencies")
	}
	slices.Sort(first)
	if first[0] < DefaultLatency.Min || first[860] > DefaultLatency.Max || first[940] < time.Second {
		t.Errorf("the least is %v, p86 %v and p94 %v", first[0], first[860], first[940])
	}
}

func TestTheAdminAPIChangesARunningStore(t *testing.T) {
	f := start(t, Config{Latency: exactly(time.Hour)})
	ctx, admin := t.Context(), Admin{f.web.URL}
	must(t, admin.SetLatency(ctx, Span{}))
	must(t, admin.SetFaults(ctx, "tester", Faults{Outage: Reset}))
	if _, err := f.get("key", ""); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("in an outage: %v", err)
	}
	if err := admin.SetFaults(ctx, Everyone, Faults{ConflictShare: 5}); err == nil {
		t.Fatal("a share of 5 was accepted")
	}
	must(t, admin.Heal(ctx))
	f.put("lanes/key", []byte("four"))
	f.wantObject("lanes/key", []byte("four"))
	f.list(&s3.ListObjectsV2Input{Prefix: new("lanes/")})

	stats, err := admin.Stats(ctx)
	must(t, err)
	served := stats.Sum(Class{Client: "tester", Outcome: OK})
	if served.Requests != 3 || served.BytesIn != 4 || served.BytesOut != 4 || stats.Listings["lanes/"] != 1 {
		t.Fatalf("counted %+v", stats)
	}
}

func TestClockSkewShowsInDatesAndModificationTimes(t *testing.T) {
	f := start(t, Config{})
	const fortnight = 14 * 24 * time.Hour
	earliest := time.Now().Add(fortnight).Truncate(time.Second)
	must(t, Admin{f.web.URL}.SetClockSkew(t.Context(), fortnight))
	f.put("key", nil)
	for key, header := range map[string]string{"key": "Last-Modified", "missing": "Date"} {
		resp, err := http.Head(f.web.URL + "/driftlog/" + key)
		must(t, err)
		if at, err := http.ParseTime(resp.Header.Get(header)); err != nil || at.Before(earliest) {
			t.Errorf("%s is %v (%v)", header, at, err)
		}
	}
}

func TestABodyThatWasCutShortIsNotStored(t *testing.T) {
	f := start(t, Config{})
	conn, err := net.Dial("tcp", f.web.Listener.Addr().String())
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "PUT /driftlog/key HTTP/1.1\r\nHost: store\r\nContent-Length: 10\r\n\r\nhalf")
	must(t, conn.(*net.TCPConn).CloseWrite())
	if said, _ := io.ReadAll(conn); !strings.Contains(string(said), "IncompleteBody") || f.Stats().Objects != 0 {
		t.Fatalf("it said %q, and holds %d objects", said, f.Stats().Objects)
	}
}

func TestACopyOfAWriteThatIsUnderWayCanConflictOrKeepInStep(t *testing.T) {
	copies := func(b bubble) (statuses []int, took []time.Duration) {
		began, answers := time.Now(), make(chan int)
		for range 3 {
			go func() { answers <- b.call("node", http.MethodPut, "slot", "body") }()
		}
		for range 3 {
			statuses, took = append(statuses, <-answers), append(took, time.Since(began))
		}
		slices.Sort(statuses)
		return statuses, took
	}
	inBubble(t, Config{Latency: DefaultLatency, Faults: Faults{OverlapConflictShare: 1}}, func(t *testing.T, b bubble) {
		if statuses, _ := copies(b); !slices.Equal(statuses, []int{200, 409, 409}) {
			t.Errorf("three copies got %v", statuses)
		}
		if status := b.call("node", http.MethodPut, "slot", "body"); status != 412 {
			t.Errorf("a later one got %d", status)
		}
	})
	inBubble(t, Config{Latency: DefaultLatency, Faults: Faults{InStepShare: 1}}, func(t *testing.T, b bubble) {
		if statuses, took := copies(b); !slices.Equal(statuses, []int{200, 412, 412}) || took[0] != took[2] {
			t.Errorf("three copies got %v after %v", statuses, took)
		}
	})
}
