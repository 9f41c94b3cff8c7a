package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestAPositionFromTheEndCountsEvents(t *testing.T) {
	s := shell{t, startNodes(t)}
	s.run("topic create paid -p 2")
	producer, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(s.brokers, ",")...), kgo.TransactionalID("till"),
		kgo.DefaultProduceTopic("paid"), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"))
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	defer producer.Close()
	begin := func(value string) {
		must(producer.BeginTransaction())
		must(producer.ProduceSync(t.Context(), kgo.StringRecord(value)).FirstErr())
	}
	s.pipe("a\nb\nc\n", "produce paid -p 1")
	for i := range 8 {
		begin(fmt.Sprint(i))
		must(producer.EndTransaction(t.Context(), i != 6))
	}
	s.prints("consume paid -e -p 0 -o -1", "7")
	s.prints("consume paid -e -p 0 -o -3", "5 6 7")
	s.prints("consume paid -e -p 0 -o -3 --committed", "4 5 7")
	s.prints("consume paid -e -p 0 -o -9", "0 1 2 3 4 5 6 7")
	s.prints("group seek ledger -t paid --to -2", "TOPIC PARTITION RESUMES AT paid 0 10 paid 1 1")

	begin("open")
	s.prints("topic trim paid -o -2", "TOPIC PARTITION START paid 0 10 paid 1 1")
	must(producer.EndTransaction(t.Context(), kgo.TryAbort))
	s.prints("consume paid -e -p 0 --committed", "5 7")
}

func TestACountdownFindsTheLastEventsAmongAnyGaps(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		at := place{start: random.Int64N(10), end: 20 + random.Int64N(200)}
		wanted, share := 1+random.Int64N(10), random.Float64()*random.Float64()
		var events []int64
		for offset := at.start; offset < at.end; offset++ {
			if random.Float64() < share {
				events = append(events, offset)
			}
		}
		c := countdown{place: &at, wanted: wanted, window: offsetRange{at.end - wanted, at.end}, next: at.end - wanted}
		for ; !c.settle(); c.next++ {
			if slices.Contains(events, c.next) {
				c.note(c.next)
			}
		}
		before, _ := slices.BinarySearch(events, at.Offset)
		if len(events)-before != min(int(wanted), len(events)) || at.Offset < at.start {
			t.Fatalf("seed %d: the last %d of %v begin at %d", seed, wanted, events, at.Offset)
		}
	}
}
