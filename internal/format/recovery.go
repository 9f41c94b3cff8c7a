package format

import (
	"bytes"
	"fmt"
	"math"
	"strings"
)

// A Recovery makes a bucket a new cluster's, which has the packs of the cluster before it and nothing else.
// Its other keys are in a folder of their own, and its lanes begin at an epoch that the old ones cannot have
// reached. So no object of the old cluster, however late it is copied, has the key of one that the new cluster reads.
type Recovery struct {
	Mark  Mark
	Epoch Epoch
	// CatalogSlots is how many the recovery wrote. They hold the old catalog as of CatalogMillis, in Unix time.
	CatalogSlots, CatalogMillis int64
	// FirstIDBlock parts its producers from those of the clusters before it.
	FirstIDBlock int64
}

const (
	RecoveriesPrefix = "recoveries/"
	recoveredFolder  = "recovered/"
	// RecoveryEpochs divides the first epoch of every recovered lane. No copy lags by so many takeovers.
	RecoveryEpochs Epoch = 100_000
	// recoveryFormat is the first that has recoveries.
	recoveryFormat Version = 3
	// packsOf joins a recovered cluster's own digits to the mark that its packs have.
	packsOf = "+"
)

// SuccessorKey is what every run that would recover r's cluster claims. The zero Recovery stands for a cluster that nodes founded.
// It sorts before r's keys, and after the Key of the winner, who puts its record there too.
func (r Recovery) SuccessorKey() string { return Recovery{Epoch: r.Epoch + 1}.Key() }

func (r Recovery) Key() string {
	return fmt.Sprintf("%s%010d", RecoveriesPrefix, math.MaxInt32-r.Epoch)
}

func IsRecoveryKey(key string) bool {
	var inverse Epoch
	_, err := fmt.Sscanf(key, RecoveriesPrefix+"%d", &inverse)
	return err == nil && Recovery{Epoch: math.MaxInt32 - inverse}.Key() == key
}

// SetAsidePrefix begins the keys of what the recovery that began at an epoch could not use. No node reads them.
func SetAsidePrefix(epoch Epoch) string { return fmt.Sprintf("set-aside/%010d/", epoch) }

func (r Recovery) Encode() []byte {
	e := Begin(KindRecovery, 0)
	e.Text(string(r.Mark))
	for _, field := range []int64{int64(r.Epoch), r.CatalogSlots, r.CatalogMillis, r.FirstIDBlock} {
		e.Uint(uint64(field))
	}
	e.tagged(nil)
	return e.Object()
}

func DecodeRecovery(object []byte) (Recovery, error) {
	d, err := Unwrap(object, KindRecovery)
	if err != nil {
		return Recovery{}, err
	}
	r := Recovery{Mark(d.Text()), d.Epoch(), d.Uint62(), d.Uint62(), d.Uint62()}
	if d.tagged(nil); !r.Mark.Recovered() {
		d.Fail("names no recovered cluster")
	}
	return r, d.Finish()
}

// EncodeFence is the first catalog slot of a cluster that does not exist. A build that knows no recoveries
// is sent there by the bucket's cluster record, and stops because the format is too new.
// In place of an open record, it keeps any node from owning that epoch.
func EncodeFence() []byte {
	e := Begin(KindCatalog, 0)
	e.needs = recoveryFormat
	return e.Object()
}

// Fence takes the place of a cluster's record while a recovery is under way. To a node it is another cluster's record.
// Its secret begins with the first half of its id, by which it is known, and then has the mark of the cluster that it stops.
func (m Mark) Fence() Cluster {
	fence := Cluster{ID: MarkIn(EncodeMark(NewNonce())).NewID()}
	random := NewNonce()
	copy(fence.PeerSecret[:], fence.ID[:markBytes])
	if stopped := m.NewID(); m != "" {
		copy(fence.PeerSecret[markBytes:], stopped[:markBytes])
	}
	copy(fence.PeerSecret[2*markBytes:], random[:])
	return fence
}

// Fences reports whether the record is a [Mark.Fence], and the digits of that mark.
func (c Cluster) Fences() (stopped Mark, fence bool) {
	if c.Mark() == "" || !bytes.Equal(c.PeerSecret[:markBytes], c.ID[:markBytes]) {
		return "", false
	}
	if digits := [markBytes]byte(c.PeerSecret[markBytes:]); digits != [markBytes]byte{} {
		stopped = Mark(fmt.Sprintf("%x", digits))
	}
	return stopped, true
}

// Founds reports whether a recovery wrote the open record, and so its lane has no earlier one.
func (o Open) Founds() bool { return o.Epoch > 0 && o.Epoch%RecoveryEpochs == 0 && o.Owner == 0 }

// Successor is the mark of a cluster that is recovered from this mark's.
func (m Mark) Successor(nonce Nonce) Mark {
	return Mark(fmt.Sprintf("%x", nonce[:markBytes])) + packsOf + m.packs()
}

// Recovered reports whether a recovery began the mark's cluster.
func (m Mark) Recovered() bool { return strings.Contains(string(m), packsOf) }

// Digits are what the cluster's id has of the mark.
func (m Mark) Digits() Mark {
	digits, _, _ := strings.Cut(string(m), packsOf)
	return Mark(digits)
}

// packs is the mark of the first cluster in a line of recoveries.
func (m Mark) packs() Mark { return m[strings.Index(string(m), packsOf)+1:] }

func (m Mark) folder() string { return recoveredFolder + string(m.Digits()) + "/" }

func (m Mark) storedAfterRecovery(key string, stored func(Mark, string) string) string {
	switch {
	case strings.HasPrefix(key, "packs/"):
		return stored(m.packs(), key)
	case takesMark(key) || key == ClusterKey:
		return m.folder() + key
	}
	return key
}

func (m Mark) ownAfterRecovery(stored string) (key string, own bool) {
	if strings.HasPrefix(stored, "packs/") {
		return m.packs().Own(stored)
	}
	key = strings.TrimPrefix(stored, m.folder())
	return key, m.Stored(key) == stored
}
