package lane

import (
	"cmp"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// Keep commits upkeep, over several segments if one cannot hold it. A new owner may then find only
// the first of its records. It writes a segment even if there are none.
func (o *Owner) Keep(u format.Upkeep, done func(error)) {
	if !o.Accepting() {
		o.Answer(chain.Tell(done, ErrNotOwner))
		return
	}
	shares, err := u.Divide(o.limits.Bounds.HeadRoom())
	if err != nil {
		o.Answer(chain.Tell(done, err))
		return
	}
	for _, share := range shares {
		o.keep(share)
		o.bequeathMoved(share)
	}
	o.Await(chain.Tell(done, nil))
}

func (o *Owner) keep(u format.Upkeep) {
	headBytes := u.HeadBytes()
	_ = o.makeRoom(headBytes, 0) // Divide has seen that it fits
	if o.draft.headBytes += headBytes; o.draft.upkeep == nil {
		o.draft.upkeep = &format.Upkeep{}
	}
	draft := o.draft.upkeep
	draft.Packs, draft.SetAside = append(draft.Packs, u.Packs...), append(draft.SetAside, u.SetAside...)
	for _, notice := range u.Bases {
		if !o.frozen[notice.Partition] { // or this lane would delete packs that the release's base still names
			draft.Bases = append(draft.Bases, notice)
		}
	}
	for _, trim := range u.Trims {
		if !o.frozen[trim.Partition] { // or its release would carry a start that is out of date
			draft.Trims = append(draft.Trims, trim)
		}
	}
	for _, notice := range u.Spills {
		if c := o.cursor(notice.Partition); c != nil { // nor may its spills change
			draft.Spills, c.spilling = append(draft.Spills, notice), max(c.spilling, notice.Below())
		}
	}
	draft.LetGo, draft.Adoptions = append(draft.LetGo, u.LetGo...), append(draft.Adoptions, u.Adoptions...)
	draft.Copies = append(draft.Copies, u.Copies...)
	draft.Finished, draft.Release = cmp.Or(u.Finished, draft.Finished), cmp.Or(u.Release, draft.Release)
	draft.Raise = draft.Raise || u.Raise
	if u.Swept {
		draft.Swept, draft.SweptTo = true, u.SweptTo
	}
}
