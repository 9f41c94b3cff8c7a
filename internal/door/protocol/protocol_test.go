package protocol

import (
	"bytes"
	"io"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func readHeader(stream []byte) (Header, string, error) {
	rest := bytes.NewReader(stream[PrefixBytes:])
	h, err := ReadHeader([PrefixBytes]byte(stream), rest)
	left, _ := io.ReadAll(rest)
	return h, string(left), err
}

func header(client, dialled, host string, port uint16) Header {
	return Header{netip.MustParseAddrPort(client), netip.MustParseAddrPort(dialled), host, port, 1500 * time.Millisecond, 3, strings.Repeat("z", MaxZoneBytes)}
}

func TestAHeaderIsReadWithoutTheClientsBytes(t *testing.T) {
	for broker, sent := range map[int]Header{
		-1:  header("127.0.0.5:40000", "127.0.0.1:9092", "", 9092),
		0:   header("[::1]:40000", "[::1]:9093", "kafka.example", 9092),
		254: header("127.0.0.5:40000", "127.0.0.1:9347", "::1", 9092),
	} {
		encoded, err := sent.Encode()
		if err != nil {
			t.Fatal(err)
		}
		got, left, err := readHeader(append(encoded, "request"...))
		if err != nil || got != sent || left != "request" || got.Broker() != broker {
			t.Errorf("sent %v for broker %d, and read %v for broker %d, leaving %q: %v", sent, broker, got, got.Broker(), left, err)
		}
	}
}

func TestAHeaderThatFitsNoDoorIsRefused(t *testing.T) {
	for _, sent := range []Header{
		header("127.0.0.5:40000", "127.0.0.1:9091", "", 9092),
		header("127.0.0.5:40000", "127.0.0.1:9348", "", 9092),
		header("127.0.0.5:40000", "127.0.0.1:65300", "", 65300),
		header("127.0.0.5:40000", "127.0.0.1:9092", strings.Repeat("a", 254), 9092),
	} {
		encoded, _ := sent.Encode()
		if _, _, err := readHeader(encoded); err == nil {
			t.Errorf("%v was accepted", sent)
		}
	}
	if _, _, err := readHeader([]byte(WatchPrefix)); err == nil {
		t.Error("a watch was taken for a client")
	}
}

func FuzzReadHeader(f *testing.F) {
	encoded, _ := header("127.0.0.5:40000", "127.0.0.1:9093", "door", 9092).Encode()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, stream []byte) {
		if len(stream) < PrefixBytes {
			return
		}
		if h, _, err := readHeader(stream); err == nil && (h.Broker() < -1 || h.Broker() >= Brokers) {
			t.Errorf("%v leads to broker %d", h, h.Broker())
		}
	})
}

func TestAWatchRefusesALineThatIsTooLong(t *testing.T) {
	var stream bytes.Buffer
	Write(&stream, Ping{Number: 1, WantsView: true})
	Write(&stream, Ping{Number: 2, Door: &Door{ID: strings.Repeat("a", MaxPingBytes)}})
	pings := NewReader[Ping](&stream, MaxPingBytes)
	if ping, err := pings.Read(); err != nil || ping.Number != 1 || !ping.WantsView {
		t.Errorf("read %v, %v", ping, err)
	}
	if _, err := pings.Read(); err == nil || err == io.EOF {
		t.Errorf("the long line gave %v", err)
	}
}
