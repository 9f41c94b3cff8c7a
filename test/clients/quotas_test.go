//go:build clients

package clients

import (
	"testing"
	"time"
)

// Only the least time is judged, which no slow machine can undercut.
func TestClientsKeepToQuotasThatKafkasToolHasSet(t *testing.T) {
	const events, leastTime = 120, 3 * time.Second // 6 s of the quota, less its savings and the last request
	inEachWay(t, func(t *testing.T, way shape) {
		forEachOf(t, []Client{Java, Librdkafka, FranzGo}, func(t *testing.T, client Client) {
			r := newRig(t, 1, way, func(r *rig) { r.firstNodes = 1 })
			quotas := func(args ...string) string {
				return r.tool("ConfigCommand", append(args, "--entity-type", "users", "--entity-default")...)
			}
			r.wantMatch(quotas("--alter", "--add-config", "producer_byte_rate=1000000,consumer_byte_rate=1000000,request_percentage=50"), "Completed")
			if client.isJava() {
				r.wantMatch(quotas("--describe"), `default user.* are .*producer_byte_rate=1000000`)
			}
			began := time.Now()
			acks := r.produce(client, Load{Name: "bulk", Count: events, ValueBytes: 50_000}, Settings{"compression.type": "none"})
			produced := time.Now()
			member := r.startConsumer(client, nil)
			r.waitFor("all to be read", func() bool { return len(member.all(Event)) >= events })
			if writing, reading := produced.Sub(began), time.Since(produced); min(writing, reading) < leastTime {
				t.Errorf("6 MB were written in %v, and read in %v", writing, reading)
			}
			r.stop(member)
			r.wantSendOrder(acks)
			r.wantStored(events)
		})
	})
}
