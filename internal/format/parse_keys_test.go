package format

import (
	"strings"
	"testing"
)

func TestAParserTakesOnlyTheVeryKeysThatAreWritten(t *testing.T) {
	at := Position{Epoch: 3, Slot: 7}
	inLane := func(parse func(LaneID, string) (Position, error)) func(string) bool {
		return func(key string) bool { _, err := parse(1, key); return err == nil }
	}
	for key, takes := range map[string]func(string) bool{
		SlotKey(1, at):              inLane(ParseSlotKey),
		CheckpointKey(1, at):        inLane(ParseCheckpointKey),
		CheckpointPartKey(1, at, 9): inLane(ParseCheckpointPartKey),
		Fragments{Lane: 1, Next: at, Checksum: 0x0bcdef12, Count: 10}.Keys()[9]: inLane(ParseCheckpointPartKey),

		OpenKey(1, 3):               func(key string) bool { _, _, err := ParseOpenKey(key); return err == nil },
		IDBlockKey(3):               func(key string) bool { _, err := ParseIDBlockKey(key); return err == nil },
		HeartbeatKey(0xa1):          func(key string) bool { _, err := ParseHeartbeatKey(key); return err == nil },
		PackID{}.Key():              func(key string) bool { _, ok := ParsePackKey(key); return ok },
		PackID{}.SparseKey():        func(key string) bool { _, ok := ParseSparseKey(key); return ok },
		SpillRef{}.Key(Partition{}): func(key string) bool { _, _, ok := ParseSpillKey(key); return ok },
		CatalogCheckpointKey(32):    IsCatalogCheckpointKey,
		UnsafeStoreKey:              IsUnsafeKey,
		UnsafeEndpointKey("a"):      IsUnsafeKey,
	} {
		if !takes(key) {
			t.Errorf("%s is not taken", key)
		}
		folder := key[:strings.LastIndex(key, "/")+1]
		for _, stray := range []string{key + ".bak", key + " (1)", key + "/", key + "/cluster", folder, folder + "1", folder + "2024.csv", folder + "alice.csv", folder + "cluster"} {
			if takes(stray) {
				t.Errorf("%q is taken for a key like %s", stray, key)
			}
		}
	}
	if _, err := ParseCheckpointPartKey(1, PartsGuardKey(1)); err == nil {
		t.Error("the guard is taken for a part")
	}
}
