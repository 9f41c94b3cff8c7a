package format

// A Seal fills a slot so that the owner cannot. It has no nonce: whose it is does not matter.
type Seal struct {
	Lane LaneID
	At   Position
}

func (s Seal) Encode() []byte {
	e := Begin(KindSeal, 0)
	e.Lane(s.Lane)
	e.Position(s.At)
	return e.Object()
}

func DecodeSeal(object []byte) (Seal, error) {
	d, err := Unwrap(object, KindSeal)
	if err != nil {
		return Seal{}, err
	}
	s := Seal{d.Lane(), d.Position()}
	return s, d.Finish()
}

// An Open record starts an epoch. Whoever put it owns the lane.
type Open struct {
	Lane  LaneID
	Epoch Epoch
	// ClosingSeal is the slot at which the epoch before ended. It is 0 for epoch 0.
	ClosingSeal Slot
	Owner       NodeID
	Nonce       Nonce
}

func (o Open) Encode() []byte {
	e := Begin(KindOpen, 0)
	e.Lane(o.Lane)
	e.Uint(uint64(o.Epoch))
	e.Uint(uint64(o.ClosingSeal))
	e.Node(o.Owner)
	e.Raw(o.Nonce[:])
	return e.Object()
}

func DecodeOpen(object []byte) (Open, error) {
	d, err := Unwrap(object, KindOpen)
	if err != nil {
		return Open{}, err
	}
	o := Open{d.Lane(), d.Epoch(), Slot(d.Uint62()), d.Node(), d.Nonce()}
	return o, d.Finish()
}
