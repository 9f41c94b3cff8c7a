package store

import (
	"slices"
	"sort"
	"time"
)

const (
	// putSamples is enough to show a tail of one put in 400, and is some seconds of a busy lane.
	putSamples = 1024
	// A profile is drawn after firstProfile answers, at each doubling of that, and then after every profileEvery.
	firstProfile, profileEvery = 32, 256
	// A copy's worth is measured on at least minCopied flushes. Once so few have copies, the last measure stands for
	// worthMemory answers. Then copies count as independent again, so that they are tried again.
	minCopied, worthMemory = 16, 8 * putSamples
)

// A PutProfile is what a node has lately measured of its flushes. It never changes.
type PutProfile struct {
	// Took is how long single puts took to be answered, in rising order. It is not empty.
	Took []time.Duration
	// CopyWorth is 1 if each copy of a put is one more independent chance of a quick answer. It is 0 if copies are
	// answered no sooner than one put, whether the store delays them together or refuses all but the first.
	CopyWorth float64
}

// Slower is the share of single puts that took longer than d.
func (p *PutProfile) Slower(d time.Duration) float64 {
	quicker := sort.Search(len(p.Took), func(i int) bool { return p.Took[i] > d })
	return 1 - float64(quicker)/float64(len(p.Took))
}

// A PutMeter draws a [PutProfile] from the answers to flushes. The zero PutMeter is ready for use.
type PutMeter struct {
	took    [putSamples]time.Duration
	answers int
	// copied are the flushes with copies that were won while the answers in took came.
	copied     []copiedFlush
	measuredAt int
	profile    *PutProfile
}

type copiedFlush struct {
	twins int
	took  time.Duration
	at    int // in answers
}

// Profile is nil until there have been enough answers.
func (m *PutMeter) Profile() *PutProfile { return m.profile }

// Answered takes the time of one put that was won or found its key taken, even if its flush had been decided by then.
func (m *PutMeter) Answered(took time.Duration) {
	m.took[m.answers%putSamples] = took
	m.answers++
	if n := m.answers; n%profileEvery == 0 || n >= firstProfile && n&(n-1) == 0 {
		m.draw()
	}
}

// Won takes the time of a flush whose put left together with so many twins.
func (m *PutMeter) Won(twins int, took time.Duration) {
	if twins > 0 && len(m.copied) < putSamples+profileEvery {
		m.copied = append(m.copied, copiedFlush{twins, took, m.answers})
	}
}

func (m *PutMeter) draw() {
	p := &PutProfile{Took: slices.Clone(m.took[:min(m.answers, putSamples)]), CopyWorth: 1}
	slices.Sort(p.Took)
	m.copied = slices.DeleteFunc(m.copied, func(f copiedFlush) bool { return f.at < m.answers-putSamples })
	if len(m.copied) >= minCopied {
		p.CopyWorth, m.measuredAt = m.worth(p), m.answers
	} else if m.profile != nil && m.answers-m.measuredAt < worthMemory {
		p.CopyWorth = m.profile.CopyWorth
	}
	m.profile = p
}

// worth goes by ranks, so it needs no shape for the latencies: on average, the quickest of n independent
// puts is slower than 1/(n+1) of all puts.
func (m *PutMeter) worth(p *PutProfile) float64 {
	var beatenBy, twins float64
	for _, f := range m.copied {
		beatenBy += 1 - (p.Slower(f.took)+p.Slower(f.took-1))/2
		twins += float64(f.twins)
	}
	flushes := float64(len(m.copied))
	independent := flushes/beatenBy - 1
	return min(max((independent-1)/(twins/flushes), 0), 1)
}
