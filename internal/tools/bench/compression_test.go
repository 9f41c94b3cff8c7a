package bench

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
)

func TestTextShrinksUnderEveryCodecAndKeepsItsStamp(t *testing.T) {
	want, value := stamp{producer: 3, sequence: 4, due: 5}, make([]byte, 1000)
	want.fill(value, 1)
	if makeText(value); stampOf(value) != want {
		t.Fatalf("the stamp is now %+v", stampOf(value))
	}
	for name := range codecs {
		p := &lightProducer{lightClient: &lightClient{swarm: &swarm{compression: name}}, sequences: []int32{0}}
		b, _, err := batch.Validate(p.encode(&kgo.Record{Value: value}), 1<<20)
		if shrunk := len(b) < 3*len(value)/4; err != nil || shrunk != (name != "none") {
			t.Errorf("%s: a batch of %d bytes, with the error %v", name, len(b), err)
		}
	}
}
