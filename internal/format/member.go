package format

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// A Cluster is written once, by whichever node first finds the bucket empty.
type Cluster struct {
	ID Nonce
	// PeerSecret is what nodes prove to each other. Whoever can read the bucket is a peer.
	PeerSecret [32]byte
}

func (c Cluster) Encode() []byte {
	e := Begin(KindCluster, 0)
	e.Raw(c.ID[:])
	e.Raw(c.PeerSecret[:])
	return e.Object()
}

func DecodeCluster(object []byte) (Cluster, error) {
	d, err := Unwrap(object, KindCluster)
	if err != nil {
		return Cluster{}, err
	}
	c := Cluster{d.Nonce(), [32]byte(d.Raw(32))}
	return c, d.Finish()
}

// EncodeBroker is the claim of an advertised address on a broker id. It has no nonce, because
// every process at that address is meant to read it back as its own.
func EncodeBroker(address string) []byte {
	e := Begin(KindBroker, 0)
	e.Text(address)
	return e.Object()
}

// EncodeKnock is what a node writes to make the others look at the members. Only that it differs matters.
func EncodeKnock(nonce Nonce) []byte {
	e := Begin(KindKnock, 0)
	e.Raw(nonce[:])
	return e.Object()
}

// EncodeTrial is the head of what a node puts to see how the store would treat a segment. Padding follows it.
func EncodeTrial() []byte { return Begin(KindProbe, 0).Object() }

// A Condition says whether a node can take lanes. The numbers are stored.
type Condition uint8

const (
	Starting  Condition = 0
	Ready     Condition = 1
	Storeless Condition = 2 // the store does not answer it
	Yielding  Condition = 3 // it is cut off from nodes that are better placed
	Leaving   Condition = 4
	Stuck     Condition = 5 // the store leaves its segments undecided, and not other nodes'
	Deserted  Condition = 6 // its clients have vanished, and other nodes' have not
	Slow      Condition = 7 // its work is late, and other nodes' is not
)

func (c Condition) String() string {
	return [...]string{"starting", "ready", "storeless", "yielding", "leaving", "stuck", "deserted", "slow"}[c]
}

// A Member is a node's statement about itself. Only that node makes new versions of it; others
// pass on the newest. All of it is a hint: nothing that is acknowledged depends on it.
type Member struct {
	ID      NodeID
	Version uint64

	Broker      int32
	Host        string
	Port        int32
	Zone        string
	PeerAddress string

	Condition Condition
	// Hears are the nodes from which it has had a message lately, in order.
	Hears        []NodeID
	CatalogSlots int64
	// Claims are the lanes that it owns, and Warm those that it has followed to their end, in order.
	Claims   []Claim
	Warm     []LaneID
	Seat     Seat
	Standing Standing
}

// A Standing is what a node that is Ready, or will be, has against it.
type Standing struct {
	// Unvisited says that clients may be unable to reach it, so they are to be sent to others.
	Unvisited bool
	// Behind says that its work is late, whatever the cause.
	Behind bool
	// Probation says that it has been slow, and is to have no more than a seat.
	Probation bool
}

func (e *Encoder) standing(s Standing) {
	e.Bool(s.Unvisited)
	e.Bool(s.Behind)
	e.Bool(s.Probation)
}

func (d *Decoder) standing() Standing { return Standing{d.Bool(), d.Bool(), d.Bool()} }

// A Seat is a node's place in the crew of a lane that it does not own. The zero Seat is none.
type Seat struct {
	Taken bool
	Lane  LaneID
	// Serving says that the node is in touch with the lane, so clients may be sent to it.
	Serving bool
}

func (e *Encoder) seat(s Seat) {
	e.Lane(s.Lane)
	e.Bool(s.Serving)
}

func (d *Decoder) seat() Seat { return Seat{true, d.Lane(), d.Bool()} }

// CompareID is for searching members that are in order.
func CompareID(m *Member, id NodeID) int { return cmp.Compare(m.ID, id) }

// Address is what clients are told.
func (m *Member) Address() string {
	if strings.Contains(m.Host, ":") { // as net.JoinHostPort does, which a pure package cannot import
		return fmt.Sprintf("[%s]:%d", m.Host, m.Port)
	}
	return fmt.Sprintf("%s:%d", m.Host, m.Port)
}

// maxLoad keeps sums of loads from overflowing.
const maxLoad = 1 << 40

// A Claim says that a node owns a lane.
type Claim struct {
	Lane        LaneID
	Epoch       Epoch
	Standby     NodeID
	HandingOver bool
	// Load is roughly the lane's bytes a second. Steady says that it was measured with the
	// present holdings, and Moving that some of them are about to leave.
	Load           int64
	Steady, Moving bool
	Holdings       *Holdings
	// MissedCheckpoints counts the lane's chances of a checkpoint since it last had one, up to a few.
	MissedCheckpoints uint8
	// Need is its Load as that counts towards the number of lanes, or zero if that is not stated.
	Need     int64
	Shedding Shedding
}

// A Shedding is a move from when its cargo is chosen until it is finished. The zero Shedding is none.
type Shedding struct {
	To LaneID
	// Load and Need are the cargo's.
	Load, Need int64
}

// A Heartbeat is a Member as it is kept in the store, for nodes that cannot hear it.
type Heartbeat struct {
	Member *Member
	// Beat rises with every write.
	Beat uint64
	// Serving says that clients have reached the node lately.
	Serving bool
	Build   Build
}

// A Build is what must be known of every live node before the write version is raised. It is an object
// of its own after the heartbeat's head, where release 0.1 does not look. That release has the zero Build.
type Build struct {
	// Newest is the last version that the node reads.
	Newest Version
	// Offered is what its flags offer.
	Offered Security
}

