package archive

import "driftlog/internal/format"

// That a chunk has the right offsets says nothing. The bucket may have other events at those offsets: in a log that has since been
// cleaned, in another version of the base, or in a pack that a recovery has kept for a neighbour. So a cursor takes a chunk only
// where [cursor.leadsTo] allows it, and serves it only from that offset on, and only while its base is of the same version.

// An offer is a partition's section in a pack that some cursor is reading, perhaps of another partition or with another root.
type offer struct {
	pack format.PackID
	end  int64
	// ofLog says that the pack is no base's.
	ofLog bool
}

func offerOf(chunks []format.Ref, ofLog bool) offer {
	last := chunks[len(chunks)-1]
	return offer{last.Pack, last.End, ofLog}
}

// leadsTo reports whether a section that has the cursor's frontier has, from there to its end, the batches that the cursor's root leads to.
//
// A page need not be read to tell. Between two recoveries an offset of the log has one batch, in whichever pack, so a
// section that was written in the same span as the page agrees with it. Past the page's end, it may have been cut.
func (c *cursor) leadsTo(o offer) bool {
	ref := c.section
	if c.frontier >= ref.End {
		refs := after(c.rootRefs(), c.frontier)
		if len(refs) == 0 {
			return false
		}
		ref = refs[0]
	}
	if ref.Level == format.SectionLevel {
		return ref.Pack == o.pack
	}
	return o.ofLog && o.end <= ref.End && o.pack.Epoch/format.RecoveryEpochs == ref.Pack.Epoch/format.RecoveryEpochs
}

// rootRefs are the base's or the log's, whichever has the frontier.
func (c *cursor) rootRefs() []format.Ref {
	if c.frontier < c.root.CleanTo() {
		return c.root.Base.Refs
	}
	return c.root.Refs
}
