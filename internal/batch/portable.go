package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Go's decoders take more than Java's and librdkafka's do, and a batch that those cannot read stops them at its offset for good.
// This file has what else a producer's batch must keep to. Stored batches are not held to it, since earlier releases took more.

// eachPortableRecord is eachRecord for a batch that has yet to be accepted.
func eachPortableRecord(b Batch, inflate inflation, visit visitor) (digest uint32, err error) {
	if b.Codec() == Uncompressed {
		return eachRecord(b, visit)
	}
	err = inflate.read(b, func(r *recordReader) error {
		// A node takes only what it has the memory for, however that is compressed later.
		r.maxBytes = int64(r.inflater.maxBytes)
		// librdkafka drops all but the first member without a word.
		members, isGzip := r.source.(interface{ Multistream(bool) })
		if isGzip {
			members.Multistream(false)
		}
		err := r.walk(b, visit)
		if digest = r.sum(); err == nil && isGzip && r.compressed.Len() > 0 {
			return inflateError(errors.New("something follows the first gzip member"))
		}
		return err
	})
	if err == nil {
		if err = checkFraming(b.Codec(), b[HeaderBytes:]); err != nil {
			err = inflateError(err)
		}
	}
	return digest, err
}

// checkFraming is for data that Go has decompressed.
func checkFraming(codec Codec, data []byte) error {
	switch {
	case codec == Snappy && len(data) >= xerialHeaderBytes && bytes.HasPrefix(data, []byte(xerialMagic)):
		if version := int32(binary.BigEndian.Uint32(data[len(xerialMagic):])); version < 1 {
			return errors.New("the snappy header has no version that Java knows")
		}
	case codec == LZ4:
		return checkLZ4Frame(data)
	}
	return nil
}

var errLZ4Frame = errors.New("not exactly one well-formed LZ4 frame")

func checkLZ4Frame(data []byte) error {
	const (
		flagsAt, descriptorAt, headerBytes = 4, 5, 7
		// The fixed flags are the version, which is 1, a reserved one, and that for a dictionary.
		fixedFlags, version1                = 0xc3, 0x40
		hasBlockSums, hasSize, hasSum       = 0x10, 0x08, 0x04
		reservedDescriptor, leastBlockClass = 0x8f, 4
		notCompressed                       = 1 << 31
	)
	if len(data) < headerBytes {
		return errLZ4Frame
	}
	flags, descriptor := data[flagsAt], data[descriptorAt]
	if flags&fixedFlags != version1 || descriptor&reservedDescriptor != 0 || descriptor>>4 < leastBlockClass {
		return errLZ4Frame
	}
	optional := func(flag byte, bytes int) int {
		if flags&flag == 0 {
			return 0
		}
		return bytes
	}
	maxBlockBytes, total := 1<<(8+2*(descriptor>>4)), 0
	for at := headerBytes + optional(hasSize, 8); at+4 <= len(data); {
		word := binary.LittleEndian.Uint32(data[at:])
		if at += 4; word == 0 {
			if at+optional(hasSum, 4) != len(data) || flags&hasSize != 0 && binary.LittleEndian.Uint64(data[descriptorAt+1:]) != uint64(total) {
				return errLZ4Frame
			}
			return nil
		}
		size := int(word &^ notCompressed)
		if size > min(maxBlockBytes, len(data)-at) {
			return errLZ4Frame
		}
		inflated := size
		if word&notCompressed == 0 {
			inflated = lz4BlockBytes(data[at:at+size], maxBlockBytes)
		}
		if inflated == 0 { // to Java, an empty block is the end
			return errLZ4Frame
		}
		at, total = at+size+optional(hasBlockSums, 4), total+inflated
	}
	return errLZ4Frame
}

// lz4BlockBytes is what a block inflates to, or 0 if it breaks a rule for a block's end that the C decoder relies on.
// That decoder measures the last match's margin from the end of its buffer, and not of the data, so this does too.
func lz4BlockBytes(block []byte, maxBytes int) int {
	const minMatch, lastLiterals, lastMatchMargin, offsetBytes, extended = 4, 5, 12, 2, 15
	at, inflated := 0, 0
	length := func(n int) int {
		for more := n == extended; more && at < len(block); at++ {
			n, more = n+int(block[at]), block[at] == 0xff
		}
		return n
	}
	for matched := false; at < len(block); matched = true {
		token := int(block[at])
		at++
		literals := length(token >> 4)
		at, inflated = at+literals, inflated+literals
		if at == len(block) && inflated <= maxBytes && (!matched || literals >= lastLiterals) {
			return inflated
		} else if inflated > maxBytes-lastMatchMargin {
			break
		}
		at += offsetBytes
		inflated += minMatch + length(token&extended)
	}
	return 0
}
