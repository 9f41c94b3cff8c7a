package relay

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	// RollInterval is how often a Steering expects Roll.
	RollInterval = time.Second
	// DefaultBusyBytes is the traffic a second below which a node steers nobody for its own sake.
	DefaultBusyBytes = 32 << 20

	// steerAgainAfter is how long a reader that comes back is served here. It may have been sent
	// back, or need new metadata first, or be a client that does not follow.
	steerAgainAfter = 3 * time.Second
	// pollSilence is how long after its last poll a relay still gets new readers.
	pollSilence = 400 * time.Millisecond
	// A reader that has left is remembered for longer than Java's client and librdkafka stay away,
	// so that it goes to the same relay again.
	rememberSteered, rememberOthers = 10 * time.Minute, 10 * time.Second
	maxReaders                      = 1 << 16
	// maxStayRolls is how long a reader may stay after it was assigned before that is given up.
	maxStayRolls = 10
	// unusedAfter is how long an appointment is kept without readers.
	unusedAfter = 30 * time.Second
)

// A Steering decides who serves the readers of one node's partitions. It is a pure state machine.
type Steering struct {
	busyBytes    int64
	readers      map[readerID]*reader
	appointments map[format.Appointment]*appointment
	// zoneRelays lets a new reader join the others of its zone without waiting for a Roll.
	zoneRelays map[zoneOf]format.NodeID
	lifelines  map[uint64]*lifeline // by consumer

	sending  rate // all that the node sends to readers and relays
	rolledAt time.Duration
	// These count the rolls in a row for which the node has sent far more than others, and for
	// which it could easily have done without relays.
	hotRolls, coolRolls int
}

type zoneOf struct {
	partition format.Partition
	zone      string
}

type readerID struct {
	partition format.Partition
	consumer  uint64
}

// A reader is one connection's reading of one partition.
type reader struct {
	readerID
	zone    string
	cold    bool
	sending rate
	// relay is where it is to go, or 0, and stayRolls how long it has been here since that was decided.
	relay     format.NodeID
	stayRolls int
	// here says that it has been served since it was last steered, and since the last Roll.
	here             bool
	seenAt, holdUpTo time.Duration
}

type appointment struct {
	broker int32
	// zone is set if the relay is there to keep reads within it.
	zone string
	// lifeline says that it is there for as long as this node owns every partition.
	lifeline bool
	// live says that the relay is sent new batches. Readers of old data need only the root.
	live     bool
	coverage coverage
	sending  rate
	// It gets new readers until trustedUpTo.
	trustedUpTo, usedAt time.Duration
	// swampedRolls counts those in a row in which its readers would have been better off here.
	swampedRolls int
}

// A rate is bytes a second, over the last few rolls.
type rate struct{ perSecond, bytes int64 }

func (r *rate) roll(elapsed time.Duration) {
	latest := int64(float64(r.bytes) / elapsed.Seconds())
	if r.perSecond == 0 {
		r.perSecond = latest
	}
	r.perSecond, r.bytes = (r.perSecond+latest)/2, 0
}

// NewSteering takes the traffic a second from which on a node looks for help. With 0 it never does.
func NewSteering(busyBytes int64) *Steering {
	return &Steering{
		busyBytes: busyBytes, readers: map[readerID]*reader{},
		appointments: map[format.Appointment]*appointment{}, lifelines: map[uint64]*lifeline{},
	}
}

func (s *Steering) isBusy() bool { return s.busyBytes > 0 && s.sending.perSecond > s.busyBytes }

// Sent notes a reply to a reader that can be steered, in the zone that it named, if any.
func (s *Steering) Sent(now time.Duration, zone string, read *lane.Read) {
	if r := s.meet(now, read); r != nil {
		r.zone, r.cold, r.here, r.seenAt = zone, read.Cold(), true, now
		r.sending.bytes += int64(read.Bytes)
	}
}

// meet returns a read's reader, or nil if there is no room to remember another.
func (s *Steering) meet(now time.Duration, read *lane.Read) *reader {
	id := readerID{read.Partition, read.Consumer}
	if s.readers[id] == nil && len(s.readers) < maxReaders {
		s.readers[id] = &reader{readerID: id, seenAt: now}
	}
	return s.readers[id]
}

