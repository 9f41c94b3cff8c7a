package forward

import (
	"bytes"
	"testing"
	"time"

	"driftlog/internal/log/lane"
)

func TestATransactionalBatchKeepsItsIDAndSeemsNoNewerThanItsConnection(t *testing.T) {
	began := time.Unix(1000, 0)
	inlet, clock := &Inlet{intake: &Intake{began: began}}, ownerClock{{heardAt: began.Add(time.Hour), shown: time.Second}, {heardAt: began.Add(3 * time.Hour), shown: time.Minute}}
	sent := numbered(0, idempotent)
	sent.TransactionalID, sent.RaisesEpochs, sent.Sender.Connected = "ledger", true, began.Add(2*time.Hour)
	encoded := appendRequest(nil, 0, Destination{}, &sent, clock, time.Time{})
	var got request
	rest, whole := inlet.cutRequest(encoded, &got)
	if !whole || len(rest) > 0 || got.TransactionalID != "ledger" || !got.RaisesEpochs || !bytes.Equal(got.Batch, sent.Batch) ||
		got.Sender != (lane.Sender{Connected: began.Add(time.Second)}) {
		t.Fatalf("it arrives as %+v", got.Append)
	}
	for length := range encoded {
		if _, whole := inlet.cutRequest(encoded[:length], &got); whole {
			t.Fatalf("its first %d bytes pass for all of it", length)
		}
	}
}

func TestABatchThatMustBeItsPartsFirstSaysSoToTheOwner(t *testing.T) {
	for _, onlyFirst := range []bool{false, true} {
		sent, inlet := numbered(0, idempotent), &Inlet{intake: &Intake{}}
		sent.TransactionalID, sent.OnlyFirst = "ledger", onlyFirst
		var got request
		if _, whole := inlet.cutRequest(appendRequest(nil, 0, Destination{}, &sent, ownerClock{}, time.Time{}), &got); !whole || got.OnlyFirst != onlyFirst || got.Follows {
			t.Errorf("it arrives as %+v", got.Append)
		}
	}
}

func TestABatchThatIsNoNewStartSaysSoToTheOwner(t *testing.T) {
	for _, noNewStart := range []bool{false, true} {
		sent, inlet := numbered(0, idempotent), &Inlet{intake: &Intake{}}
		sent.NoNewStart = noNewStart
		var got request
		if _, whole := inlet.cutRequest(appendRequest(nil, 0, Destination{}, &sent, ownerClock{}, time.Time{}), &got); !whole || got.NoNewStart != noNewStart || got.RaisesEpochs {
			t.Errorf("it arrives as %+v", got.Append)
		}
	}
}

func TestAnIdempotentBatchCanNameItsConnectionToTheOwner(t *testing.T) {
	sent, inlet := numbered(0, idempotent), &Inlet{intake: &Intake{now: time.Now}}
	sent.Sender = lane.Sender{Connection: time.Second}
	var got request
	if _, whole := inlet.cutRequest(appendRequest(nil, 0, Destination{}, &sent, ownerClock{}, time.Time{}), &got); !whole || got.Sender.Connection != time.Second || got.Sender.Client != 0 {
		t.Errorf("it arrives as %+v", got.Append)
	}
}
