package transaction

import (
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A Witness follows one shard's records for a recovery, and tells which parts each transaction had when it committed.
// Nothing else in the store says that, and the shard forgets each part once its marker is written.
type Witness struct {
	// Producers has every producer id that the shard has been seen to give out.
	Producers map[int64]bool
	// Inherited are the parts of transactions that had committed before it began.
	Inherited []Due
	// LatestMillis is the latest time of the store's clock in any record.
	LatestMillis int64

	open map[string]map[part.Name]*enlistment
}

// A Due is a part whose marker may have yet to be written.
type Due struct {
	part.Name
	Producer int64
	// EnlistedMillis is a time of the store's clock before its commit, or 0.
	EnlistedMillis int64
}

// A Committed is one whole transaction. A late message may have added a part of an earlier one.
type Committed struct {
	Producer int64
	Epoch    int16
	Parts    []part.Name
	// EnlistedMillis is as in [Due].
	EnlistedMillis int64
}

// NewWitness begins at a shard's state. It says nothing of transactions that are decided already, since some of their parts may be gone.
func NewWitness(records map[string][]byte) (*Witness, error) {
	w := &Witness{Producers: map[int64]bool{}, open: map[string]map[part.Name]*enlistment{}}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(records))) { // parts before their ids
		if earlier, err := w.See(key, records[key]); err != nil {
			return nil, err
		} else if earlier != nil {
			for _, name := range earlier.Parts {
				w.Inherited = append(w.Inherited, Due{name, earlier.Producer, earlier.EnlistedMillis})
			}
		}
	}
	return w, nil
}

// See takes the shard's next record, of any tenant, and returns the transaction that it commits, or nil.
func (w *Witness) See(rawKey string, rawValue []byte) (*Committed, error) {
	key, value := format.NewDecoder([]byte(rawKey)), format.NewDecoder(rawValue)
	kind := key.Uint()
	if kind != idRecord && kind != partRecord {
		return nil, nil
	}
	name := key.Text()
	if len(rawValue) == 0 {
		if kind == partRecord {
			delete(w.open[name], part.DecodeName(key))
		}
		return nil, key.Finish()
	}
	if value.Uint() > recordVersion {
		return nil, format.ErrTooNew
	}
	if kind == partRecord {
		e := decodePart(part.DecodeName(key), value)
		if w.open[name] == nil {
			w.open[name] = map[part.Name]*enlistment{}
		}
		w.open[name][e.name], w.LatestMillis = e, max(w.LatestMillis, e.since)
		return nil, value.Finish()
	}
	var t id
	t.load(value)
	w.Producers[t.current.ProducerID] = true
	return w.decide(name, &t), value.Finish()
}

func (w *Witness) decide(name string, t *id) *Committed {
	var c Committed
	for _, p := range slices.SortedFunc(maps.Keys(w.open[name]), part.Name.Compare) {
		if e := w.open[name][p]; e.serial < t.serial {
			if delete(w.open[name], p); e.outcome == undecided {
				c.Producer, c.Parts = e.epoch.ProducerID, append(c.Parts, p)
				c.Epoch, c.EnlistedMillis = e.epoch.Number, max(c.EnlistedMillis, e.since)
			}
		}
	}
	if c.Parts == nil {
		return nil
	}
	return &c
}
