package fitness

import (
	"slices"
	"time"

	"driftlog/internal/store"
)

// unfedAlone is how long a member may be out of touch with an owner that is well, while its mates are not.
const unfedAlone = 500 * time.Millisecond

// An owner whose best round trip to a peer takes reliefMargin has a queue on its link.
const reliefMargin = 2 * queueMargin

// A Seat is how things stand between a member and its owner.
type Seat struct {
	Taken bool
	// Fed says that its copy of the lane is current, and Stranded that it has tried in vain to pass appends on.
	Fed, Stranded bool
	// Owned says that the lane has an owner that clients could be sent to, and Held that this is beyond suspicion.
	Owned, Held bool
}

func crewOf(own Signs, neighbours []Neighbour) (crew Crew) {
	var appends []time.Duration
	for _, n := range neighbours {
		if n.Follows {
			crew.Members, crew.Unfed, appends = crew.Members+1, crew.Unfed+int64(oneIf(n.Unfed)), append(appends, n.Append)
		}
	}
	if appends = slices.DeleteFunc(append(appends, own.Append), func(d time.Duration) bool { return d == 0 }); len(appends) > 1 {
		crew.Append = median(appends)
	}
	return crew
}

// owner is not known while it is in doubt.
func (j *Judge) owner() (_ Neighbour, known bool) {
	i := slices.IndexFunc(j.company.Neighbours, func(n Neighbour) bool { return n.Leads })
	if i < 0 || !j.work.Seat.Held {
		return Neighbour{}, false
	}
	return j.company.Neighbours[i], true
}

// OwnerIsStrained reports whether the owner of this member's crew is late or full.
func (j *Judge) OwnerIsStrained() bool {
	owner, known := j.owner()
	return known && owner.Strained
}

// outpaced is the one kind of lateness that never makes a node slow. What a whole crew suffers is no part of it.
func (j *Judge) outpaced() bool {
	owner, known := j.owner()
	return known && !owner.Strained && j.signs.Late && j.window.busy
}

// observeSeat counts only the time that may be this member's fault. With no owner, or under a strained one, its clients
// would only go to the node that is least able to take them. Such an owner feeds its members unevenly, but does answer them.
func (j *Judge) observeSeat() {
	seat := j.work.Seat
	owner, known := j.owner()
	// The relief hides its cause, so it lasts while the trouble does. With any other cause it would only add to the member's work and the store's.
	j.relieves = j.work.Pressed && (j.relieves || !seat.Taken || known && owner.Link > reliefMargin)
	j.signs.Unfed = seat.Taken && (!seat.Fed || seat.Stranded)
	if alone := seat.Stranded && owner.Crew.Unfed == 1 && owner.Crew.Members > 1; !j.signs.Unfed || !seat.Owned || owner.Strained && !alone {
		j.unfed = 0
	} else {
		j.unfed += j.work.Awake
	}
	// A feed that was only cut may take seconds to come back, but then the store makes up for it.
	if known && j.unfed > 0 && owner.Crew.Unfed == 1 && owner.Crew.Members > 1 && j.work.Reading >= j.length(suspectLag) {
		j.window.starved = true
	}
}

// KeepsSeat reports whether maps that name this member are to go on doing so. An owner's signs
// lag behind its trouble, so a member is patient if there is any sign that the fault is not its own.
func (j *Judge) KeepsSeat() bool {
	if owner, known := j.owner(); !known || owner.Strained || owner.Crew.Unfed > 1 {
		return j.unfed < store.GiveUp.Plus
	}
	return j.unfed < unfedAlone && (j.unfed == 0 || !j.work.Seat.Stranded)
}
