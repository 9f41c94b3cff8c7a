package s3

import (
	"crypto/md5"
	"crypto/rand"
	"slices"
	"testing"

	"driftlog/internal/store/remote"
)

// BenchmarkChecksum compares what a put's checksum could be, over a body too large for the caches.
func BenchmarkChecksum(b *testing.B) {
	data := make([]byte, 256<<20)
	rand.Read(data)
	inParts := slices.Collect(slices.Chunk(data, 1<<10))
	for _, c := range []struct {
		name string
		sum  func()
	}{
		{"crc32c-whole", func() { remote.CRC32C([][]byte{data}) }},
		{"crc32c-in-1KiB-parts", func() { remote.CRC32C(inParts) }},
		{"md5-whole", func() { md5.Sum(data) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.sum()
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e9/float64(b.N*len(data)), "s/GB")
		})
	}
}
