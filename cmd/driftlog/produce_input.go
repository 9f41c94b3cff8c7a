package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"driftlog/internal/catalog"
	"driftlog/internal/textio"
)

// A lineReader reads the input ahead, while the last round is on its way.
type lineReader struct {
	lines chan *line
	room  *semaphore.Weighted // in bytes, for the lines in the channel
	err   error               // set before the channel is closed
}

// readLines leaves its goroutine behind if the context ends, since a read from a terminal cannot be interrupted.
func readLines(ctx context.Context, in io.Reader, binary bool, parse func(number int, text []byte) *line) *lineReader {
	r := &lineReader{lines: make(chan *line, maxRoundLines), room: semaphore.NewWeighted(maxRoundBytes + catalog.MaxBatchBytes)}
	split := splitAtLineFeeds
	if !binary {
		in, split = textio.NewReader(in), bufio.ScanLines
	}
	scanner := bufio.NewScanner(in)
	scanner.Split(split)
	scanner.Buffer(nil, catalog.MaxBatchBytes)
	go func() {
		defer close(r.lines)
		number := 1
		for ; scanner.Scan() && scanner.Err() == nil; number++ { // a failed read leaves part of a line
			l := parse(number, scanner.Bytes())
			if r.err = r.room.Acquire(ctx, int64(l.bytes)); r.err != nil {
				return
			}
			select {
			case r.lines <- l:
			case <-ctx.Done():
				r.err = ctx.Err()
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			r.err = fmt.Errorf("line %d: no event may have %d bytes or more", number, catalog.MaxBatchBytes)
		} else if err != nil {
			r.err = fmt.Errorf("line %d: %w", number, err)
		}
	}()
	return r
}

func splitAtLineFeeds(data []byte, atEOF bool) (advance int, text []byte, err error) {
	if text, _, found := bytes.Cut(data, []byte("\n")); found || atEOF && len(data) > 0 {
		return min(len(text)+1, len(data)), text, nil
	}
	return 0, nil, nil
}

// next waits for a line, and returns it with all that are ready. It returns none at the end of the input, and errInterrupted if the context ends first.
func (r *lineReader) next(ctx context.Context) (ready []*line, err error) {
	size := 0
	for len(ready) == 0 || len(r.lines) > 0 && len(ready) < maxRoundLines && size < maxRoundBytes {
		select {
		case l, open := <-r.lines:
			if !open {
				return nil, r.err
			}
			ready, size = append(ready, l), size+l.bytes
		case <-ctx.Done():
			if len(r.lines) == 0 {
				return nil, errInterrupted
			}
		}
	}
	r.room.Release(int64(size))
	return ready, nil
}
