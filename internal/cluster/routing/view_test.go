package routing

import (
	"testing"

	"driftlog/internal/format"
)

// A node that dies just after it has created a topic takes the news with it.
func TestTheCatalogIsReadAgainWhenAMemberGoes(t *testing.T) {
	two, one := &View{Nodes: make([]*format.Statement, 2), CatalogSlots: 8}, &View{Nodes: make([]*format.Statement, 1), CatalogSlots: 8}
	if two.DoubtsCatalog(8, two) || !two.DoubtsCatalog(7, two) || !one.DoubtsCatalog(8, two) {
		t.Error("it is to be read when a peer has more of it or has gone, and not otherwise")
	}
}
