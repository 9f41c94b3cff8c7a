package e2e

import "testing"

func TestAKilledDevLeavesNoOrphans(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir())
	must(t, d.Process.Kill())
	_ = d.Wait() // says that it was killed
	eventually(ctx, t, d.childrenAreGone)
}
