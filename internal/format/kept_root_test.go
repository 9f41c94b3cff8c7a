package format

import (
	"bytes"
	"slices"
	"testing"
)

func TestARootIsTheSameHoweverItIsKept(t *testing.T) {
	aborted := Ref{Level: SectionLevel, Length: 1, End: 6, AbortReach: 6}
	for name, root := range map[string]*Root{
		"empty":       {KeptFrom: 3},
		"plain":       {KeptFrom: 5, Refs: sampleRefs},
		"with aborts": {Refs: []Ref{aborted}},
		"rewritten":   {Refs: sampleRefs, Rewrites: 1},
		"cleaned":     {Base: Base{Version: 1, End: 6, Refs: []Ref{{Level: SectionLevel, Length: 1, End: 6}}}},
	} {
		var whole, compact Checkpoint
		for range FewRoots + 1 {
			whole.History.Roots, compact.History.Roots = append(whole.History.Roots, root.Keep(1)), append(compact.History.Roots, root.Keep(FewRoots+1))
		}
		if !bytes.Equal(whole.Encode(), compact.Encode()) {
			t.Errorf("the %s root makes two different checkpoints", name)
		}
		decoded, err := DecodeCheckpoint(compact.Encode())
		if err != nil || !decoded.History.Roots[FewRoots].Root().Equal(root) || !compact.History.Roots[0].Root().Equal(root) {
			t.Errorf("the %s root has changed: %v", name, err)
		}
		compact.Partitions, compact.Earlier = []*PartitionState{{Parts: Parts{AbortsFrom: 1}}}, []CheckpointParts{{Parts: 2}}
		if outline, err := DecodeCheckpointOutline(compact.Encode()); err != nil || !slices.Equal(outline.Earlier, compact.Earlier) {
			t.Errorf("the outline with the %s root is %+v: %v", name, outline, err)
		}
	}
}

func TestADamagedRootIsKeptAsItIs(t *testing.T) {
	if root := (&Root{Refs: []Ref{{Base: 2, End: 1}}}); root.Keep(FewRoots+1).Root() != root {
		t.Error("it was replaced")
	}
}