// Steer returns the relay to which a read should go instead, if that is ready for it, and then
// fills in the read's Start and End.
func (s *Steering) Steer(now time.Duration, zone string, read *lane.Read) (broker int32, steered bool) {
	r := s.readers[readerID{read.Partition, read.Consumer}]
	if relay := s.zoneRelays[zoneOf{read.Partition, zone}]; r == nil && relay != 0 {
		if r = s.meet(now, read); r != nil {
			r.relay = relay
		}
	}
	if r == nil || now < r.holdUpTo {
		return 0, false
	}
	a := s.appointments[r.appointment()]
	if a == nil || now >= a.trustedUpTo || !a.coverage.covers(read.LeaderEpoch, read.Offset) || !a.live && read.Offset >= a.coverage.first {
		return 0, false
	}
	r.here, r.stayRolls, r.seenAt, r.holdUpTo = false, 0, now, now+steerAgainAfter
	s.introduce(now, r)
	read.Start, read.End = a.coverage.Start, a.coverage.End
	return a.broker, true
}

func (r *reader) appointment() format.Appointment {
	return format.Appointment{Partition: r.partition, Relay: r.relay}
}

// polled takes a relay's report, and returns whether it is to be sent new batches.
func (s *Steering) polled(now time.Duration, relay format.NodeID, w want) (live bool) {
	a := s.appointments[format.Appointment{Partition: w.partition, Relay: relay}]
	if a == nil {
		return false
	}
	if a.trustedUpTo = 0; w.current {
		a.trustedUpTo = now + pollSilence
	}
	if w.reads > 0 {
		a.usedAt = now
	}
	a.coverage.first = w.first
	a.sending.bytes += w.sentBytes
	return a.live
}

// told notes what a relay is about to be sent.
func (s *Steering) told(relay format.NodeID, w want, u *update) {
	a := s.appointments[format.Appointment{Partition: w.partition, Relay: relay}]
	if a == nil {
		return
	}
	if a.coverage.Extent = u.extent; u.base != w.next {
		a.coverage.first = u.base
	}
	if !u.held || u.next < u.extent.End {
		a.trustedUpTo = 0
	}
}

// A Picture is the cluster as a Steering needs it.
type Picture struct {
	Self *format.Member
	// Others are the nodes that could relay, by id.
	Others []*format.Member
	// Holds reports whether this node owns a partition.
	Holds func(format.Partition) bool
	// OwnsAll says that no other node owns any.
	OwnsAll bool
}

// Roll takes what the node has sent since the last one, makes its decisions, and returns what to state.
func (s *Steering) Roll(now time.Duration, sentBytes int64, picture Picture) format.Reading {
	elapsed := max(now-s.rolledAt, RollInterval/2)
	s.rolledAt, s.sending.bytes = now, sentBytes
	s.sending.roll(elapsed)
	for _, a := range s.appointments {
		a.sending.roll(elapsed)
	}
	s.withdraw(now, picture)
	present := s.rollReaders(now, elapsed, picture)
	s.keepInZones(now, present, picture)
	s.keepLifelines(now, picture)
	s.spread(now, present, picture)
	s.zoneRelays = map[zoneOf]format.NodeID{}
	for id, a := range s.appointments {
		if key := (zoneOf{id.Partition, a.zone}); a.zone != "" {
			s.zoneRelays[key] = max(s.zoneRelays[key], id.Relay)
		}
	}

	reading := format.Reading{Relays: slices.SortedFunc(maps.Keys(s.appointments), format.Appointment.Compare)}
	// A trickle is not worth telling every node about.
	if s.busyBytes > 0 && s.sending.perSecond > s.busyBytes/8 {
		reading.Sending = s.sending.perSecond
	}
	return reading
}

// rollReaders returns those that are reading from this node, in a fixed order.
func (s *Steering) rollReaders(now, elapsed time.Duration, picture Picture) (present []*reader) {
	for id, r := range s.readers {
		r.sending.roll(elapsed)
		if r.here && r.relay != 0 {
			r.stayRolls++
		}
		if s.appointments[r.appointment()] == nil || r.stayRolls > maxStayRolls {
			r.relay, r.stayRolls = 0, 0
		}
		switch unseen := now - r.seenAt; {
		case unseen > rememberSteered || r.relay == 0 && unseen > rememberOthers || !picture.Holds(r.partition):
			delete(s.readers, id)
		case r.here:
			present, r.here = append(present, r), false
		}
	}
	slices.SortFunc(present, compareReaders)
	return present
}

func (s *Steering) assign(now time.Duration, r *reader, relay *format.Member) *appointment {
	r.relay = relay.ID
	a := s.appointments[r.appointment()]
	if a == nil {
		a = &appointment{broker: relay.Broker}
		s.appointments[r.appointment()] = a
	}
	a.live, a.usedAt = a.live || !r.cold, now
	return a
}
