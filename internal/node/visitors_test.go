package node

import (
	"container/list"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestTheQuietestVisitorMakesWayForANewOne(t *testing.T) {
	v := &visitors{places: map[net.Conn]*list.Element{}}
	var ours, theirs []net.Conn
	for i := range maxVisitors + 1 {
		server, client := net.Pipe()
		ours, theirs = append(ours, server), append(theirs, client)
		if i == maxVisitors {
			v.note(ours[0], http.StateActive)
		}
		v.note(server, http.StateNew)
	}
	if _, err := theirs[1].Read(make([]byte, 1)); err != io.EOF || len(v.places) != maxVisitors || v.places[ours[0]] == nil {
		t.Errorf("the second got %v, and %d are kept", err, len(v.places))
	}
}
