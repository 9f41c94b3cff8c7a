package format

import (
	"math"
	"slices"
)

// A Quota is one of Kafka's client quotas. In a change, a Value of 0 removes it.
type Quota struct {
	Entity QuotaEntity
	Key    string
	Value  float64
}

// A QuotaEntity is the clients that a quota is for.
type QuotaEntity struct{ User, ClientID QuotaName }

// A QuotaName has a Text only if it is [NameGiven].
type QuotaName struct {
	Kind QuotaNameKind
	Text string
}

// A QuotaNameKind's number is stored.
type QuotaNameKind uint8

const (
	NameLeftOut QuotaNameKind = 0 // all of them together
	NameDefault QuotaNameKind = 1 // each that has no quota of its own
	NameGiven   QuotaNameKind = 2
)

// A Maker is a user who has made some of a topic's partitions.
type Maker struct {
	User       string
	Partitions int32
}

const quotasTag, makersTag = 20, 22

// taggedQuotas has a list for each ChangeAccess in turn.
func (s *CatalogSlot) taggedQuotas() tagged {
	return s.taggedForEach(quotasTag, func(c CatalogChange) bool { return c.Action == ChangeAccess },
		func(c CatalogChange) bool { return len(c.Access.Quotas) > 0 },
		func(e *Encoder, c *CatalogChange) { EncodeList(e, c.Access.Quotas, (*Encoder).quota) },
		func(d *Decoder, c *CatalogChange) { c.Access.Quotas = DecodeList(d, (*Decoder).quota) })
}

// taggedMakers has a name for each change that adds partitions.
func (s *CatalogSlot) taggedMakers() tagged {
	return s.taggedForEach(makersTag, func(c CatalogChange) bool { return len(c.Lanes) > 0 },
		func(c CatalogChange) bool { return c.Maker != "" },
		func(e *Encoder, c *CatalogChange) { e.Text(c.Maker) },
		func(d *Decoder, c *CatalogChange) { c.Maker = d.Text() })
}

func (s *CatalogSlot) taggedForEach(tag uint64, has, needs func(CatalogChange) bool, encode func(*Encoder, *CatalogChange), decode func(*Decoder, *CatalogChange)) tagged {
	each := func(do func(*CatalogChange)) {
		for i, c := range s.Changes {
			if has(c) {
				do(&s.Changes[i])
			}
		}
	}
	return tagged{
		tag, Quotas, slices.ContainsFunc(s.Changes, needs),
		func(e *Encoder) { each(func(c *CatalogChange) { encode(e, c) }) },
		func(d *Decoder) { each(func(c *CatalogChange) { decode(d, c) }) },
	}
}

// quotaFields is the most that a change adds to those two fields of its slot.
func (e *Encoder) quotaFields(c CatalogChange) {
	EncodeList(e, c.Access.Quotas, (*Encoder).quota)
	if e.Text(c.Maker); len(c.Access.Quotas) > 0 || c.Maker != "" {
		e.Uint(quotasTag)
		e.Len(MaxHeadBytes)
	}
}

// taggedMakers has a list for each topic in turn.
func (c *CatalogCheckpoint) taggedMakers() tagged {
	return tagged{
		makersTag, Quotas, slices.ContainsFunc(c.Topics, func(t CatalogTopic) bool { return len(t.Makers) > 0 }),
		func(e *Encoder) {
			for _, t := range c.Topics {
				EncodeList(e, t.Makers, (*Encoder).maker)
			}
		},
		func(d *Decoder) {
			for i := range c.Topics {
				c.Topics[i].Makers = DecodeList(d, (*Decoder).maker)
			}
		},
	}
}

func (e *Encoder) maker(m Maker) {
	e.Text(m.User)
	e.Uint(uint64(m.Partitions))
}

func (d *Decoder) maker() Maker { return Maker{d.Text(), d.Uint31()} }

func (e *Encoder) quota(q Quota) {
	for _, name := range []QuotaName{q.Entity.User, q.Entity.ClientID} {
		e.Uint(uint64(name.Kind))
		e.Text(name.Text)
	}
	e.Text(q.Key)
	e.Uint(math.Float64bits(q.Value))
}

func (d *Decoder) quota() Quota {
	return Quota{QuotaEntity{d.quotaName(), d.quotaName()}, d.Text(), math.Float64frombits(d.Uint())}
}

func (d *Decoder) quotaName() QuotaName {
	return QuotaName{QuotaNameKind(d.UintUpTo(uint64(NameGiven))), d.Text()}
}
