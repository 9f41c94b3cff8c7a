package catalog

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/format"
)

// aclsPerRecord keeps a record small, and a change of many ACLs to few records.
const aclsPerRecord = 16

// recordsOf says what a change does to a snapshot, for the audit log. It leaves out what only shows where the change
// came in the chain, such as new ids and earlier values, so that a change which loses a race still fits its record.
// There is always one, so a new kind of change is recorded even before it has a case here.
func (s *Snapshot) recordsOf(c format.CatalogChange) []audit.Record {
	r, old := audit.Record{Resource: "topic", Name: c.Name}, &Topic{}
	if topic := s.Kept(c.Topic); topic != nil {
		r.Name, old = topic.Name, topic
	}
	partitions := int(c.FirstIndex) + len(c.Lanes)
	switch c.Action {
	case format.CreateTopic:
		r.Action, r.Details = "topic.create", settingsChanged(nil, fromStored(c.Overrides))
		r.Details["partitions"] = partitions
	case format.GrowTopic:
		r.Action, r.Details = "topic.grow", audit.Details{"partitions": partitions}
	case format.ConfigureTopic:
		r.Action, r.Details = "topic.configure", settingsChanged(old.Overrides, fromStored(c.Overrides))
	case format.DeleteTopic:
		r.Action = "topic.delete"
	case format.TrashTopic:
		r.Action, r.Details = "topic.delete", audit.Details{"id": int(c.Topic), "kept_ms": c.Stay.UntilMillis - c.Stay.FromMillis}
	case format.RestoreTopic:
		r.Action, r.Details = "topic.undelete", audit.Details{"id": int(c.Topic), "as": c.Name}
	case format.PurgeTopic:
		r.Action, r.Details = "topic.purge", audit.Details{"id": int(c.Topic), "cause": c.Cause}
	case format.ConfigureCluster:
		r = audit.Record{Action: "cluster.configure", Resource: "cluster", Details: settingsChanged(s.overrides, c.Overrides)}
	case format.RaiseVersion:
		r = audit.Record{Action: "cluster.upgrade", Resource: "cluster", Details: audit.Details{"write_version": int(c.Version)}}
		return append(accessRecords(c.Access), r)
	default:
		if records := accessRecords(c.Access); len(records) > 0 {
			return records
		}
		r = audit.Record{Action: "cluster.change", Resource: "cluster", Details: audit.Details{"kind": int(c.Action)}}
	}
	return []audit.Record{r}
}

// settingsChanged may show values, since only known settings are accepted and none is a secret.
func settingsChanged(old, now map[string]string) audit.Details {
	details, set, removed := audit.Details{}, audit.Details{}, []string{}
	for name, value := range now {
		if was, had := old[name]; !had || was != value {
			set[name], details["set"] = value, set
		}
	}
	for _, name := range slices.Sorted(maps.Keys(old)) {
		if _, kept := now[name]; !kept {
			removed = append(removed, name)
			details["removed"] = removed
		}
	}
	return details
}

func accessRecords(c format.AccessChange) []audit.Record {
	records := slices.Concat(
		userRecords("user.delete", c.Forgotten), userRecords("user.set", c.Stored),
		aclRecords("acl.delete", c.Revoked), aclRecords("acl.create", c.Granted), quotaRecords(c.Quotas))
	if s := c.Security; s != nil {
		records = append(records, audit.Record{Action: "cluster.security", Resource: "cluster", Details: audit.Details{
			"passwords": s.Passwords, "certificates": s.Certificates, "tokens": s.Tokens, "tls": s.TLS, "exact_subjects": s.ExactSubjects, "super_users": s.SuperUsers,
		}})
	}
	return records
}

var mechanismNames = map[int8]string{auth.SHA256: auth.ScramSHA256, auth.SHA512: auth.ScramSHA512}

// userRecords takes from each credential only its user and its mechanism.
func userRecords(action string, credentials []format.Credential) (records []audit.Record) {
	var mechanisms []string
	for i, c := range credentials {
		mechanisms = append(mechanisms, mechanismNames[c.Mechanism])
		if i+1 == len(credentials) || credentials[i+1].User != c.User {
			slices.Sort(mechanisms)
			records = append(records, audit.Record{Action: action, Resource: "user", Name: c.User, Details: audit.Details{"mechanisms": mechanisms}})
			mechanisms = nil
		}
	}
	return records
}

func aclRecords(action string, acls []format.ACL) (records []audit.Record) {
	word := func(s fmt.Stringer) string { return strings.ToLower(s.String()) }
	var listed []audit.Details
	for i, acl := range acls {
		listed = append(listed, audit.Details{
			"permission": word(acl.Permission), "operation": word(acl.Operation),
			"resource": word(acl.Resource), "pattern": word(acl.Pattern), "name": acl.Name, "host": acl.Host,
		})
		if i+1 == len(acls) || acls[i+1].Principal != acl.Principal || len(listed) == aclsPerRecord {
			records = append(records, audit.Record{Action: action, Resource: "principal", Name: acl.Principal, Details: audit.Details{"acls": listed}})
			listed = nil
		}
	}
	return records
}

// quotaRecords has one for each entity. It is named by the path that Kafka's documents use, in which a name is escaped as in a URL.
func quotaRecords(quotas []format.Quota) (records []audit.Record) {
	var before, after map[string]string
	for i, q := range quotas {
		if i == 0 || quotas[i-1].Entity != q.Entity {
			before, after = map[string]string{}, map[string]string{}
		}
		if q.Value == 0 {
			before[q.Key] = ""
		} else {
			after[q.Key] = strconv.FormatFloat(q.Value, 'f', -1, 64)
		}
		if i+1 == len(quotas) || quotas[i+1].Entity != q.Entity {
			name := strings.Join(slices.Concat(entityPath("users", q.Entity.User), entityPath("clients", q.Entity.ClientID)), "/")
			records = append(records, audit.Record{Action: "quota.configure", Resource: "quota", Name: name, Details: settingsChanged(before, after)})
		}
	}
	return records
}

func entityPath(kind string, name format.QuotaName) []string {
	switch name.Kind {
	case format.NameDefault:
		return []string{kind, "<default>"}
	case format.NameGiven:
		return []string{kind, url.PathEscape(name.Text)}
	}
	return nil
}
