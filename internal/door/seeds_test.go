package door

import "testing"

func TestASpaceAfterACommaIsNoPartOfANodesName(t *testing.T) {
	d, err := newDoor(Config{Listen: "127.0.0.1:9092", Nodes: []string{"127.0.0.1:1", " 127.0.0.2:1", " 127.0.0.3:1 "}})
	if err != nil {
		t.Fatal(err)
	}
	if d.config.Nodes[1] != "127.0.0.2:1" || d.config.Nodes[2] != "127.0.0.3:1" {
		t.Errorf("its seeds are %q", d.config.Nodes)
	}
}
