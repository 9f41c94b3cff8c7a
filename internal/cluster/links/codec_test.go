package links

import (
	"reflect"
	"testing"

	"driftlog/internal/format"
)

func TestAStatementIsDecodedOnceAndNeverTakenForAnother(t *testing.T) {
	var sender, receiver Codec
	pass := func(sent ...*format.Statement) []*format.Statement {
		var e format.Encoder
		sender.Encode(&e, Message{Statements: sent}, format.Newest)
		d := format.NewDecoder(e.Buf)
		got, want := receiver.Decode(d, format.Newest), new(Codec).Decode(format.NewDecoder(e.Buf), format.Newest)
		if clear(e.Buf); d.Finish() != nil || !reflect.DeepEqual(got, want) || got.Statements[0].Host != sent[0].Host {
			t.Fatalf("it got %+v for %+v: %v", got.Statements[0], sent[0], d.Err())
		}
		return got.Statements
	}
	first, other := &format.Statement{ID: 1, Version: 1, Host: "a"}, &format.Statement{ID: 2, Version: 1, Host: "b"}
	if pass(first, other)[0] != pass(other, first)[1] {
		t.Error("it was decoded twice")
	}
	pass(&format.Statement{ID: 1, Version: 1, Host: "c"})
	newer := pass(&format.Statement{ID: 1, Version: 2, Host: "d"})[0]
	pass(first)
	if receiver.Forget(); pass(newer)[0] == newer {
		t.Error("it was not forgotten")
	}
}
