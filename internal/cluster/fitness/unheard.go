package fitness

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// When all its clients' machines stop answering a node, they are cut off from it, or else they have failed themselves. It leaves the maps
// at once only if one of those very machines keeps sending requests to a neighbour meanwhile, which only a producer id can show. One whose own network blinks does not.

const (
	// A roll call finds a machine silent once it has owed an answer for two glimpses. It must be heard elsewhere in both, and in the next.
	glimpse  = 200 * time.Millisecond
	glimpses = 3
)

// Machines is a list of clients' machines as it is sent, each a [MachineHash].
type Machines string

const hashBytes = 4

// MachineHash stands for a machine by its address and one of its producer ids. Machines behind a NAT share the address, and may share a client.id. It is never 0.
func MachineHash(host string, producerID int64) uint32 {
	return max(1, crc32.ChecksumIEEE(binary.BigEndian.AppendUint64([]byte(host), uint64(producerID))))
}

// Add takes results of [MachineHash].
func (m *Machines) Add(hashes ...uint32) {
	list := []byte(*m)
	for _, hash := range hashes {
		list = binary.BigEndian.AppendUint32(list, hash)
	}
	*m = Machines(list)
}

func (m Machines) overlaps(other Machines) bool {
	for ; len(m) >= hashBytes; m = m[hashBytes:] {
		for rest := other; len(rest) >= hashBytes; rest = rest[hashBytes:] {
			if m[:hashBytes] == rest[:hashBytes] {
				return true
			}
		}
	}
	return false
}

// A RollCall is what the kernel says of the machines whose clients have been served here, while no request comes.
type RollCall struct {
	// Silent is how many have stopped answering together, and Missed are those, once for each silent producer that has an id. There are none if any other may still answer, or if they have only one client.
	Silent int
	Missed Machines
	// Answered says that one which had stopped has just been heard again.
	Answered bool
}

// A hearsay is the machines that a neighbour has just had requests from.
type hearsay struct {
	Machines
	at time.Duration
}

type unheard struct {
	// cut is how many machines are known to be cut off.
	cut int
	// since is when the roll call began to find some silent, and here is the last request to this node.
	since, here moment
	elsewhere   []hearsay // oldest first
}

// HeardElsewhere takes a neighbour's [Clients.Heard].
func (j *Judge) HeardElsewhere(machines Machines) {
	u := &j.visits.unheard
	u.elsewhere = append(u.elsewhere, hearsay{machines, j.now})
}

func (u *unheard) observe(news Clients, now time.Duration) {
	if news.Heard != "" || news.Asked || news.Reached {
		u.here.mark(now)
	}
	if !u.since.lasts(news.Silent > 0, 0, now) || u.here.after(u.since.at-glimpse) {
		u.cut = 0
	} else if u.cut > 0 || u.heardThroughout(news.Missed) {
		u.cut = news.Silent
	}
	u.elsewhere = slices.DeleteFunc(u.elsewhere, func(h hearsay) bool { return now-h.at > glimpses*glimpse })
}

func (u *unheard) heardThroughout(missed Machines) bool {
	for i := range time.Duration(glimpses) {
		from := u.since.at - i*glimpse
		if !slices.ContainsFunc(u.elsewhere, func(h hearsay) bool { return from <= h.at && h.at < from+glimpse && h.overlaps(missed) }) {
			return false
		}
	}
	return true
}

// several reports whether more than one machine is cut off.
func (u *unheard) several() bool { return u.cut > 1 }

// showsCut holds once for each silence. A lone machine only hastens what its clients would bring about by staying away.
func (u *unheard) showsCut(expected bool, leftAt time.Duration) bool {
	return (u.several() || u.cut > 0 && expected) && u.since.after(leftAt)
}
