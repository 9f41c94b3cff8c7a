package bench

import (
	"bytes"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
)

// codecs are the values of [Workload.Compression].
var codecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
	"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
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
