package group

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
)

// passed has each request, and then its answer.
var passed = []any{
	JoinRequest{}, Joined{}, SyncRequest{}, Synced{}, HeartbeatRequest{}, struct{}{}, LeaveRequest{}, struct{}{},
	CommitRequest{}, struct{}{}, FetchRequest{}, []Commit{}, DeleteCommitsRequest{}, struct{}{}, DeleteRequest{}, struct{}{},
	DescribeRequest{}, Description{}, ConsumerHeartbeatRequest{}, Standing{}, ConsumerDescribeRequest{}, ConsumerDescription{},
	ListRequest{}, []Listing{}, PendRequest{}, struct{}{}, AskingRequest{}, struct{}{}, LonerRequest{}, struct{}{},
}

// fill gives every list so many elements, and notes the fields' names. With none, what may be nil is empty instead.
func fill(v reflect.Value, elements int, names map[string]bool) {
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.Tag.Get("cbor") != "-" && field.Name != "connection" { // which the owner is told otherwise
				names[field.Name] = !field.Anonymous || names[field.Name]
				fill(value, elements, names)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), elements, names)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), elements, elements))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), elements, names)
		}
	case reflect.Map:
		v.Set(reflect.ValueOf(map[string][]byte{"\xff": make([]byte, elements)}))
	case reflect.String:
		v.SetString(strings.Repeat("\xff", elements))
	case reflect.Bool:
		v.SetBool(elements > 0)
	default:
		if v.CanInt() {
			v.SetInt(-int64(elements))
		} else {
			v.SetUint(uint64(elements))
		}
	}
}

func TestEveryRequestAndAnswerIsTheSameAfterTheHop(t *testing.T) {
	names := map[string]bool{}
	for i, value := range passed {
		if request, is := value.(Request); is && encodeRequest(request)[0] != byte(i/2+1) {
			t.Errorf("a %T has another number", value)
		}
		for _, elements := range []int{0, 2} {
			sent, got := reflect.New(reflect.TypeOf(value)), reflect.New(reflect.TypeOf(value))
			fill(sent.Elem(), elements, names)
			if err := deputy.Decode(deputy.Encode(sent.Elem().Interface()), got.Interface()); err != nil || !reflect.DeepEqual(sent.Interface(), got.Interface()) {
				t.Errorf("%#v became %#v: %v", sent.Elem(), got.Elem(), err)
			}
		}
	}
	if len(kinds) != len(passed)/2 {
		t.Error("a kind is missing from this test")
	}
	// Nodes of two builds go by these. Add to them, and change none.
	maps.DeleteFunc(names, func(_ string, sent bool) bool { return !sent })
	const known = `All Askers AsksIfOutdated Assigned Assignment Assignments Assignor Audited AwaitsCommits ByName CanSkipAssignment Client Commits Epoch From Furthest Generation Group Host ID Index Instance Leader LeaderEpoch
		Marks Member Members Metadata Name NeedsAdd Offer Offset OnlyForward Owned Partition Partitions Pattern Producer Progress Protocol ProtocolType Protocols Rack Reader RebalanceTimeout Replaces SentOnce Serial SessionTimeout Shard
		SkipAssignment SlowToSettle Stable State TakesOffer Target Topic Topics TransactionalID Type Unawaited Unproved Unstable Wearies`
	if got := slices.Sorted(maps.Keys(names)); !slices.Equal(got, strings.Fields(known)) {
		t.Errorf("the fields are %s", strings.Join(got, " "))
	}
}

func TestAMemberThatOwnsNothingIsNotTakenForOneThatSaysNothing(t *testing.T) {
	var got ConsumerHeartbeatRequest
	err := deputy.Decode(encodeRequest(ConsumerHeartbeatRequest{Owned: new(NewAssignment(nil))})[1:], &got)
	if err != nil || got.Owned == nil || got.Topics != nil || got.Pattern != nil {
		t.Errorf("it became %+v: %v", got, err)
	}
}

func TestErrorsAreTheSameAfterTheHop(t *testing.T) {
	sent, got := []error{nil, kerr.OffsetMetadataTooLarge}, []error(nil)
	if err := deputy.Decode(deputy.Encode(sent), &got); err != nil || !slices.Equal(sent, got) {
		t.Errorf("they became %v: %v", got, err)
	}
}

func TestOnlyACommitIsTakenForOne(t *testing.T) {
	if !Commits(encodeRequest(CommitRequest{})) || Commits(encodeRequest(FetchRequest{})) || Commits([]byte{255}) || Commits(nil) {
		t.Fatal("a request is taken for another")
	}
}
