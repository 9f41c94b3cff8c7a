package format

// An Age says that a section's events before End had been appended by a time, which is before their pack's [Pack.Stamp].
// Ages are hints: a build that skips them keeps those events for longer.
type Age struct{ End, Stamp int64 }

// taggedAges has those of each section, as differences from the one before.
func taggedAges(tag uint64, p *Pack) tagged {
	origin := func(i int) Age { return Age{p.Sections[i].Refs[0].Base, p.Stamp} }
	return taggedSome(tag, len(p.Sections), func(i int) bool { return len(p.Ages[p.Sections[i].Partition]) > 0 },
		func(e *Encoder, i int) {
			before := origin(i)
			EncodeList(e, p.Ages[p.Sections[i].Partition], func(e *Encoder, a Age) {
				e.Uint(uint64(a.End - before.End))
				e.Int(a.Stamp - before.Stamp)
				before = a
			})
		},
		func(d *Decoder, i int) {
			s := p.Sections[i]
			if len(s.Refs) == 0 {
				d.Fail("ages for the empty section of %v", s.Partition)
				return
			}
			if p.Ages == nil {
				p.Ages = map[Partition][]Age{}
			}
			before := origin(i)
			p.Ages[s.Partition] = DecodeList(d, func(d *Decoder) Age {
				a := Age{before.End + d.Uint62(), before.Stamp + d.Int()}
				if a.End <= before.End || a.End > s.Refs[len(s.Refs)-1].End {
					d.Fail("an age for offsets %d to %d of %v", before.End, a.End, s.Partition)
				}
				before = a
				return a
			})
		})
}

// A Date is what a segment's writer knew of the store's clock. It says how far the time that the store has for that object can be trusted.
type Date struct {
	// Millis is the store's time as of its last answer, or 0 if that was in doubt.
	Millis int64
	// BehindMillis is how far that clock may have been behind.
	BehindMillis int64
}

func (e *Encoder) date(d Date) {
	e.Int(d.Millis)
	e.Uint(uint64(d.BehindMillis))
}

func (d *Decoder) date() Date { return Date{d.Int(), d.Uint62()} }
