package fitness

import "time"

// When all its clients' machines stop answering a node, they are cut off from it, or else they have died. It leaves the maps
// at once only if requests still come to a neighbour, so a failure on the clients' side moves nothing.

// justNow is less than a roll call takes, by more than the time between two pings. So a request that a ping has told of since then came after the silence began.
const justNow = 200 * time.Millisecond

// A RollCall is what the kernel says of the machines whose clients have been served here, while no request comes.
type RollCall struct {
	// Silent is how many have stopped answering together. It is 0 if any other may still answer, or if they have only one client.
	Silent int
	// Answered says that one which had stopped has just been heard again.
	Answered bool
}

type unheard struct {
	// machines is [RollCall.Silent], unless a client has come in spite of them.
	machines int
	// since is when the roll call began to find that. here and elsewhere are the last request to this node, and to a neighbour.
	since, here, elsewhere moment
}

func (u *unheard) observe(news Clients, now time.Duration) {
	if news.Requested || news.Asked || news.Reached {
		u.here.mark(now)
	}
	if u.machines = 0; u.since.lasts(news.Silent > 0, 0, now) && !u.here.after(u.since.at-justNow) {
		u.machines = news.Silent
	}
}

// several reports whether it is more than one machine's failure could explain.
func (u *unheard) several() bool { return u.machines > 1 }

// showsCut holds once for each silence. A lone machine only hastens what its clients would bring about by staying away.
func (u *unheard) showsCut(expected bool, leftAt, now time.Duration) bool {
	return (u.several() || u.machines > 0 && expected) && u.since.after(max(leftAt, now-missedAfter)) && u.elsewhere.within(justNow, now)
}

// Pinged takes a neighbour's referrals, with its broker id and this node's. That it names itself sends no client here, even if the two share a bit.
func (j *Judge) Pinged(r Referrals, from, to int32) {
	if r != (Referrals{}) {
		j.visits.unheard.elsewhere.mark(j.now)
	}
	r.Named = r.Named&^(1<<(from%64)) | r.Sent
	j.Referred(r, to)
}
