// Package quota has Kafka's client quotas. A [Table] is those that are set, and says which applies to a client.
// A node's [Accounts] have what clients have used, and each connection's [Meter] says how long that must wait.
//
// A rate holds at each node by itself, as it does at each of Kafka's brokers. See journal/quotas.md.
//
// A quota delays, and refuses nothing. The next request of a connection that has overdrawn one stays unread, with no memory and
// no place in the queue of appends.
package quota

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"driftlog/internal/format"
)

// A Key is what a quota limits.
type Key uint8

const (
	ProducerBytes Key = iota
	ConsumerBytes
	RequestPercentage
	ProducerIDs
	// Those before are rates. These are for a user as a whole.
	Connections
	Partitions

	rates = Connections
)

// Keys are the names of the keys. The first three are Kafka's.
var Keys = [...]string{"producer_byte_rate", "consumer_byte_rate", "request_percentage", "producer_id_rate", "max_connections", "max_partitions"}

// ControllerMutationRate is Kafka's fourth key, which is not supported.
const ControllerMutationRate = "controller_mutation_rate"

func (k Key) String() string { return Keys[k] }

// These bound what every node keeps in memory.
const MaxEntities, MaxNameBytes = 50_000, 1024

// Anonymous is every client's user while authentication is off.
const Anonymous = "ANONYMOUS"

// A Table never changes. A nil one has no quotas.
type Table struct {
	values map[format.QuotaEntity]values
	users  map[string]bool // those that an entity names
	bytes  int
}

// values has 0 for a key that is not set.
type values [len(Keys)]float64

// CheckRemoval says what is wrong with a quota, whatever its value.
func CheckRemoval(q format.Quota) error {
	user, client := q.Entity.User, q.Entity.ClientID
	switch {
	case !slices.Contains(Keys[:], q.Key):
		return errors.New("that quota is not supported: use one of " + strings.Join(Keys[:], ", "))
	case q.Entity == format.QuotaEntity{}:
		return errors.New("a quota is for a user, a client id, or both")
	case user.Kind == format.NameGiven && user.Text == "":
		return errors.New("a user's name cannot be empty")
	case max(len(user.Text), len(client.Text)) > MaxNameBytes:
		return fmt.Errorf("a name may have %d bytes", MaxNameBytes)
	}
	return nil
}

// Check says why a quota cannot be set.
func Check(q format.Quota) error {
	if err := CheckRemoval(q); err != nil {
		return err
	}
	switch key := keyOf(q); {
	case !(q.Value > 0 && q.Value <= math.MaxInt64):
		return fmt.Errorf("%s must be above 0, and at most 2^63", key)
	case key != RequestPercentage && key != ProducerIDs && q.Value != math.Trunc(q.Value):
		return fmt.Errorf("%s must be a whole number", key)
	case key >= rates && q.Entity.ClientID.Kind != format.NameLeftOut:
		return fmt.Errorf("%s is for a user, and not for a client id", key)
	}
	return nil
}

func keyOf(q format.Quota) Key { return Key(slices.Index(Keys[:], q.Key)) }

// With returns the table after some changes. It is the same pointer if there are none.
func (t *Table) With(changes []format.Quota) (*Table, error) {
	if len(changes) == 0 {
		return t, nil
	}
	next := &Table{values: map[format.QuotaEntity]values{}, users: map[string]bool{}}
	if t != nil {
		next.values = maps.Clone(t.values)
	}
	for _, q := range changes {
		check := Check
		if q.Value == 0 {
			check = CheckRemoval
		}
		if err := check(q); err != nil {
			return nil, err
		}
		v := next.values[q.Entity]
		if v[keyOf(q)] = q.Value; v == (values{}) {
			delete(next.values, q.Entity)
		} else {
			next.values[q.Entity] = v
		}
	}
	if len(next.values) == 0 {
		return nil, nil
	}
	const quotaBytes = 96
	for q := range next.Each {
		next.bytes += quotaBytes + len(q.Entity.User.Text) + len(q.Entity.ClientID.Text)
		next.users[q.Entity.User.Text] = true
	}
	return next, nil
}

// Bytes is about the memory that the table takes.
func (t *Table) Bytes() int { return cmp.Or(t, &Table{}).bytes }

// Entities is how many have a quota.
func (t *Table) Entities() int { return len(cmp.Or(t, &Table{}).values) }

// Has reports whether an entity has a quota of its own.
func (t *Table) Has(e format.QuotaEntity) bool { return t != nil && t.values[e] != values{} }

// Holds reports whether a sound change would leave the table as it is.
func (t *Table) Holds(q format.Quota) bool {
	return cmp.Or(t, &Table{}).values[q.Entity][keyOf(q)] == q.Value
}

// Each yields the quotas, with an entity's together, and the entities in no order.
func (t *Table) Each(yield func(format.Quota) bool) {
	for entity, values := range cmp.Or(t, &Table{}).values {
		for key, value := range values {
			if value != 0 && !yield(format.Quota{Entity: entity, Key: Keys[key], Value: value}) {
				return
			}
		}
	}
}

// Compare orders quotas by user, client id and key.
func Compare(a, b format.Quota) int {
	names := func(a, b format.QuotaName) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text))
	}
	return cmp.Or(names(a.Entity.User, b.Entity.User), names(a.Entity.ClientID, b.Entity.ClientID), cmp.Compare(a.Key, b.Key))
}

// Spelling is the name to look a user up by. A certificate's subject may have another spelling, which counts if only that has quotas.
func (t *Table) Spelling(user, other string) string {
	if other != "" && t != nil && t.users[other] && !t.users[user] {
		return other
	}
	return user
}

// Find returns the quota that applies to a client, by Kafka's order of precedence, and the entity that has it. It is 0 if none does.
func (t *Table) Find(key Key, user, clientID string) (float64, format.QuotaEntity) {
	if t == nil {
		return 0, format.QuotaEntity{}
	}
	for _, u := range candidates(user) {
		for _, c := range candidates(clientID) {
			entity := format.QuotaEntity{User: u, ClientID: c}
			if value := t.values[entity][key]; value != 0 {
				return value, entity
			}
		}
	}
	return 0, format.QuotaEntity{}
}

func candidates(name string) [3]format.QuotaName {
	return [...]format.QuotaName{{Kind: format.NameGiven, Text: name}, {Kind: format.NameDefault}, {Kind: format.NameLeftOut}}
}

// Limit is Find for a key that counts what a user has.
func (t *Table) Limit(key Key, user string) (limit int, set bool) {
	value, _ := t.Find(key, user, "")
	return int(min(value, math.MaxInt32)), value != 0
}
