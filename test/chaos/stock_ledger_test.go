package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/clients"
)

// A stockStory has two events of one producer, each acknowledged after a second and read after another.
type stockStory struct {
	reports []clients.Report
	topic   []*kgo.Record
}

func tellStockStory(doctor func(*stockStory)) (*ledger, []string) {
	l, s := newLedger([]string{"some"}, true), &stockStory{}
	for offset := range int64(2) {
		key := l.send(0, 0, time.UnixMilli(offset))
		s.topic = append(s.topic, &kgo.Record{Key: []byte(key), Value: []byte(stockValue(key)), Offset: offset})
		s.reports = append(s.reports, clients.Report{Kind: clients.Ack, Key: key, Offset: offset, UnixMillis: 1000},
			clients.Report{Kind: clients.Event, Key: key, Value: stockValue(key), Offset: offset, UnixMillis: 2000})
	}
	doctor(s)
	for _, r := range s.reports {
		l.take(0, "client", r)
	}
	wrongs, _ := l.audit(s.topic)
	return l, wrongs
}

func TestTheLedgerTimesAnAckFromWhenItWasDueAndAReadFromItsAck(t *testing.T) {
	l, wrongs := tellStockStory(func(s *stockStory) {
		s.reports[3].UnixMillis = 3500
		s.reports = append(s.reports, clients.Report{Kind: clients.Assigned, UnixMillis: 3000})
	})
	cost := l.costs(time.UnixMilli(0), time.UnixMilli(10), time.Time{})[0]
	if len(wrongs) > 0 || cost.String() != "1.00 / 2.50 +1" {
		t.Errorf("it cost %v, with %q", cost, wrongs)
	}
}

func TestTheLedgerFindsEachWrong(t *testing.T) {
	for want, doctor := range map[string]func(*stockStory){
		"not where it was acknowledged": func(s *stockStory) { s.topic = s.topic[:1] },
		"stored twice":                  func(s *stockStory) { s.topic = append(s.topic, s.topic[1]) },
		"out of order":                  func(s *stockStory) { slices.Reverse(s.topic) },
		"the topic has an event":        func(s *stockStory) { s.topic[0].Value = []byte("other") },
		"reported an event":             func(s *stockStory) { s.reports[1].Value = "other" },
		"never had":                     func(s *stockStory) { s.reports = s.reports[:3] },
		"no outcome":                    func(s *stockStory) { s.reports = s.reports[:2] },
		"an append failed":              func(s *stockStory) { s.reports[0].Kind = clients.Failure },
	} {
		if _, wrongs := tellStockStory(doctor); !strings.Contains(strings.Join(wrongs, "\n"), want) {
			t.Errorf("%q is not among %q", want, wrongs)
		}
	}
}
