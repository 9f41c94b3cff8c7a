package protocol

import (
	"bufio"
	"encoding/json"
	"io"
	"net/netip"
	"slices"
	"time"

	"driftlog/internal/format"
)

const (
	// WatchPrefix starts a watch. Each message after it is a line of JSON, whose unknown fields are ignored.
	WatchPrefix = "driftlog door 1\n"

	// MaxPingBytes and MaxReportBytes bound a line.
	MaxPingBytes   = 4 << 10
	MaxReportBytes = 4 << 20
	MaxMoves       = 32

	// WatchPatience is how long a node keeps a watch on which no ping comes.
	WatchPatience = 10 * time.Second
)

// A Ping asks a node for a [Report].
type Ping struct {
	// Number is not 0.
	Number uint64 `json:"number"`
	// WantsView asks for the node's view, now and whenever it changes, until a ping does not.
	WantsView bool `json:"wants_view,omitempty"`
	// Cornered says that no other node which answers the door is open, so clients that this one sent away would only come back.
	Cornered bool `json:"cornered,omitempty"`
	// Door is sent with the first ping, and every few seconds after.
	Door *Door `json:"door,omitempty"`
	// Move has connections that another node would serve better, at most MaxMoves. The node
	// ends each at a quiet moment, so that its client connects again. It keeps those of clients that this could harm.
	Move []Connection `json:"move,omitempty"`
}

// A Connection is one of a door's. A client may use one port of its own for several brokers.
type Connection struct {
	Client netip.AddrPort `json:"client"`
	Broker int            `json:"broker"`
}

// A Door is what a door says of itself, for operators to see. Nothing vouches for it.
type Door struct {
	// ID is random, and new at each start.
	ID string `json:"id"`
	// Address is what its clients are told, or else where it listens.
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// Connections are all its clients', and MaxConnections its limit.
	Connections    int `json:"connections"`
	MaxConnections int `json:"max_connections"`
	// Nodes counts those that answer it.
	Nodes int `json:"nodes"`
}

// A Report answers a [Ping], or brings news.
type Report struct {
	// Ping is the number of the one that it answers, or 0.
	Ping uint64 `json:"ping,omitempty"`
	// Node is the sender's id, which is new at each start.
	Node string `json:"node"`
	// Open says that it wants new clients. One that is not open ends its own connections when the time is right, and
	// still serves whoever comes.
	Open bool `json:"open,omitempty"`
	// Storeless says that the store does not answer it. It may not know whether that is so for the nodes that it has lost.
	Storeless bool `json:"storeless,omitempty"`
	// View is nil if it is not wanted, or has not changed since the last that was sent.
	View *View `json:"view,omitempty"`
}

// A View is one node's picture of the cluster.
type View struct {
	Cluster string `json:"cluster"`
	// Nodes are those with a --door-listen port, the sender too.
	Nodes []Node `json:"nodes"`
	// Lanes is empty while the cluster has none.
	Lanes []Lane `json:"lanes,omitempty"`
}

// A Node is one that doors may use.
type Node struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// Lost says that the sender cannot reach it.
	Lost bool `json:"lost,omitempty"`
}

// A Lane says where the clients of some virtual brokers are best served. Any node will do if none of these can be used.
type Lane struct {
	// Crew are the nodes that should have those clients, each in proportion to its share.
	Crew []Share `json:"crew,omitempty"`
	// Guests are the ids of nodes that serve the doors in their own zones while none of the crew is there.
	Guests []string `json:"guests,omitempty"`
	// Next are the ids of nodes to use, in this order, if none of the crew can be.
	Next []string `json:"next,omitempty"`
}

// A Share is one node's part of a lane's clients.
type Share struct {
	Node string `json:"node"`
	// Weight is more than 0.
	Weight int `json:"weight"`
}

// LaneOf is the lane to which a virtual broker leads. The seed, which is -1, leads to none, and nor does [format.SoloBroker].
// If several lanes share the broker, their crews are taken for one.
func (v *View) LaneOf(broker, lanesPerBroker int) (all Lane) {
	if broker < 0 || broker == format.SoloBroker || len(v.Lanes) == 0 {
		return Lane{}
	}
	first, end := format.BrokersSharing(broker, len(v.Lanes), lanesPerBroker)
	for _, lane := range v.Lanes[first:end] {
		all.Guests, all.Next = append(all.Guests, lane.Guests...), append(all.Next, lane.Next...)
		for _, share := range lane.Crew {
			if !slices.ContainsFunc(all.Crew, func(s Share) bool { return s.Node == share.Node }) {
				all.Crew = append(all.Crew, share)
			}
		}
	}
	return all
}

// Write sends one message of a watch.
func Write[M Ping | Report](w io.Writer, message M) error { return json.NewEncoder(w).Encode(message) }

// A Reader reads the messages of a watch.
type Reader[M Ping | Report] struct{ lines *bufio.Scanner }

// NewReader returns one that fails at a line of more than maxBytes.
func NewReader[M Ping | Report](r io.Reader, maxBytes int) Reader[M] {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxBytes)
	return Reader[M]{lines}
}

// Read returns [io.EOF] once the other side has closed the watch.
func (r Reader[M]) Read() (message M, err error) {
	if r.lines.Scan() {
		err = json.Unmarshal(r.lines.Bytes(), &message)
		return message, err
	}
	if err := r.lines.Err(); err != nil {
		return message, err
	}
	return message, io.EOF
}
