package chain_test

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store/driver"
)

func TestTwoWinnersProveNothingOfAKeyThatMayHaveBeenDeleted(t *testing.T) {
	bucket := driver.NewMemory()
	at := func(slot format.Slot) format.Position { return format.Position{Epoch: 2, Slot: slot} }
	bucket.Put(t.Context(), format.CheckpointKey(18, at(40)), nil)
	for key, want := range map[string]bool{
		format.SlotKey(18, at(39)): false, format.TrialKey(7): false,
		format.SlotKey(18, at(40)): true, format.SlotKey(3, at(39)): true, format.OpenKey(18, 1): true, format.CatalogKey(5): true,
	} {
		if got := chain.NeverDeleted(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}), key); got != want {
			t.Errorf("%s: got %v", key, got)
		}
	}
}

func TestAnOwnerFindsThatItsSuccessorWonWhatItHadWon(t *testing.T) {
	bucket, nonce := driver.NewMemory(), format.NewNonce()
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	tip := chain.Tip{Lane: 1, Next: format.Position{Epoch: 2, Slot: 10}, Nonce: nonce}
	for _, step := range []struct {
		open  format.Open
		key   string
		known bool
	}{
		{format.Open{Lane: 1, Epoch: 2, Nonce: nonce}, "", false},
		{format.Open{Lane: 1, Epoch: 3, ClosingSeal: 10}, "", true},
		{format.Open{Lane: 1, Epoch: 3, ClosingSeal: 12}, "", true},
		{format.Open{Lane: 1, Epoch: 3, ClosingSeal: 9}, format.SlotKey(1, format.Position{Epoch: 2, Slot: 9}), true},
		{format.Open{Lane: 1, Epoch: 2}, format.OpenKey(1, 2), true},
	} {
		bucket.Put(t.Context(), format.OpenKey(1, step.open.Epoch), [][]byte{step.open.Encode()})
		if key, known := tip.Usurped(t.Context(), client); key != step.key || known != step.known {
			t.Errorf("after %+v: got %q, %v", step.open, key, known)
		}
	}
}
