package feed

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

const ms = time.Millisecond

func TestAnOwnerFeedsNoMoreThanItsBudget(t *testing.T) {
	const bodyBytes, seconds = 2 << 20, 10
	var budget Budget
	sent := 0
	for now := time.Duration(0); now < seconds*time.Second; now += ms {
		if budget.spend(now, bodyBytes) {
			sent += bodyBytes
		}
	}
	if rate := sent / seconds; rate < BudgetBytes || rate > BudgetBytes*105/100 {
		t.Errorf("it feeds %d bytes a second", rate)
	}
}

func TestASlowFeedGetsHeadsAndIsDroppedWhenThosePileUp(t *testing.T) {
	var supply Supply
	var budget Budget
	body, sent := make([]byte, 4<<20), 0
	supply.Asked(0, Ask{MaxBodyBytes: len(body)}, 0)
	for i := range time.Duration(20) {
		if Deal(i*20*ms, lane.Commit{Body: body}, []*Supply{&supply}, &budget) == 0 {
			sent++
		}
	}
	if sent != shortQueueBytes/len(body) {
		t.Errorf("%d bodies are queued", sent)
	}
	for range maxQueuedMessages + 1 {
		Deal(time.Second, lane.Commit{Body: body[:1]}, []*Supply{&supply}, &budget)
	}
	if !supply.Over() {
		t.Error("it is still fed")
	}
}

// A crew is an owner's feeds, to nodes 1 and up.
type crew struct {
	feeds  []*Supply
	budget Budget
	now    time.Duration
	slot   format.Slot
}

var lends = Ask{MaxBodyBytes: 1 << 20, Sharing: Sharing{Borrows: true, Lends: true}}

func crewOf(asks ...Ask) *crew {
	c := &crew{}
	for i, a := range asks {
		c.feeds = append(c.feeds, &Supply{To: format.NodeID(i + 1)})
		c.ask(i, a)
	}
	return c
}

func (c *crew) ask(i int, a Ask) {
	c.feeds[i].Asked(c.now, a, 0)
	c.feeds[i].Next()
}

// deal says what each feed gets: the body, or the node to borrow it from, with a star if that must read the store.
func (c *crew) deal(bodyBytes int) string {
	Deal(c.now, lane.Commit{Segment: &format.Segment{At: format.Position{Slot: c.slot}}, Body: make([]byte, bodyBytes)}, c.feeds, &c.budget)
	c.slot++
	var got []string
	for _, s := range c.feeds {
		switch m, _ := s.Next(); {
		case m.Body != nil:
			got = append(got, "body")
		case m.Lender.Fed:
			got = append(got, fmt.Sprint(uint64(m.Lender.Node)))
		case m.Lender.Node != 0:
			got = append(got, fmt.Sprint(uint64(m.Lender.Node), "*"))
		default:
			got = append(got, "-")
		}
	}
	return strings.Join(got, " ")
}

func TestTheReplicasOfAZoneTakeTurnsToLend(t *testing.T) {
	const large, small = 100_000, 1000
	old, owns := Ask{MaxBodyBytes: 1 << 20}, Ask{MaxBodyBytes: 1 << 20, Sharing: Sharing{Borrows: true}}
	spares := Ask{MaxBodyBytes: 1 << 20, Sharing: Sharing{Borrows: true, Lends: true, Spares: true}}
	far := Ask{MaxBodyBytes: 20_000, Sharing: Sharing{Borrows: true, Lends: true, Zone: "b"}}
	for name, c := range map[string]struct {
		asks      []Ask
		bodyBytes int
		want      []string
	}{
		"all alike":                     {[]Ask{lends, lends, lends}, large, []string{"body 1 1", "2 body 2", "3 3 body", "body 1 1"}},
		"a small body":                  {[]Ask{spares, lends}, small, []string{"body body"}},
		"an older build, and no reader": {[]Ask{old, {}, lends, lends}, large, []string{"body - body 3", "body - 4 body"}},
		"one owns another lane":         {[]Ask{owns, lends}, large, []string{"2 body", "2 body"}},
		"all own other lanes":           {[]Ask{owns, owns}, large, []string{"body body"}},
		"a queue at the owner":          {[]Ask{spares, spares, lends}, large, []string{"1* 1* 1*", "2* 2* 2*", "3 3 body"}},
		"another zone":                  {[]Ask{lends, far, far}, large, []string{"body 2* 2*", "body 3* 3*"}},
	} {
		crew := crewOf(c.asks...)
		for i, want := range c.want {
			if got := crew.deal(c.bodyBytes); got != want {
				t.Errorf("%s: segment %d is dealt as %q, and not %q", name, i, got, want)
			}
		}
	}
}

func TestASilentReplicaLosesItsTurn(t *testing.T) {
	c := crewOf(lends, lends)
	c.now += lenderSilence
	c.ask(1, lends)
	for range 2 {
		if got := c.deal(100_000); got != "2 body" {
			t.Error("a segment is dealt as", got)
		}
	}
}

// An older build hangs up on a frame with more fields than it knows.
func TestFramesGrowOnlyForReplicasThatShare(t *testing.T) {
	var plain, lent bytes.Buffer
	message := Message{Kind: Segment, Head: []byte{1}, Body: []byte{}}
	message.WriteTo(&plain)
	if ask := (Ask{Lane: 1, Ping: 2, Ticket: 3, MaxBodyBytes: 4}).Encode(); string(ask) != "\x00\x00\x00\x04\x01\x02\x03\x04" || plain.String() != "\x00\x00\x00\x04\x01\x00\x01\x00\x01" {
		t.Errorf("an ask is %x, and a segment %x", ask, plain.Bytes())
	}
	ask := Ask{Sharing: Sharing{Borrows: true, Zone: "b", Spares: true}}
	if got, err := ReadAsk(bytes.NewReader(ask.Encode())); got != ask || err != nil {
		t.Error(got, err)
	}
	message.Lender = Lender{1 << 63, true}
	message.WriteTo(&lent)
	if got, err := ReadMessage(&lent); !reflect.DeepEqual(got, message) || err != nil {
		t.Error(got, err)
	}
}

func TestAFeedToAnotherZoneHasNoProducers(t *testing.T) {
	segment := &format.Segment{Runs: []format.Run{{Count: 100, Bytes: 5, Sequences: make([]format.Sequence, 100)}}}
	near, far := &Supply{}, &Supply{Far: true}
	head := segment.Head()
	Deal(0, lane.Commit{Segment: segment, Head: head}, []*Supply{far, near}, new(Budget))
	if m, _ := near.Next(); !bytes.Equal(m.Head, head) || !bytes.Equal(segment.Head(), head) {
		t.Error("the segment has changed for others too")
	}
	m, _ := far.Next()
	if segment.Runs[0].Sequences = nil; !bytes.Equal(m.Head, segment.Head()) {
		t.Errorf("its head has %d bytes of %d", len(m.Head), len(head))
	}
}
