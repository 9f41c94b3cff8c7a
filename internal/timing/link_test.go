package timing

import "testing"

func TestOnlyANarrowerLinkChangesASize(t *testing.T) {
	for link, want := range map[Link]int64{0: 1000, UsualLink: 1000, 2 * UsualLink: 1000, UsualLink / 20: 50} {
		if got := link.Scale(1000); got != want {
			t.Errorf("at %d bytes a second it is %d, and not %d", link, got, want)
		}
	}
}
