package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

// likeFranzGo is a connection whose correlation ids begin at 0, and whose batches have no leader epoch, unless it says otherwise.
type likeFranzGo struct {
	// It does not greet if greeting is 0, unless it has fallen back to that version.
	greeting, produce           int16
	fallenBack                  bool
	software, version, clientID string
	firstID                     int32
	hasLeaderEpoch              bool
	producerEpoch               int16
}

func (s *testServer) dialLike(client likeFranzGo) (c *rawClient, send func(kmsg.Request)) {
	c = s.dial()
	c.sent, c.received = client.firstID-1, client.firstID-1
	send = func(req kmsg.Request) {
		c.sent++
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(client.clientID)).AppendRequest(nil, req, c.sent))
	}
	if client.greeting > 0 || client.fallenBack {
		req := kmsg.NewPtrApiVersionsRequest()
		req.Version, req.ClientSoftwareName, req.ClientSoftwareVersion = client.greeting, client.software, client.version
		send(req)
		receive[*kmsg.ApiVersionsResponse](c, req)
	}
	return c, send
}

// firstEpochOf asks for a producer id on a new connection.
func (s *testServer) firstEpochOf(client likeFranzGo) int16 {
	c, send := s.dialLike(client)
	req := kmsg.NewPtrInitProducerIDRequest()
	send(req)
	resp := receive[*kmsg.InitProducerIDResponse](c, req)
	expectCode(s.t, "InitProducerId", resp.ErrorCode, nil)
	return resp.ProducerEpoch
}

// refusalsOf returns what is said of a batch that the lanes refuse twice.
func (s *testServer) refusalsOf(client likeFranzGo) (codes []int16) {
	s.fake.change(func() { s.fake.holding = true })
	c, send := s.dialLike(client)
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, client.producerEpoch, 0
	if !client.hasLeaderEpoch {
		draft.PartitionLeaderEpoch = -1
	}
	b := batchtest.Seal(draft)
	for range 2 {
		req := produceRequest(client.produce, "events", b)
		send(req)
		s.decide(0, lane.ErrExpired, false)
		for _, partition := range c.produced(req) {
			codes = append(codes, partition.ErrorCode)
		}
	}
	return codes
}

func TestOldFranzGoIsProtectedWhereItsNameAndVersionDoNotTellIt(t *testing.T) {
	doubtFirst, refused := []int16{compat.CodeInDoubt, compat.CodeRetry}, []int16{compat.CodeRetry, compat.CodeRetry}
	for name, c := range map[string]struct {
		likeFranzGo
		want []int16
	}{
		"it greeted an earlier process":     {likeFranzGo{clientID: "kgo", produce: 11}, nil},
		"the same, capped":                  {likeFranzGo{clientID: "kgo", produce: 7}, nil},
		"the same, with an id of its own":   {likeFranzGo{clientID: "checkout", produce: 13}, doubtFirst},
		"another name":                      {likeFranzGo{greeting: 4, software: "checkout", version: "1", produce: 13}, doubtFirst},
		"another name, and the default id":  {likeFranzGo{greeting: 4, software: "checkout", version: "1", clientID: "kgo", produce: 13}, nil},
		"no version":                        {likeFranzGo{greeting: 4, software: "kgo", version: "unknown", produce: 13}, nil},
		"capped too low to name itself":     {likeFranzGo{greeting: 2, clientID: "kgo", produce: 7}, nil},
		"before 1.18.1":                     {likeFranzGo{greeting: 3, software: "kgo", version: "v1.15.4", produce: 9}, nil},
		"any, after two resets":             {likeFranzGo{fallenBack: true, clientID: "kgo", produce: 13}, doubtFirst},
		"1.22.1, with another name":         {likeFranzGo{greeting: 5, software: "checkout", version: "1", produce: 13}, doubtFirst},
		"1.22.1, with no version":           {likeFranzGo{greeting: 5, software: "kgo", version: "unknown", clientID: "kgo", produce: 13}, doubtFirst},
		"a new one":                         {likeFranzGo{greeting: 5, software: "kgo", version: "v1.22.4", clientID: "kgo", produce: 13}, refused},
		"Java, in a high epoch":             {likeFranzGo{greeting: 4, software: "apache-kafka-java", version: "4.0.0", produce: 11, producerEpoch: compat.MarkedEpoch}, refused},
		"a namesake, in a high epoch":       {likeFranzGo{produce: 7, hasLeaderEpoch: true, producerEpoch: compat.MarkedEpoch}, refused},
		"a new one, capped":                 {likeFranzGo{greeting: 3, software: "kgo", version: "v1.22.4", clientID: "kgo", produce: 9}, refused},
		"Java":                              {likeFranzGo{greeting: 4, software: "apache-kafka-java", version: "4.0.0", produce: 11}, refused},
		"one that counts from 1":            {likeFranzGo{clientID: "kgo", produce: 11, firstID: 1}, refused},
		"one whose batches have some epoch": {likeFranzGo{clientID: "kgo", produce: 7, hasLeaderEpoch: true}, refused},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			if got := s.refusalsOf(c.likeFranzGo); !slices.Equal(got, c.want) {
				t.Errorf("%s: it gets %v, not %v", name, got, c.want)
			}
		})
	}
}

