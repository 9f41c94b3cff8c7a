package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"driftlog/internal/tools/schemas"
)

// rowsAtOnce are given to the writer, which ends a page only between such calls. It gets fewer where they could exceed bytesAtOnce.
const rowsAtOnce, bytesAtOnce = 64, 1 << 20

var codec = &zstd.Codec{Level: zstd.SpeedFastest}

// A table turns events into files that all have the same columns. Any goroutine may use it.
type table struct {
	columns  []Column
	registry *schemas.Registry
	schema   *parquet.Schema
}

// ordered is a group whose fields are not sorted by name.
type ordered struct {
	parquet.Group
	names []string
}

func (o ordered) Fields() []parquet.Field {
	fields := o.Group.Fields()
	slices.SortFunc(fields, func(a, b parquet.Field) int { return slices.Index(o.names, a.Name()) - slices.Index(o.names, b.Name()) })
	return fields
}

func newTable(columns []Column, registry *schemas.Registry) *table {
	blob := func() parquet.Node { return parquet.Optional(parquet.Leaf(parquet.ByteArrayType)) }
	root := parquet.Group{
		"partition": parquet.Int(32),
		"offset":    parquet.Int(64),
		"timestamp": parquet.Timestamp(parquet.Millisecond),
		"key":       blob(),
		"headers":   parquet.List(parquet.Group{"key": parquet.String(), "value": blob()}),
		"value":     blob(),
	}
	if columns != nil {
		fields := parquet.Group{}
		for _, c := range columns {
			fields[c.Name] = parquet.Optional(leaves[c.Type])
		}
		root["fields"], root["error"] = parquet.Optional(fields), parquet.Optional(parquet.String())
	}
	names := []string{"partition", "offset", "timestamp", "key", "headers", "value", "fields", "error"}
	return &table{columns, registry, parquet.NewSchema("event", ordered{root, names})}
}

// encode also counts the events whose values did not decode in full.
func (t *table) encode(ctx context.Context, events []event) (_ []byte, undecodable int64, _ error) {
	var file bytes.Buffer
	writer := parquet.NewWriter(&file, t.schema, parquet.Compression(codec), parquet.DataPageVersion(1), parquet.DefaultEncoding(&parquet.Plain),
		parquet.SkipPageBounds("value"), parquet.SkipPageStatistics("value"))
	rows := make([]parquet.Row, rowsAtOnce)
	largest := bytesAtOnce / rowsAtOnce
	for _, e := range events {
		largest = max(largest, len(e.Value))
	}
	for some := range slices.Chunk(events, max(bytesAtOnce/largest, 1)) {
		for i, e := range some {
			r := row{values: rows[i][:0]}
			r.addEvent(e)
			if t.columns != nil {
				if err := t.addFields(ctx, &r, e); errors.Is(err, schemas.ErrRegistry) {
					return nil, 0, err
				} else if err != nil {
					r.add(textValue(err.Error()), 1)
					undecodable++
				} else {
					r.add(parquet.NullValue(), 0)
				}
			}
			rows[i] = r.values
		}
		if _, err := writer.WriteRows(rows[:len(some)]); err != nil {
			return nil, 0, err
		}
	}
	err := writer.Close()
	return file.Bytes(), undecodable, err
}

// addFields adds a null for each that it cannot give, and returns why for the first.
func (t *table) addFields(ctx context.Context, r *row, e event) error {
	fields, failure := fieldsOf(ctx, t.registry, e.Value)
	for _, c := range t.columns {
		text, found := fields[c.Name]
		if fields == nil {
			r.add(parquet.NullValue(), 0)
		} else if !found {
			r.add(parquet.NullValue(), 1)
		} else if value, ok := c.Type.parse(text); ok {
			r.add(value, 2)
		} else if r.add(parquet.NullValue(), 1); failure == nil {
			failure = fmt.Errorf("%q is not of type %s", c.Name, c.Type)
		}
	}
	return failure
}

// A row is filled in the order of the schema's leaves. A value's depth is Parquet's definition level: how many of the optional things on its path are there.
type row struct {
	values parquet.Row
	column int
}

func (r *row) add(value parquet.Value, depth int) {
	r.repeat(value, 0, depth)
	r.column++
}

// repeat adds the list's item at an index, and stays at the column.
func (r *row) repeat(value parquet.Value, index, depth int) {
	r.values = append(r.values, value.Level(min(index, 1), depth, r.column))
}

func blobAt(b []byte, depth int) (parquet.Value, int) {
	if b == nil {
		return parquet.NullValue(), depth - 1
	}
	return parquet.ByteArrayValue(b), depth
}

func (r *row) addEvent(e event) {
	r.add(parquet.Int32Value(e.Partition), 0)
	r.add(parquet.Int64Value(e.Offset), 0)
	r.add(parquet.Int64Value(e.millis), 0)
	r.add(blobAt(e.Key, 1))
	if len(e.Headers) == 0 {
		r.add(parquet.NullValue(), 0)
		r.add(parquet.NullValue(), 0)
	} else {
		for i, h := range e.Headers {
			r.repeat(textValue(h.Key), i, 1)
		}
		r.column++
		for i, h := range e.Headers {
			value, depth := blobAt(h.Value, 2)
			r.repeat(value, i, depth)
		}
		r.column++
	}
	r.add(blobAt(e.Value, 1))
}
