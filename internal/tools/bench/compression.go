package bench

import (
	"bytes"
	"encoding/hex"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
)

// codecs are the values of [Workload.Compression].
var codecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
	"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

// phrases are what a payment's JSON has between its own figures.
var phrases = [...]string{
	`","currency":"EUR","amount_in_cents":"`, `","payer":{"country":"DE","account":"`, `"},"payee":{"country":"FR","account":"`,
	`"},"card":{"scheme":"visa","token":"`, `"},"items":[{"quantity":1,"article":"`, `"},{"quantity":2,"article":"`,
	`"}],"status":"authorized","reference":"`, `","terminal":{"kind":"web","session":"`,
}

// makeText turns an event's random bytes into phrases, each with eight random digits. They compress to between a third and a half.
func makeText(value []byte) {
	const randomBytes = 4
	for rest := value[stampBytes:]; len(rest) > randomBytes; {
		var digits [2 * randomBytes]byte
		hex.Encode(digits[:], rest[1:][:randomBytes])
		rest = rest[copy(rest, phrases[int(rest[0])%len(phrases)]):]
		rest = rest[copy(rest, digits[:]):]
	}
}

// compressors has one for each codec, for light producers. That of "none" is nil.
var compressors = sync.OnceValue(func() map[string]kgo.Compressor {
	all := map[string]kgo.Compressor{}
	for name, codec := range codecs {
		all[name], _ = kgo.DefaultCompressor(codec) // fails only for a codec that it does not know
	}
	return all
})

// compress returns a batch's records and attributes. Like franz-go, it leaves alone what would not shrink.
func compress(codec string, records []byte) (_ []byte, attributes int16) {
	if compressor := compressors()[codec]; compressor != nil {
		if compressed, used := compressor.Compress(new(bytes.Buffer), records); compressed != nil && len(compressed) < len(records) {
			return compressed, int16(used)
		}
	}
	return records, 0
}
