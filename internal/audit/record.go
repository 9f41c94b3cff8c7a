// Package audit keeps the record of who changed the cluster, and of who was turned away.
//
// The log is a chain of slots in the bucket, which any node or command extends by put-if-absent. Slots are never deleted, so
// one that is won is in the log for good, however late its writer is. A change is written twice: [Log.Begin] stores that it is
// attempted, and only then may it be made; [Attempt.End] stores how it ended. So a crash can leave an attempt with no
// outcome, but never a change with no record. What was refused is counted by [Log.Note], and written in summary, as are logins and reads by [Log.Count].
//
// A log that nobody writes or reads sends the store nothing. See journal/audit.md.
package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// The ways in which a request comes.
const (
	ViaKafka  = "kafka"
	ViaHTTP   = "http"
	ViaBucket = "bucket"
	ViaNode   = "node"
)

// ResetClientID is that of "driftlog group seek", whose commits are recorded whichever way they move.
const ResetClientID = "driftlog-group-seek"

// An Actor is who made a request, and from where.
type Actor struct {
	Principal string `json:"principal,omitempty"`
	Host      string `json:"host,omitempty"`
	ClientID  string `json:"client_id,omitempty"`
	Via       string `json:"via,omitempty"`
	// OtherPrincipal is another spelling of a certificate's, for whoever judges the change. It is not recorded.
	OtherPrincipal string `json:"-"`
}

type actorKey struct{}

// By returns a context whose changes are an actor's.
func By(ctx context.Context, actor Actor) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

// ActorOf is the zero Actor for work that no client's request is behind.
func ActorOf(ctx context.Context) Actor {
	actor, _ := ctx.Value(actorKey{}).(Actor)
	return actor
}

// An Outcome is how far a request came.
type Outcome string

const (
	Attempted Outcome = "attempted"
	Done      Outcome = "done"
	// Partial is for a change to several partitions or names, of which Details names those with an error.
	Partial Outcome = "partial"
	// Failed has had no effect, and will have none.
	Failed Outcome = "failed"
	// Unknown may have had its effect, or may yet.
	Unknown Outcome = "unknown"
	Denied  Outcome = "denied"
)

// Details are what a change consists of. Their values are numbers, booleans, strings, lists of strings, Details and lists of Details.
type Details map[string]any

// A Record is one event of the log, whose value is this in JSON. The Log fills in Time, ID, Writer and Count, and the Actor if that is zero.
type Record struct {
	Time time.Time `json:"time"`
	// ID is the same in an attempt and its outcome.
	ID      string  `json:"id,omitempty"`
	Action  string  `json:"action"`
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"reason,omitempty"`
	Actor
	// Resource is the type of what Name names.
	Resource string  `json:"resource,omitempty"`
	Name     string  `json:"name,omitempty"`
	Details  Details `json:"details,omitempty"`
	// Count is how many requests a summary stands for, from Time to Until.
	Count int64     `json:"count,omitempty"`
	Until time.Time `json:"until,omitzero"`
	// Writer is the node that wrote the record.
	Writer string `json:"node,omitempty"`
}

// FailedLogin is for [Log.Note]. The actor has a principal only if the name is a user's, since people type passwords into it.
func FailedLogin(actor Actor, reason string) Record {
	return Record{Action: "login", Outcome: Failed, Reason: reason, Actor: actor}
}

// Denial is for [Log.Note]. It takes an ACL's operation and type of resource.
func Denial(actor Actor, operation, resource fmt.Stringer, name string) Record {
	return Record{
		Action: "access." + strings.ToLower(operation.String()), Outcome: Denied, Actor: actor,
		Resource: strings.ToLower(resource.String()), Name: name,
	}
}

func (r Record) encode() []byte {
	r.Time, r.Until = r.Time.UTC().Truncate(time.Millisecond), r.Until.UTC().Truncate(time.Millisecond)
	r.Actor, r.Name, r.Reason = r.Actor.clean(), clean(r.Name), clean(r.Reason)
	r.Details = cleanValue(r.Details).(Details)
	encoded, err := json.Marshal(r)
	if err != nil {
		panic("audit: " + err.Error())
	}
	return encoded
}

func (a Actor) clean() Actor {
	return Actor{Principal: clean(a.Principal), Host: clean(a.Host), ClientID: clean(a.ClientID), Via: a.Via}
}

// maxTextBytes holds any name that the cluster accepts.
const maxTextBytes = 1100

// clean bounds a client's text. It spells out bytes that are not UTF-8, which JSON would make all alike. The result shares no memory with the text.
func clean(text string) string {
	var cleaned strings.Builder
	for at := 0; at < len(text); {
		if at >= maxTextBytes {
			return fmt.Sprintf("%s... (%d bytes)", cleaned.String(), len(text))
		}
		r, size := utf8.DecodeRuneInString(text[at:])
		if r == utf8.RuneError && size == 1 {
			fmt.Fprintf(&cleaned, `\x%02x`, text[at])
		} else {
			cleaned.WriteRune(r)
		}
		at += size
	}
	return cleaned.String()
}

func cleanValue(value any) any {
	switch value := value.(type) {
	case string:
		return clean(value)
	case []string:
		return cleanEach(value)
	case []Details:
		return cleanEach(value)
	case Details:
		cleaned := make(Details, len(value))
		for name, part := range value {
			cleaned[clean(name)] = cleanValue(part)
		}
		return cleaned
	}
	return value
}

func cleanEach[T any](values []T) []any {
	cleaned := make([]any, len(values))
	for i, value := range values {
		cleaned[i] = cleanValue(value)
	}
	return cleaned
}
