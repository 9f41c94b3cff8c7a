package format

import (
	"errors"
	"testing"
)

func TestEachFeatureThatIsStoredFailsTheCheckUntilTheRaise(t *testing.T) {
	spills := Spills{Refs: []SpillRef{{Producers: 1}}}
	for name, head := range map[string][]byte{
		"a lane's version": (&Segment{Placement: Placement{CatalogSlots: 1, Version: 2}}).Head(),
		"a spill":          EncodeSpill(Partition{}, spills.Refs[0], nil),
		"its notice":       (&Segment{Upkeep: Upkeep{Spills: []SpillNotice{{Spills: spills}}}}).Head(),
		"a recalled entry": (&Segment{Recalled: []RecalledProducer{{}}}).Head(),
		"earlier parts":    (&Checkpoint{Earlier: []CheckpointParts{{}}}).Encode(),
		"fragments":        Fragments{}.Encode(),
		"security":         (&CatalogSlot{Changes: []CatalogChange{{Action: ChangeAccess, Access: AccessChange{Security: &Security{}}}}}).Encode(),
		"a named deletion": (&CatalogSlot{Changes: []CatalogChange{{Action: DeleteTopic, Name: "payments"}}}).Encode(),
		"a deadline":       (&Segment{ShardRecords: []ShardRecord{{Key: string(rune(WatchRecordKind)), Value: []byte{1}}}}).Head(),
		"a new condition":  Heartbeat{Statement: &Statement{Condition: Slow}}.Encode(),
	} {
		if before, after := Oldest.Check(head), Version(2).Check(head); !errors.Is(before, ErrNotRaised) || after != nil {
			t.Errorf("%s: %v before, and %v after", name, before, after)
		}
	}
}

func TestTheRaiseIsInTheNewVersionAndPassesTheCheckOfTheOld(t *testing.T) {
	raise := (&CatalogSlot{Changes: []CatalogChange{{Action: RaiseVersion, Version: Newest}}}).Encode()
	if err := Oldest.Check(raise); err != nil || Version(raise[4]) != Newest {
		t.Errorf("it is in version %d, and the check says %v", raise[4], err)
	}
}

func TestAHeartbeatTellsOfItsBuildWhereTheFirstReleaseDoesNotLook(t *testing.T) {
	plain := Heartbeat{Statement: &Statement{ID: 1}}
	told := plain
	told.Build = Build{Newest: Newest + 1, Offered: Security{Passwords: true}}
	object := told.Encode()
	if _, headBytes, _ := Peek(object); string(object[:headBytes]) != string(plain.Encode()) {
		t.Error("the head has changed")
	}
	if got, err := DecodeHeartbeat(object); err != nil || got.Build.Newest != Newest+1 || !got.Build.Offered.Passwords {
		t.Errorf("read %+v, %v", got.Build, err)
	}
}

func TestEveryFeatureHasAVersionThatThisBuildReads(t *testing.T) {
	for f := range features {
		if since := Feature(f).Since(); since <= Oldest || since > Newest {
			t.Errorf("feature %d is since version %d", f, since)
		}
	}
}
