package auth

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/quota"
)

// These are Kafka's types of entity. No quota can be set for an address.
const UserEntity, ClientIDEntity, addressEntity = "user", "client-id", "ip"

// Quotas is the same pointer until they change, and nil while there are none.
func (p *Policy) Quotas() *quota.Table { return p.quotas }

func badQuota(reason string) error { return Refusal{kerr.InvalidRequest, reason} }

func (d *draft) alterQuotas(req *kmsg.AlterClientQuotasRequest) kmsg.Response {
	resp, table := kmsg.NewPtrAlterClientQuotasResponse(), d.policy.quotas
	mentions, entities := map[format.QuotaEntity]int{}, table.Entities()
	for _, entry := range req.Entries {
		entity, _ := EntityOf(entry.Entity)
		mentions[entity]++
	}
	for _, entry := range req.Entries {
		entity, badEntity := EntityOf(entry.Entity)
		changes, badOps := quotasOf(entity, entry.Ops)
		isNew := !table.Has(entity) && slices.ContainsFunc(changes, func(q format.Quota) bool { return q.Value != 0 })
		err := cmp.Or(d.refusal, badEntity, badOps)
		switch {
		case err != nil:
		case mentions[entity] > 1:
			err = badQuota("the request names this entity more than once")
		case isNew && entities >= quota.MaxEntities:
			err = Refusal{kerr.PolicyViolation, fmt.Sprintf("a cluster may have quotas for %d entities", quota.MaxEntities)}
		case isNew:
			entities++
		}
		if err == nil && !req.ValidateOnly {
			d.change.Quotas = append(d.change.Quotas, slices.DeleteFunc(changes, table.Holds)...)
		}
		var result kmsg.AlterClientQuotasResponseEntry
		result.ErrorCode, result.ErrorMessage = outcome(err)
		for _, part := range entry.Entity {
			result.Entity = append(result.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: part.Type, Name: part.Name})
		}
		resp.Entries = append(resp.Entries, result)
	}
	return resp
}

// partOf returns nil for a type that no entity has.
func partOf(e *format.QuotaEntity, entityType string) *format.QuotaName {
	switch entityType {
	case UserEntity:
		return &e.User
	case ClientIDEntity:
		return &e.ClientID
	}
	return nil
}

// EntityOf reads an entity as Kafka's protocol has it.
func EntityOf(parts []kmsg.AlterClientQuotasRequestEntryEntity) (entity format.QuotaEntity, _ error) {
	for _, part := range parts {
		switch name := partOf(&entity, part.Type); {
		case part.Type == addressEntity:
			return format.QuotaEntity{}, badQuota("quotas by ip are not supported")
		case name == nil || name.Kind != format.NameLeftOut:
			return format.QuotaEntity{}, badQuota("a quota is for one user, one client-id, or one of each")
		case part.Name == nil:
			name.Kind = format.NameDefault
		default:
			name.Kind, name.Text = format.NameGiven, *part.Name
		}
	}
	return entity, nil
}

func quotasOf(entity format.QuotaEntity, ops []kmsg.AlterClientQuotasRequestEntryOp) (changes []format.Quota, _ error) {
	for _, op := range ops {
		q, check := format.Quota{Entity: entity, Key: op.Key, Value: op.Value}, quota.Check
		if op.Remove && op.Key == quota.ControllerMutationRate {
			continue // it cannot have been set, and operators name all of Kafka's keys
		} else if op.Remove {
			q.Value, check = 0, quota.CheckRemoval
		}
		if err := check(q); err != nil {
			return nil, badQuota(err.Error())
		}
		if slices.ContainsFunc(changes, func(earlier format.Quota) bool { return earlier.Key == q.Key }) {
			return nil, badQuota("the request has " + q.Key + " more than once")
		}
		changes = append(changes, q)
	}
	return changes, nil
}

func (d *draft) describeQuotas(req *kmsg.DescribeClientQuotasRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeClientQuotasResponse()
	if resp.ErrorCode, resp.ErrorMessage = outcome(cmp.Or(d.refusal, checkQuotaFilter(req))); resp.ErrorCode != 0 {
		return resp
	}
	resp.Entries = []kmsg.DescribeClientQuotasResponseEntry{}
	found := d.policy.quotasMatching(req)
	slices.SortFunc(found, quota.Compare)
	for i, q := range found {
		if i == 0 || found[i-1].Entity != q.Entity {
			resp.Entries = append(resp.Entries, kmsg.DescribeClientQuotasResponseEntry{Entity: describeEntity(q.Entity)})
		}
		last := &resp.Entries[len(resp.Entries)-1]
		last.Values = append(last.Values, kmsg.DescribeClientQuotasResponseEntryValue{Key: q.Key, Value: q.Value})
	}
	return resp
}

func describeEntity(entity format.QuotaEntity) (parts []kmsg.DescribeClientQuotasResponseEntryEntity) {
	for _, entityType := range []string{UserEntity, ClientIDEntity} {
		switch name := partOf(&entity, entityType); name.Kind {
		case format.NameDefault:
			parts = append(parts, kmsg.DescribeClientQuotasResponseEntryEntity{Type: entityType})
		case format.NameGiven:
			parts = append(parts, kmsg.DescribeClientQuotasResponseEntryEntity{Type: entityType, Name: &name.Text})
		}
	}
	return parts
}

func checkQuotaFilter(req *kmsg.DescribeClientQuotasRequest) error {
	seen := map[string]bool{}
	for _, c := range req.Components {
		switch {
		case c.EntityType != UserEntity && c.EntityType != ClientIDEntity && c.EntityType != addressEntity:
			return Refusal{kerr.UnsupportedVersion, "an entity's type is user, client-id or ip"}
		case seen[c.EntityType]:
			return badQuota("the filter has " + c.EntityType + " more than once")
		case c.EntityType == addressEntity && len(req.Components) > 1:
			return badQuota("a filter by ip can have nothing else")
		case c.MatchType < kmsg.QuotasMatchTypeExact || c.MatchType > kmsg.QuotasMatchTypeAny:
			return badQuota("a filter matches one name, the default or any name")
		case (c.MatchType == kmsg.QuotasMatchTypeExact) != (c.Match != nil):
			return badQuota("a filter has a name if it matches exactly, and only then")
		}
		seen[c.EntityType] = true
	}
	return nil
}

func (p *Policy) quotasMatching(req *kmsg.DescribeClientQuotasRequest) (found []format.Quota) {
	for q := range p.quotas.Each {
		if matchesEntity(req, q.Entity) {
			found = append(found, q)
		}
	}
	return found
}

func matchesEntity(req *kmsg.DescribeClientQuotasRequest, rest format.QuotaEntity) bool {
	for _, c := range req.Components {
		name := partOf(&rest, c.EntityType)
		switch {
		case name == nil, name.Kind == format.NameLeftOut,
			c.MatchType == kmsg.QuotasMatchTypeDefault && name.Kind != format.NameDefault,
			c.Match != nil && *name != format.QuotaName{Kind: format.NameGiven, Text: *c.Match}:
			return false
		}
		*name = format.QuotaName{}
	}
	return !req.Strict || rest == format.QuotaEntity{}
}
