package batch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/pierrec/lz4/v4"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func gzipMember(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(data)
	w.Close()
	return out.Bytes()
}

// lz4Frame has independent blocks of 64 KiB, and no checksums.
func lz4Frame(blocks ...[]byte) []byte {
	return slices.Concat([]byte("\x04\x22\x4d\x18\x60\x40\x82"), slices.Concat(blocks...), make([]byte, 4))
}

func lz4Block(flag uint32, data ...[]byte) []byte {
	block := slices.Concat(data...)
	return append(binary.LittleEndian.AppendUint32(nil, flag|uint32(len(block))), block...)
}

func lz4Stored(data []byte) []byte { return lz4Block(1<<31, data) }

func lz4Written(t *testing.T, data []byte, options ...lz4.Option) []byte {
	var out bytes.Buffer
	w := lz4.NewWriter(&out)
	if err := w.Apply(options...); err != nil {
		t.Fatal(err)
	}
	w.Write(data)
	w.Close()
	return out.Bytes()
}

func TestFramingThatOnlyGoCouldReadIsRefused(t *testing.T) {
	draft := batchtest.Draft(batchtest.Events(bytes.Repeat([]byte("a"), 40), bytes.Repeat([]byte("b"), 40))...)
	all := draft.Records
	first, second := all[:len(all)/2], all[len(all)/2:]
	// The records end in a run of one letter, and a zero. This block has a match in that run, and then so many literals.
	endingIn := func(literals, match int) []byte {
		before := len(all) - literals - match
		return lz4Frame(lz4Block(0, []byte{0xf0 | byte(match-4), byte(before - 15)}, all[:before], []byte{1, 0, byte(literals << 4)}, all[len(all)-literals:]))
	}
	flagged := gzipMember(all)
	flagged[3] |= 0x80
	unversioned := xerial(draft).Records
	clear(unversioned[8:12])
	for _, c := range []struct {
		name     string
		codec    batch.Codec
		data     []byte
		portable bool
	}{
		{"one gzip member", batch.Gzip, gzipMember(all), true},
		{"two gzip members", batch.Gzip, slices.Concat(gzipMember(first), gzipMember(second)), false},
		{"an empty gzip member first", batch.Gzip, slices.Concat(gzipMember(nil), gzipMember(all)), false},
		{"an empty gzip member last", batch.Gzip, slices.Concat(gzipMember(all), gzipMember(nil)), false},
		{"a reserved gzip flag", batch.Gzip, flagged, false},
		{"snappy of version 0", batch.Snappy, unversioned, false},
		{"two LZ4 blocks", batch.LZ4, lz4Frame(lz4Stored(first), lz4Stored(second)), true},
		{"two LZ4 frames", batch.LZ4, slices.Concat(lz4Frame(lz4Stored(first)), lz4Frame(lz4Stored(second))), false},
		{"an empty LZ4 block", batch.LZ4, lz4Frame(lz4Stored(first), lz4Stored(nil), lz4Stored(second)), false},
		{"five last literals", batch.LZ4, endingIn(5, 4), true},
		{"four last literals", batch.LZ4, endingIn(4, 12), false},
		{"an LZ4 frame's true size", batch.LZ4, lz4Written(t, all, lz4.SizeOption(uint64(len(all)))), true},
		{"an LZ4 frame's false size", batch.LZ4, lz4Written(t, all, lz4.SizeOption(7)), false},
	} {
		framed := draft
		framed.Attributes, framed.Records = int16(c.codec), c.data
		b := batchtest.Seal(framed)
		if _, _, err := batch.Validate(b, len(b)); c.portable && err != nil || !c.portable && !errors.Is(err, batch.ErrInvalid) {
			t.Errorf("%s: %v", c.name, err)
		}
	}

	stored := draft
	stored.Attributes, stored.Records = int16(batch.Gzip), slices.Concat(gzipMember(first), gzipMember(second))
	if batchtest.Seal(stored).Digest() != batchtest.Seal(draft).Digest() {
		t.Error("a batch that an earlier release took can no longer be read")
	}
}

func TestWhateverAnLZ4EncoderWritesIsAccepted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		value, letters := make([]byte, random.IntN(2)<<16+random.IntN(100)+random.IntN(2)*65400), 1+random.IntN(4)
		for i := range value {
			value[i] = byte(random.IntN(letters))
		}
		draft := batchtest.Draft(batchtest.Events(value)...)
		draft.Attributes, draft.Records = int16(batch.LZ4), lz4Written(t, draft.Records, lz4.BlockSizeOption(lz4.Block64Kb),
			lz4.BlockChecksumOption(random.IntN(2) == 0), lz4.ChecksumOption(random.IntN(2) == 0),
			lz4.CompressionLevelOption([]lz4.CompressionLevel{lz4.Fast, lz4.Level1}[random.IntN(2)]))
		if b := batchtest.Seal(draft); !isValid(b) {
			t.Fatalf("%d bytes of %d letters are refused", len(value), letters)
		}
	}
}

func isValid(b batch.Batch) bool {
	_, _, err := batch.Validate(b, len(b))
	return err == nil
}
