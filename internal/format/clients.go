package format

import (
	"cmp"
	"strings"
)

// ClientsTag is a tagged field like [StatusTag]. A request has a [ClientsQuestion] under it as JSON, and gets a [ClientsPage].
const ClientsTag = 0x444f

// A ClientKey is what the connections of one client have in common. Software and Version are empty if it does not name them.
type ClientKey struct {
	User     string `json:"user"`
	Address  string `json:"address"`
	ClientID string `json:"client_id"`
	Software string `json:"software"`
	Version  string `json:"version"`
}

func (k ClientKey) Compare(other ClientKey) int {
	return cmp.Or(cmp.Compare(k.User, other.User), cmp.Compare(k.Address, other.Address), cmp.Compare(k.ClientID, other.ClientID),
		cmp.Compare(k.Software, other.Software), cmp.Compare(k.Version, other.Version))
}

// Contains reports whether any field has some text in it.
func (k ClientKey) Contains(text string) bool {
	for _, field := range [...]string{k.User, k.Address, k.ClientID, k.Software, k.Version} {
		if strings.Contains(field, text) {
			return true
		}
	}
	return false
}

// Uses are the things that a client has done on its open connections.
type Uses uint32

const (
	// AppendsPlainly is without idempotence. A transaction's batch has the two after it.
	AppendsPlainly Uses = 1 << iota
	AppendsIdempotently
	Transacts
	Fetches
	// IsClassicMember and IsConsumerMember are of groups under the two protocols.
	IsClassicMember
	IsConsumerMember
)

// A Client is the sum of its connections. Its rates are in bytes a second, over the second after it was asked about.
type Client struct {
	ClientKey
	Connections int   `json:"connections"`
	Produced    int64 `json:"produced_bytes_per_second"`
	Consumed    int64 `json:"consumed_bytes_per_second"`
	Uses        Uses  `json:"uses,omitempty"`
	// Idempotent is nil if it has appended nothing, and false if any batch lacked a producer id.
	Idempotent *bool `json:"idempotent"`
	// Issues are the names of the known issues that its release has, in the ways in which it is used.
	Issues []string `json:"issues,omitempty"`
	// Refused says that the cluster's refuse.clients covers it.
	Refused bool `json:"refused,omitempty"`
}

// Add takes in more of the same client's connections.
func (c *Client) Add(more Client) {
	c.ClientKey, c.Uses, c.Refused = more.ClientKey, c.Uses|more.Uses, c.Refused || more.Refused
	c.Connections, c.Produced, c.Consumed = c.Connections+more.Connections, c.Produced+more.Produced, c.Consumed+more.Consumed
}

// A ClientsQuestion asks for the clients whose keys contain Match, from just past After on.
type ClientsQuestion struct {
	After *ClientKey `json:",omitempty"`
	Match string     `json:",omitempty"`
	// Flagged leaves out those that have no issue, are not refused, and append nothing without idempotence. A node's own page ignores it.
	Flagged bool `json:",omitempty"`
}

// A ClientsPage is in the order of its keys. Next is the After of the next page, or nil.
type ClientsPage struct {
	Clients []Client
	Next    *ClientKey
	// Silent are the addresses of the nodes whose clients are missing, since they have not answered.
	Silent []string `json:",omitempty"`
}