// The client greets one process, and gets its producer id there. The next, which has the same broker id and address, it never greets.
func TestTheOldestFranzGoIsProtectedUnderAnyClientIDAtANodeThatHasRestarted(t *testing.T) {
	later := likeFranzGo{clientID: "checkout", produce: 11}
	for _, version := range []string{"v1.18.1", "unknown"} {
		for _, reconnects := range []bool{false, true} {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				later.producerEpoch = s.firstEpochOf(likeFranzGo{greeting: 3, software: "kgo", version: version, clientID: "checkout"})
				if reconnects {
					later.producerEpoch = s.firstEpochOf(later)
				}
			})
			for _, raises := range []int16{0, 3} {
				inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
					client := later
					client.producerEpoch += raises
					if got := s.refusalsOf(client); len(got) > 0 {
						t.Errorf("%s is told %v in epoch %d", version, got, client.producerEpoch)
					}
				})
			}
		}
	}
}

// Its producer began under an earlier build, or has yet to begin.
func TestTheOldestFranzGoIsProtectedInAnyEpochIfAnEarlierProcessLeftWordOfIt(t *testing.T) {
	config, later := Config{OldestGreeters: new(compat.OldestGreeters)}, likeFranzGo{clientID: "checkout", produce: 11}
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		s.dialLike(likeFranzGo{greeting: 3, software: "kgo", version: "v1.18.1", clientID: "checkout"})
	})
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		if epoch := s.firstEpochOf(later); epoch != compat.MarkedEpoch {
			t.Errorf("it begins in epoch %d", epoch)
		}
		if got := s.refusalsOf(later); len(got) > 0 {
			t.Errorf("in epoch 0 it is told %v", got)
		}
	})
	for _, namesake := range []likeFranzGo{
		{clientID: "checkout", produce: 11, hasLeaderEpoch: true},
		{clientID: "checkout", produce: 11, firstID: 1},
		{greeting: 5, software: "kgo", version: "v1.22.4", clientID: "checkout", produce: 13},
	} {
		inVirtualTime(t, config, func(t *testing.T, s *testServer) {
			if got := s.refusalsOf(namesake); !slices.Equal(got, []int16{compat.CodeRetry, compat.CodeRetry}) {
				t.Errorf("%+v is told %v", namesake, got)
			}
		})
	}
}

func TestTheOldestFranzGoIsProtectedOnALaterConnectionWhenItsProduceIsCapped(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.dialLike(likeFranzGo{greeting: 3, software: "kgo", version: "v1.18.1", clientID: "checkout"})
		if got := s.refusalsOf(likeFranzGo{clientID: "checkout", produce: 8}); len(got) > 0 {
			t.Errorf("it is told %v", got)
		}
	})
}

func TestOtherProducersBeginInEpochZeroBesideTheOldestFranzGo(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.dialLike(likeFranzGo{greeting: 3, software: "kgo", version: "v1.18.1", clientID: "checkout"})
		for _, other := range []likeFranzGo{
			{greeting: 4, software: "kgo", version: "v1.21.7", clientID: "checkout"},
			{greeting: 5, software: "kgo", version: "unknown", clientID: "checkout"},
			{greeting: 4, software: "apache-kafka-java", version: "4.0.0", clientID: "checkout"},
			{greeting: 2, clientID: "checkout"},
			{clientID: "another"},
		} {
			if epoch := s.firstEpochOf(other); epoch != 0 {
				t.Errorf("%+v begins in epoch %d", other, epoch)
			}
		}
	})
}

func TestOldFranzGoIsNudgedOnceItsBatchIsInDoubt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs(forgetfulFranzGo[0], forgetfulFranzGo[1])
		s.silence(otherBroker)
		for try, code := range []*kerr.Error{kerr.RequestTimedOut, kerr.NotLeaderForPartition, nil} {
			expectCode(t, try, c.produce(produceRequest(13, "events", sequenced(0)))[0].ErrorCode, code)
		}
	})
}

func TestAStrangerLeavesNoWordForTheNextProcess(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		for _, login := range []struct {
			likeFranzGo
			password string
			kept     int
		}{
			{likeFranzGo{greeting: 3, software: "kgo", version: "v1.18.1", clientID: "checkout"}, "a guess", 0},
			{likeFranzGo{clientID: "checkout"}, testPassword, 1}, // it does not greet again
			{likeFranzGo{clientID: "refunds"}, testPassword, 1},
			{likeFranzGo{greeting: 3, software: "kgo", version: "v1.18.1", clientID: "refunds"}, testPassword, 2},
		} {
			c, send := s.dialLike(login.likeFranzGo)
			for _, req := range []kmsg.Request{
				&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.Plain},
				&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: plainMessage("clerk", login.password)},
			} {
				send(req)
				receive[kmsg.Response](c, req)
			}
			if keys, _ := s.config.OldestGreeters.Since(0); len(keys) != login.kept {
				t.Errorf("after %+v, %d are kept", login, len(keys))
			}
		}
	})
}
