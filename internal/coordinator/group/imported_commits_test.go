package group

import (
	"testing"

	"driftlog/internal/format"
)

func TestAnImportsCommitReplacesOnlyWhatItHasSeenAndLowersOnlyItsOwn(t *testing.T) {
	r := newRig(t)
	imports := func(offset int64, replaces ...int64) error {
		commit := Commit{Partition: payments(0), Offset: offset, LeaderEpoch: format.ImportedCommit}
		return answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{commit}, Replaces: replaces}))[0]
	}
	wantEqual(r, []error{imports(7, format.NoCommit), imports(9, 5), imports(3, 7), imports(format.NoCommit, 3)}, []error{nil, errOvertaken, nil, nil})
	r.takeOver()
	wantEqual(r, len(answer(r, r.fetch())), 0)
	answer(r, r.commit(outsider, payments(0), 9))
	wantEqual(r, []error{imports(8), imports(8, 9), imports(format.NoCommit, 9)}, []error{errOvertaken, errOvertaken, errOvertaken})
	wantEqual(r, answer(r, r.fetch()), []Commit{{Partition: payments(0), Offset: 9}})
}
