package protocol

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/pires/go-proxyproto"
)

const (
	// PrefixBytes is how much of a connection tells a watch from a relayed one. It ends with a header's length.
	PrefixBytes    = 16
	maxHeaderBytes = 1024
	maxHostBytes   = 253

	// ageField is in the range that the protocol leaves to applications. It has four bytes of milliseconds.
	ageField = proxyproto.PP2_TYPE_MIN_CUSTOM
	// lanesField has one byte.
	lanesField = ageField + 1
	// zoneField is text, and is left out by a door in no zone.
	zoneField = ageField + 2
	// MaxZoneBytes leaves room in a header for its other fields.
	MaxZoneBytes = 255
)

// A Header is a door's word on a client, in version 2 of the PROXY protocol. Host and Port go in its unique id, as
// HOST:PORT, since that is the only free text that HAProxy before 2.9 can send.
type Header struct {
	Client netip.AddrPort
	// Dialled is the door's address that the client reached, with the port as the client knows it: Port for the
	// seed, and a higher one for a virtual broker.
	Dialled netip.AddrPort
	// Host and Port are where clients know the door to be. An empty Host stands for Dialled's address.
	Host string
	Port uint16
	// Age is the longest that the client can have been connected to the door. It covers the time that the door has held
	// it, and any pause of the door's. Nodes tell by a connection's age whether a request may be from before an abort.
	Age time.Duration
	// LanesPerBroker is the door's --lanes-per-broker, or 0.
	LanesPerBroker uint8
	// Zone is the door's --zone, or empty. It serves only to count the bytes between zones.
	Zone string
}

// Broker is the number of the virtual broker that the client dialled, or -1 for the seed.
func (h Header) Broker() int { return int(h.Dialled.Port()) - int(h.Port) - 1 }

// Connection names it.
func (h Header) Connection() Connection { return Connection{h.Client, h.Broker()} }

// Encode returns the bytes with which a relayed connection starts.
func (h Header) Encode() ([]byte, error) {
	header := proxyproto.HeaderProxyFromAddrs(2, net.TCPAddrFromAddrPort(h.Client), net.TCPAddrFromAddrPort(h.Dialled))
	name := net.JoinHostPort(h.Host, strconv.Itoa(int(h.Port)))
	age := binary.BigEndian.AppendUint32(nil, uint32(min((h.Age+time.Millisecond-1)/time.Millisecond, math.MaxUint32)))
	fields := []proxyproto.TLV{{Type: proxyproto.PP2_TYPE_UNIQUE_ID, Value: []byte(name)}, {Type: ageField, Value: age}, {Type: lanesField, Value: []byte{h.LanesPerBroker}}}
	if h.Zone != "" {
		fields = append(fields, proxyproto.TLV{Type: zoneField, Value: []byte(h.Zone)})
	}
	if err := header.SetTLVs(fields); err != nil {
		return nil, err
	}
	return header.Format()
}

// ErrLocal is for a header with the command LOCAL: the proxy speaks for itself, as in a health check. The connection is still good.
var ErrLocal = errors.New("its PROXY header is the proxy's own")

// ReadHeader reads what follows a connection's prefix, and nothing of the client's own bytes.
func ReadHeader(prefix [PrefixBytes]byte, rest io.Reader) (Header, error) {
	length := int(binary.BigEndian.Uint16(prefix[PrefixBytes-2:]))
	if !bytes.HasPrefix(prefix[:], proxyproto.SIGV2) || length > maxHeaderBytes {
		return Header{}, errors.New("it does not start with version 2 of the PROXY protocol, so it is no door")
	}
	if proxyproto.ProtocolVersionAndCommand(prefix[len(proxyproto.SIGV2)]) == proxyproto.LOCAL {
		if _, err := io.CopyN(io.Discard, rest, int64(length)); err != nil {
			return Header{}, fmt.Errorf("reading its PROXY header: %w", err)
		}
		return Header{}, ErrLocal
	}
	whole := io.MultiReader(bytes.NewReader(prefix[:]), io.LimitReader(rest, int64(length)))
	parsed, err := proxyproto.Read(bufio.NewReaderSize(whole, PrefixBytes+length))
	if err != nil {
		return Header{}, fmt.Errorf("reading its PROXY header: %w", err)
	}
	client, dialled, ok := parsed.TCPAddrs()
	if !ok {
		return Header{}, errors.New("its PROXY header names no client")
	}
	h := Header{Client: unmapped(client), Dialled: unmapped(dialled)}
	fields, err := parsed.TLVs()
	if err != nil {
		return Header{}, fmt.Errorf("reading its PROXY header: %w", err)
	}
	var name string
	for _, field := range fields {
		if field.Type == proxyproto.PP2_TYPE_UNIQUE_ID {
			name = string(field.Value)
		} else if field.Type == ageField && len(field.Value) == 4 {
			h.Age = time.Duration(binary.BigEndian.Uint32(field.Value)) * time.Millisecond
		} else if field.Type == lanesField && len(field.Value) == 1 {
			h.LanesPerBroker = field.Value[0]
		} else if field.Type == zoneField {
			h.Zone = string(field.Value)
		}
	}
	return h.named(name)
}

func (h Header) named(name string) (Header, error) {
	host, digits, err := net.SplitHostPort(name)
	port, portErr := strconv.ParseUint(digits, 10, 16)
	if err != nil || portErr != nil || len(host) > maxHostBytes || port == 0 || port+Brokers > math.MaxUint16 {
		return Header{}, fmt.Errorf("its PROXY header's unique id %q is not a door's HOST:PORT, with %d ports after it", name, Brokers)
	}
	if h.Host, h.Port = host, uint16(port); h.Broker() < -1 || h.Broker() >= Brokers {
		return Header{}, fmt.Errorf("the client dialled port %d, which is not one of door %q's", h.Dialled.Port(), name)
	}
	return h, nil
}

func unmapped(address *net.TCPAddr) netip.AddrPort {
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port))
}
