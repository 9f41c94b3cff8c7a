package audit

import (
	"fmt"
	"maps"
	"testing"
)

func TestABulkChangeTellsHowEachNameFaredInFewRecords(t *testing.T) {
	withBucket(t, func(t *testing.T, _ *slowBucket, newLog func() *Log) {
		var records []Record
		var results []Result
		want := map[string]Outcome{}
		for i := range 2000 {
			r, result := Record{Action: "group.delete", Name: fmt.Sprint("job-", i)}, Result{Outcome: Done}
			if i == 700 {
				r.Action = "offsets.delete"
			}
			if i%300 == 100 || i > 1500 {
				result = Result{Outcome: Failed, Reason: "NON_EMPTY_GROUP"}
			}
			records, results, want[r.Action+r.Name] = append(records, r), append(results, result), result.Outcome
		}
		l := newLog()
		attempt, err := l.Begin(t.Context(), records...)
		if err != nil {
			t.Fatal(err)
		}
		attempt.End(t.Context(), results...)

		stored, attempted, got := readAll(t, l), map[string]string{}, map[string]Outcome{}
		for _, r := range stored {
			names, _ := r.Details["names"].([]any)
			if r.Name != "" {
				names = append(names, r.Name)
			}
			for _, name := range names {
				switch key := r.Action + name.(string); {
				case r.Outcome == Attempted:
					attempted[key] = r.ID
				case attempted[key] != r.ID:
					t.Fatalf("%s has an outcome without its attempt", key)
				case r.Outcome == Partial:
					got[key] = Done
				default:
					got[key] = r.Outcome
				}
			}
			exceptions, _ := r.Details["errors"].([]any)
			for _, e := range exceptions {
				e := e.(map[string]any)
				got[r.Action+e["name"].(string)] = Outcome(e["outcome"].(string))
			}
		}
		if len(stored) > 20 || !maps.Equal(got, want) {
			t.Errorf("%d records give other outcomes, for %d names", len(stored), len(got))
		}
	})
}