func (b Build) encode() []byte {
	e := Begin(KindBuild, 0)
	e.Uint(uint64(b.Newest))
	e.security(&b.Offered)
	return e.Object()
}

func decodeBuild(object []byte) (Build, error) {
	d, err := Unwrap(object, KindBuild)
	if err != nil {
		return Build{}, err
	}
	b := Build{Version(d.UintUpTo(math.MaxUint8)), *d.security()}
	d.tagged(nil)
	return b, d.Finish()
}

func (h Heartbeat) Encode() []byte {
	e := Begin(KindMember, 0)
	e.plainMember(h.Member)
	e.Uint(h.Beat)
	e.Bool(h.Serving)
	e.tagged(h.Member.tagged())
	if h.Build.Newest == 0 {
		return e.Object()
	}
	return append(e.Object(), h.Build.encode()...)
}

func DecodeHeartbeat(object []byte) (Heartbeat, error) {
	d, err := Unwrap(object, KindMember)
	if err != nil {
		return Heartbeat{}, err
	}
	h := Heartbeat{Member: d.plainMember(), Beat: d.Uint(), Serving: d.Bool()}
	d.tagged(h.Member.tagged())
	if _, headBytes, _ := Peek(object); headBytes < len(object) {
		h.Build, err = decodeBuild(object[headBytes:])
		d.stop(err)
	}
	return h, d.Finish()
}

func (m *Member) tagged() []tagged {
	missed := slices.ContainsFunc(m.Claims, func(c Claim) bool { return c.MissedCheckpoints > 0 })
	return []tagged{
		{1, MissedCheckpoints, missed, m.encodeMissedCheckpoints, m.decodeMissedCheckpoints},
		taggedValue(3, Crews, &m.Seat, (*Encoder).seat, (*Decoder).seat),
		{7, Crews, slices.ContainsFunc(m.Claims, func(c Claim) bool { return c.Need > 0 || c.Shedding != Shedding{} }), m.encodeNeeds, m.decodeNeeds},
		taggedValue(11, HealthSigns, &m.Standing, (*Encoder).standing, (*Decoder).standing),
	}
}

func (m *Member) encodeMissedCheckpoints(e *Encoder) {
	for _, c := range m.Claims {
		e.Uint(uint64(c.MissedCheckpoints))
	}
}

func (m *Member) decodeMissedCheckpoints(d *Decoder) {
	for i := range m.Claims {
		m.Claims[i].MissedCheckpoints = uint8(d.UintUpTo(math.MaxUint8))
	}
}

func (m *Member) encodeNeeds(e *Encoder) {
	for _, c := range m.Claims {
		e.Lane(c.Shedding.To)
		for _, load := range []int64{c.Need, c.Shedding.Load, c.Shedding.Need} {
			e.Uint(uint64(min(load, maxLoad)))
		}
	}
}

func (m *Member) decodeNeeds(d *Decoder) {
	for i := range m.Claims {
		c := &m.Claims[i]
		c.Shedding.To = d.Lane()
		for _, load := range []*int64{&c.Need, &c.Shedding.Load, &c.Shedding.Need} {
			*load = int64(d.UintUpTo(maxLoad))
		}
	}
}

// Member writes a statement for a peer that speaks a version.
func (e *Encoder) Member(m *Member, spoken Version) {
	if e.plainMember(m); spoken > Oldest {
		e.nestedTagged(m.tagged())
	}
}

func (d *Decoder) Member(spoken Version) *Member {
	m := d.plainMember()
	if spoken > Oldest {
		d.nestedTagged(m.tagged())
	}
	return m
}

// plainMember writes the fields that format 1 has.
func (e *Encoder) plainMember(m *Member) {
	e.Node(m.ID)
	e.Uint(m.Version)
	e.Uint(uint64(m.Broker))
	e.Text(m.Host)
	e.Uint(uint64(m.Port))
	e.Text(m.Zone)
	e.Text(m.PeerAddress)
	if e.Uint(uint64(m.Condition)); m.Condition >= Stuck {
		e.uses(HealthSigns)
	}
	EncodeList(e, m.Hears, (*Encoder).Node)
	e.Uint(uint64(m.CatalogSlots))
	EncodeList(e, m.Claims, func(e *Encoder, c Claim) {
		e.Lane(c.Lane)
		e.Uint(uint64(c.Epoch))
		e.Node(c.Standby)
		e.Bool(c.HandingOver)
		e.Uint(uint64(min(c.Load, maxLoad)))
		e.Bool(c.Steady)
		e.Bool(c.Moving)
		e.holdings(c.Holdings)
	})
	EncodeList(e, m.Warm, (*Encoder).Lane)
	e.Uint(0) // release 0.1 says here what it sends its readers,
	e.Len(0)  // and which nodes it has appointed to relay its partitions
}

func (d *Decoder) plainMember() *Member {
	m := &Member{
		ID:           d.Node(),
		Version:      d.Uint(),
		Broker:       d.Uint31(),
		Host:         d.Text(),
		Port:         d.Uint31(),
		Zone:         d.Text(),
		PeerAddress:  d.Text(),
		Condition:    Condition(d.UintUpTo(uint64(Slow))),
		Hears:        DecodeList(d, (*Decoder).Node),
		CatalogSlots: d.Uint62(),
		Claims: DecodeList(d, func(d *Decoder) Claim {
			return Claim{d.Lane(), d.Epoch(), d.Node(), d.Bool(), int64(d.UintUpTo(maxLoad)), d.Bool(), d.Bool(), d.holdings(), 0, 0, Shedding{}}
		}),
		Warm: DecodeList(d, (*Decoder).Lane),
	}
	d.Uint()
	for range d.Len() {
		d.Partition()
		d.Node()
	}
	return m
}
