package bench

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A stamp opens each event's value. Random bytes fill the rest.
type stamp struct {
	producer uint32
	sequence uint32 // counts a producer's events from 1, over all partitions
	due      time.Duration
}

const stampBytes = 16

func (s stamp) fill(value []byte, seed uint64) {
	for at := stampBytes; at < len(value); at += 8 {
		// This is wyrand, whose state stays in a register: rand's generators cost a core at 600 MB/s.
		seed += 0xa0761d6478bd642f
		high, low := bits.Mul64(seed, seed^0xe7037ed1a0b428db)
		binary.LittleEndian.PutUint64(value[min(at, len(value)-8):], high^low)
	}
	binary.LittleEndian.PutUint32(value, s.producer)
	binary.LittleEndian.PutUint32(value[4:], s.sequence)
	binary.LittleEndian.PutUint64(value[8:], uint64(s.due))
}

// stampOf is the zero stamp, which no event has, if the value is too short.
func stampOf(value []byte) stamp {
	if len(value) < stampBytes {
		return stamp{}
	}
	return stamp{
		producer: binary.LittleEndian.Uint32(value),
		sequence: binary.LittleEndian.Uint32(value[4:]),
		due:      time.Duration(binary.LittleEndian.Uint64(value[8:])),
	}
}

// A fingerprint stands for an event's key and value. It is never zero, and leaves its lowest
// bit to the ledger.
type fingerprint uint64

func fingerprintOf(r *kgo.Record) fingerprint {
	return fingerprint((xxhash.Sum64(r.Value)^xxhash.Sum64(r.Key))<<2 | 2)
}

// A zipf draws key k with a weight of 1/(k+1)^exponent. It holds the running sums of the weights,
// because rand.Zipf cannot have an exponent under 1.
type zipf []float64

func newZipf(keys int, exponent float64) zipf {
	sums, sum := make(zipf, keys), 0.0
	for k := range sums {
		sum += math.Pow(float64(k+1), -exponent)
		sums[k] = sum
	}
	return sums
}

func (z zipf) draw(random *rand.Rand) int {
	return sort.SearchFloat64s(z, random.Float64()*z[len(z)-1])
}
