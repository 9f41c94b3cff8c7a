package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A node goes by its copy of the users and ACLs, or by its belief that the cluster has none, only for so long after
// it last found the catalog's end. Then it is in doubt, and refuses until it finds the end again: see journal/bugs/s2-stale-policy.md.

const (
	// confirmAfter is the age that shows the usual reads to be late, or to take over a second.
	confirmAfter = 2 * pollInterval
	// confirmInterval is how often a node whose usual reads of the catalog are late begins another.
	confirmInterval = time.Second
	// policyLife outlasts the patience for one read, so a store that is only slow leaves no node in doubt.
	policyLife = store.Patience + pollInterval
)

var errInDoubt = errors.New("this node has not been able to read the catalog lately, so its users and ACLs may be out of date")

// InDoubt implements [api.Access].
func (n *Node) InDoubt() bool { return n.catalogAge() > policyLife || !n.admitted.Load() }

func (n *Node) catalogAge() time.Duration { return n.now() - time.Duration(n.confirmedAt.Load()) }

// confirm notes that the node has all that was in the catalog at a moment.
func (n *Node) confirm(asOf time.Duration) {
	n.checkAdmission() // whoever brought the newest slot may not have got so far
	for {
		last := n.confirmedAt.Load()
		if int64(asOf) <= last || n.confirmedAt.CompareAndSwap(last, int64(asOf)) {
			return
		}
	}
}

// dispelDoubt does nothing while followCatalog gets its answers. Its reads overlap, so the catalog's age stays near the time that one takes.
func (n *Node) dispelDoubt(ctx context.Context, sources ...catalog.Source) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for doubted := false; sleep(ctx, confirmInterval); {
		age := n.catalogAge()
		if was := doubted; was != (age > policyLife) {
			if doubted = !was; doubted {
				n.logger.Warn("refusing clients until the catalog can be read", "err", errInDoubt)
			} else {
				n.logger.Info("the users and ACLs are recent again")
			}
		}
		if age < confirmAfter {
			continue
		}
		for _, source := range sources {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, policyLife)
				defer cancel()
				if asOf, err := n.catalog.Confirm(ctx, source, n.now); err == nil { // followCatalog reports failures
					n.confirm(asOf)
				}
			})
		}
	}
}

// readSlotAtPeer is a [catalog.Source]. The peer asks the store, so nodes that are cut off together cannot vouch for each other.
func (n *Node) readSlotAtPeer(ctx context.Context, slot int64) ([]byte, error) {
	peers := slices.DeleteFunc(slices.Clone(n.View().Nodes), func(m *format.Statement) bool { return m.ID == n.self.ID || m.Condition != format.Ready })
	if len(peers) == 0 {
		return nil, errors.New("no peer is ready")
	}
	return ask(ctx, n, peers[rand.IntN(len(peers))], mesh.CatalogSlot, n.catalog.ReadSlot, slot)
}
