package fitness

import (
	"testing"
	"time"
)

// A member has an owner, and two mates that are on time.
type member struct {
	Judge
	work  Work
	owner Signs
	link  time.Duration
}

func newMember() *member {
	m := &member{owner: sound, link: time.Millisecond}
	m.owner.Crew = Crew{Members: 3, Append: usualPut}
	m.work = Work{Awake: tick, Store: soundStore, Seat: Seat{Taken: true, Fed: true, Owned: true, Held: true}, Clients: Clients{AppendTook: usualPut}}
	return m
}

// after lets two windows pass, in which it has half of its processors' time.
func (m *member) after() Verdict {
	for end := m.now + 2*delayWindow; m.now < end; {
		m.Echoed(1, m.link)
		m.work.Computed += tick / 2
		m.Tick(m.now+tick, m.work, Company{Nodes: 4, Neighbours: []Neighbour{{Signs: m.owner, Owns: true, Leads: true}, {Signs: sound}, {Signs: sound}}})
	}
	return m.Verdict()
}

func TestOnlyABusyMemberThatIsLateAloneIsOutpaced(t *testing.T) {
	m := newMember()
	if m.link = 2 * queueMargin; m.after().Outpaced {
		t.Error("it is busy, but on time")
	}
	if m.work.Clients.AppendTook = 5 * usualPut; !m.after().Outpaced {
		t.Error("it is busy and late, and its mates are not")
	}
	if m.owner.Crew.Append = 5 * usualPut; m.after().Outpaced {
		t.Error("its mates are as late")
	}
	if m.owner.Crew.Append, m.owner.Strained = usualPut, true; m.after().Outpaced {
		t.Error("its owner is strained")
	}
}

func TestAMemberWhoseAppendsAloneQueueForItsProcessorsIsOutpacedAndNotSlow(t *testing.T) {
	m := newMember()
	m.work.Queued = time.Minute
	for range 30 {
		if v := m.after(); !v.Outpaced || m.InDoubt() {
			t.Fatalf("after %v: %+v", m.now, v)
		}
	}
	if m.owner.Crew.Append = usualPut + delayWindow; m.after().Outpaced {
		t.Error("its mates have queues too")
	}
}

func TestAMemberDoesWithoutBodiesOnlyToRelieveItsOwnersLink(t *testing.T) {
	m := newMember()
	if m.work.Pressed = true; m.after().Relieves {
		t.Error("its owner's link has no queue")
	}
	if m.owner.Link = 2 * linkMargin; !m.after().Relieves {
		t.Error("its owner's link has a queue")
	}
	if m.owner.Link = time.Millisecond; !m.after().Relieves {
		t.Error("it stopped as soon as that helped")
	}
	if m.work.Pressed = false; m.after().Relieves {
		t.Error("its appends are on time again")
	}
}
