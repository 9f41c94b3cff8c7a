package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

const hasty, patient = time.Second, 10 * time.Second

// turnTime is how long a line takes over one request.
const turnTime = 10 * time.Millisecond

// A line is a gate of one processor and many clients, with a clock that the test moves.
type line struct {
	*Gate
	now time.Duration
}

func newLine() *line {
	l := &line{now: 1}
	l.Gate = NewGate(func() time.Duration { return l.now }, nil, 1)
	l.SetConnections(10_000)
	return l
}

func (l *line) fill(backlog time.Duration) {
	for l.Waiting() < int(backlog/turnTime) {
		l.Enqueue(&Place{Bytes: sliceWork, Patience: time.Hour})
	}
}

// keepQueue runs the gate for a while, and has requests come as fast as keeps up a backlog. It returns the longest throttle times meanwhile.
func (l *line) keepQueue(backlog, lasting time.Duration) (ofHasty, ofPatient time.Duration) {
	for range lasting / turnTime {
		if backlog > 0 {
			l.fill(backlog + turnTime)
		}
		l.now += turnTime
		l.Refill()
		l.Admit()
		ofHasty, ofPatient = max(ofHasty, l.throttleOf(hasty)), max(ofPatient, l.throttleOf(patient))
	}
	return ofHasty, ofPatient
}

func (l *line) hangUp() { l.GivenUp(func(*Place) bool { return true }) }

// throttleOf is the most that may be drawn.
func (l *line) throttleOf(patience time.Duration) time.Duration {
	return l.ThrottleTime(Reply{Bytes: sliceWork, Patience: patience}, func(below time.Duration) time.Duration { return below - 1 })
}

func TestOnlyAClientThatTheQueueCouldTimeOutIsThrottled(t *testing.T) {
	l := newLine()
	if got, _ := l.keepQueue(hasty/4, time.Minute); got != 0 {
		t.Errorf("a short queue brings a throttle of %v", got)
	}
	if ofHasty, ofPatient := l.keepQueue(hasty, time.Minute); ofHasty < hasty || ofPatient != 0 {
		t.Errorf("a second's queue: a hasty client waits %v, and a patient one %v", ofHasty, ofPatient)
	}
}

func TestThrottleFollowsALastingQueueAmongManyClients(t *testing.T) {
	few := newLine()
	few.SetConnections(10)
	if got, _ := few.keepQueue(patient, time.Minute); got > 10*time.Millisecond {
		t.Errorf("a few clients are asked to wait %v", got)
	}
	if got, _ := newLine().keepQueue(patient, 100*time.Millisecond); got != 0 {
		t.Errorf("a moment's queue brings a throttle of %v", got)
	}
	l := newLine()
	if got, _ := l.keepQueue(hasty, time.Second); got < hasty {
		t.Errorf("after a second, the throttle of %v is shorter than the queue", got)
	}
	if got, _ := l.keepQueue(2*hasty, time.Minute); got != MaxThrottle || l.ThrottleLeft() != MaxThrottle {
		t.Errorf("after a minute it is %v, and %v is left", got, l.ThrottleLeft())
	}
	if small := l.ThrottleTime(Reply{Bytes: 1000, Patience: hasty}, rand.N); small == 0 || small > MaxThrottle/20 {
		t.Errorf("a client that sends far less than the others waits %v", small)
	}
	if l.keepQueue(0, 2*hasty); l.Waiting() != 0 || l.throttleOf(hasty) != 0 {
		t.Errorf("with %d in the queue, a client is asked to wait %v", l.Waiting(), l.throttleOf(hasty))
	}
	for range 40 {
		l.fill(100 * time.Millisecond)
		if got, _ := l.keepQueue(0, 300*time.Millisecond); got != 0 {
			t.Fatalf("a node that is only busy still asks for %v", got)
		}
	}
	if l.ThrottleLeft() != 0 || l.throttle.queued != 0 {
		t.Errorf("long after the queue, %v of the throttle is left, and %d of work", l.ThrottleLeft(), l.throttle.queued)
	}
}

func TestAPauseBringsNoThrottle(t *testing.T) {
	l := newLine()
	l.keepQueue(hasty/4, time.Minute)
	l.now += time.Minute
	if l.GivenUp(func(*Place) bool { return false }); l.throttleOf(hasty) != 0 {
		t.Errorf("on waking it is %v", l.throttleOf(hasty))
	}
	if got, _ := l.keepQueue(hasty/4, time.Minute); got != 0 {
		t.Errorf("afterwards it is %v", got)
	}
}

func TestAPatientClientGetsAThrottleInAFloodButNotAfterATakeover(t *testing.T) {
	l := newLine()
	for range 3 {
		ofHasty, during := l.keepQueue(2*time.Second, time.Second)
		if _, after := l.keepQueue(0, 5*time.Second); ofHasty == 0 || during+after > 0 {
			t.Fatalf("a takeover's backlog: a hasty client waits %v; a patient one %v, and afterwards %v", ofHasty, during, after)
		}
	}
	if _, got := l.keepQueue(patient, patient); got == 0 {
		t.Error("it gets none in a flood")
	}
	l.hangUp()
	l.keepQueue(0, 3*time.Second/2)
	if _, got := l.keepQueue(patient, time.Second/4); got == 0 {
		t.Error("it gets none after a lull in the flood")
	}
}

func TestAPatientClientIsAskedToWaitNoLongerThanTheQueueTakes(t *testing.T) {
	for _, backlog := range []time.Duration{0, 100 * time.Millisecond, patient / 2, patient, 2 * patient} {
		l := newLine()
		if _, got := l.keepQueue(backlog, time.Minute); got > backlog {
			t.Errorf("a queue of %v brings a throttle of %v", backlog, got)
		}
		for l.Waiting() > 0 {
			if _, got := l.keepQueue(0, turnTime); got > time.Duration(l.Waiting())*turnTime {
				t.Fatalf("with %d left of a queue of %v, a client is paused for %v", l.Waiting(), backlog, got)
			}
		}
	}
}

func TestPatientClientsGetLittleThrottleFromABacklogThatTheyOutwait(t *testing.T) {
	if _, got := newLine().keepQueue(patient, patient*3/4); got == 0 || got > time.Second {
		t.Errorf("they wait for %v", got)
	}
}

func TestABriefRushBringsOnlyABriefThrottle(t *testing.T) {
	const backlog = 2 * time.Second
	l := newLine()
	l.keepQueue(hasty/10, time.Minute)
	l.fill(backlog)
	if got, _ := l.keepQueue(0, backlog); got == 0 || got > 2*backlog {
		t.Errorf("a hasty client waits for %v", got)
	}
}

func TestAPauseIsTheLeastThrottleTime(t *testing.T) {
	l := newLine()
	for range 2 {
		if got := l.ThrottleTime(Reply{Patience: hasty, Pause: time.Minute}, rand.N); got != time.Minute {
			t.Errorf("with a queue of %v it is %v", l.QueueTime(), got)
		}
		l.keepQueue(hasty, time.Minute)
	}
}
