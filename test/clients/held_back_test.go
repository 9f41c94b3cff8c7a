//go:build clients

package clients

import (
	"regexp"
	"testing"

	"driftlog/internal/console"
)

func TestAJavaProducerThatIsHeldBackIsNamedWithAdviceThatWorks(t *testing.T) {
	const eventBytes, stockBatchEvents = 1000, 16
	r := newRig(t, 1)
	stock := r.startProducer(Java, Settings{"client.id": "checkout"})
	stopSending, advice := r.keepSending(stock, Load{Name: "stock", PerSecond: 1200, ValueBytes: eventBytes}), ""
	r.waitToShow("the producer as held back", func(o console.Overview) bool {
		for _, held := range o.HeldBack {
			if held.ClientID == "checkout" && held.Topic == r.name && held.Partition == "0" {
				advice = held.Advice
			}
		}
		return advice != ""
	})
	r.wantSendOrder(r.finish(stock, stopSending()))

	settings := Settings{}
	for _, setting := range regexp.MustCompile(`([a-z.]+)=(\w+)`).FindAllStringSubmatch(advice, -1) {
		settings[setting[1]] = setting[2]
	}
	const requests = `driftlog_kafka_requests_total{api="Produce"}`
	before := r.metric(requests, r.cluster.Running()...)
	acks := r.produce(Java, Load{Name: "advised", Count: 20_000, ValueBytes: eventBytes}, settings)
	r.wantSendOrder(acks)
	if sent := int(r.metric(requests, r.cluster.Running()...) - before); sent == 0 || len(acks) < 2*stockBatchEvents*sent {
		t.Errorf("with %v, %d events took %d requests", settings, len(acks), sent)
	}
}
