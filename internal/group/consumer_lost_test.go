package group

import "testing"

func TestAnAssignmentIsRepeatedUntilItsMemberSaysThatItHasIt(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	for _, c := range []*reader{a, b, a, a} {
		c.beat()
	}
	for range 3 { // each of these answers is lost, and brings no new epoch that would show it
		standing := answer(r, b.sendBare())
		if standing.Epoch != b.Generation || standing.Assignment == nil || len(*standing.Assignment) != 3 {
			t.Fatalf("it was told %+v", standing)
		}
	}
	repeat := b.sendBare()
	wantWaiting(r, repeat) // a zombie's would be out of date
	b.accept(answer(r, repeat))

	acknowledge := ConsumerHeartbeatRequest{Group: testGroup, From: b.Identity, Owned: &b.owned}
	wantEqual(r, answer(r, r.ConsumerHeartbeat(acknowledge)).Assignment, nil)
	wantEqual(r, answer(r, b.sendBare()).Assignment, nil)

	acknowledge.Owned = new(b.owned[:1])
	wantEqual(r, answer(r, r.ConsumerHeartbeat(acknowledge)).Assignment, &b.owned)
}
