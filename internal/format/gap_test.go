package format

import "testing"

// A trim to 10 has found two open parts in a partition that ended at 12. They end before or after the trim is committed.
func TestAnOpenGapHoldsOnlyIfAllItsPartsAreAborted(t *testing.T) {
	for commits := range 4 {
		for trimAt := range 3 {
			p := PartitionState{End: 12, Parts: Parts{Open: []OpenPart{{Producer: 0, First: 6}, {Producer: 1, First: 8}, {Producer: 2, First: 11}}}}
			for step := range 3 {
				if step == trimAt {
					p.MoveStart(Trim{Start: 10, Gap: Gap{1}, OpenGap: &OpenGap{Hidden: 5, Parts: 2, AsOf: 12}})
				}
				if step < 2 {
					marker := Marker{Producer: int64(step), Offset: p.End, Commit: commits>>step&1 == 1}
					p.Parts, _ = p.Parts.After(&Run{Base: p.End, Count: 1, Markers: []Marker{marker}})
					p.End++
					p.SettleGap()
				}
				if want := map[bool]int64{true: 5, false: 9}[commits == 0 && step > 0]; step >= trimAt && p.ReadableFrom() != want {
					t.Errorf("with commits %02b and the trim at step %d, it is readable from %d after step %d, want %d", commits, trimAt, p.ReadableFrom(), step, want)
				}
			}
		}
	}
}
