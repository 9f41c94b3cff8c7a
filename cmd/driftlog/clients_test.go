package main

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// This follows docs/connected-clients.md.
func TestAnOperatorFindsAReleaseAndRefusesIt(t *testing.T) {
	t.Parallel()
	s := shell{t, startNodes(t)}
	s.run("topic create payments")
	till, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(s.brokers, ",")...), kgo.ClientID("till\x1b[2J"), kgo.DisableIdempotentWrite(), kgo.SoftwareNameAndVersion("apache-kafka-java", "2.8.2"))
	if err != nil {
		t.Fatal(err)
	}
	defer till.Close()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			till.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"})
		}
	}()
	s.comesToPrint("clients --flagged", `ANONYMOUS 127.0.0.1 "till\x1b[2J" apache-kafka-java 2.8.2`)
	s.comesToPrint("clients --match till --json", `"idempotent":false}]`)
	s.prints("clients --match nobody --json", "[]")

	s.fails("cluster alter-config --set refuse.clients=jav<3.0.0", "franz-go<1.20.7")
	s.fails("cluster alter-config --set refuse.clients=java<3", "franz-go<1.20.7")
	s.fails("cluster alter-config --delete refuse.client", `"driftlog cluster describe"`)
	s.run("cluster alter-config --set refuse.clients=java<3.0.0,sarama")
	s.comesToPrint("cluster describe", "refuse.clients java<3.0.0,sarama cluster require.idempotence false default")
	s.comesToPrint("clients --match till", "no REFUSED")
	s.comesToPrint("audit", "refuse.clients")
	s.run("cluster alter-config --delete refuse.clients")
	s.comesToPrint("cluster describe", "refuse.clients - default")
}
