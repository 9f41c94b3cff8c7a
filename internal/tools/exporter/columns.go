package exporter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/jsonlite"
	"github.com/parquet-go/parquet-go"

	"driftlog/internal/tools/schemas"
)

// maxColumns keeps a topic whose values have ids for names from making a column of each.
const maxColumns = 1000

// A Column is a field at the top of each value.
type Column struct {
	Name string `json:"name"`
	Type Type   `json:"type"`
}

// A Type is a column's. A String column takes any value, and has the JSON of one that is no string.
type Type string

const (
	String  Type = "string"
	Int64   Type = "int64"
	Double  Type = "double"
	Boolean Type = "boolean"
)

var leaves = map[Type]parquet.Node{
	String: parquet.String(), Int64: parquet.Int(64), Double: parquet.Leaf(parquet.DoubleType), Boolean: parquet.Leaf(parquet.BooleanType),
}

// ParseColumns takes each as NAME:TYPE, and sorts them by name.
func ParseColumns(texts []string) ([]Column, error) {
	named := sample{}
	for _, text := range texts {
		text = strings.TrimSpace(text)
		colon := strings.LastIndexByte(text, ':')
		if colon < 1 || leaves[Type(text[colon+1:])] == nil {
			return nil, fmt.Errorf("%q is not NAME:TYPE, with string, int64, double or boolean for the type", text)
		} else if named[text[:colon]] != "" {
			return nil, fmt.Errorf("%q is there twice", text[:colon])
		}
		named[text[:colon]] = Type(text[colon+1:])
	}
	return named.columns()
}

// FormatColumns is the reverse of [ParseColumns].
func FormatColumns(columns []Column) string {
	var texts []string
	for _, c := range columns {
		texts = append(texts, c.Name+":"+string(c.Type))
	}
	return strings.Join(texts, ",")
}

// parse takes a field's JSON, which is not null.
func (t Type) parse(text string) (_ parquet.Value, ok bool) {
	switch t {
	case Int64:
		n, err := strconv.ParseInt(text, 10, 64)
		return parquet.Int64Value(n), err == nil
	case Double:
		f, err := strconv.ParseFloat(text, 64)
		return parquet.DoubleValue(f), err == nil && readsBack(f, text)
	case Boolean:
		return parquet.BooleanValue(text[0] == 't'), text[0] == 't' || text[0] == 'f'
	}
	if text[0] != '"' {
		return textValue(text), true
	}
	s, err := jsonlite.Unquote(text)
	return textValue(s), err == nil
}

// readsBack reports whether a reader that prints the double nearest to a number gets that number.
func readsBack(nearest float64, number string) bool {
	const surelyKept = 15 // digits
	if len(number) <= surelyKept && !strings.ContainsAny(number, "eE") {
		return true
	}
	digits := func(number string) string {
		if exponent := strings.IndexAny(number, "eE"); exponent >= 0 {
			number = number[:exponent]
		}
		return strings.Trim(strings.Replace(number, ".", "", 1), "-0")
	}
	return digits(number) == digits(strconv.FormatFloat(nearest, 'e', -1, 64))
}

// textValue is UTF-8, without which readers refuse a whole file.
func textValue(s string) parquet.Value {
	return parquet.ByteArrayValue([]byte(strings.ToValidUTF8(s, "\uFFFD")))
}

// fieldsOf has each one's JSON, and leaves out those that are null. It returns nil for a null value.
func fieldsOf(ctx context.Context, registry *schemas.Registry, value []byte) (fields map[string]string, _ error) {
	if value == nil {
		return nil, nil
	}
	text, err := registry.JSON(ctx, value)
	if err != nil {
		return nil, err
	}
	object, err := jsonlite.ParseMaxDepth(string(text), 1)
	if err != nil || object.Kind() != jsonlite.Object {
		return nil, errors.New("it is not an object or a record")
	}
	fields = make(map[string]string, object.Len())
	for name, field := range object.Object {
		if field.Kind() == jsonlite.Null {
			delete(fields, name) // of two with one name, the last counts
		} else {
			fields[name] = field.JSON()
		}
	}
	return fields, nil
}

// A sample has the narrowest type that takes all that was seen of each field.
type sample map[string]Type

// wideInt64 is Int64 in a sample that has a number which a double would round.
const wideInt64 Type = "wide"

func (s sample) add(fields map[string]string) {
	for name, text := range fields {
		if name == "" {
			continue
		}
		switch seen, now := s[name], typeOf(text); {
		case seen == "" || seen == now:
			s[name] = now
		case seen == Int64 && now == Double, seen == Double && now == Int64:
			s[name] = Double
		case seen == Int64 && now == wideInt64, seen == wideInt64 && now == Int64:
			s[name] = wideInt64
		default:
			s[name] = String
		}
	}
}

// typeOf makes a string of a number that no other type holds exactly.
func typeOf(text string) Type {
	fits := func(t Type) bool {
		_, ok := t.parse(text)
		return ok
	}
	switch {
	case fits(Boolean):
		return Boolean
	case fits(Int64) && fits(Double):
		return Int64
	case fits(Int64):
		return wideInt64
	case fits(Double) && strings.ContainsAny(text, ".eE"):
		return Double
	}
	return String
}

func (s sample) columns() (columns []Column, _ error) {
	if len(s) > maxColumns {
		return nil, fmt.Errorf("there would be %d columns, and the most is %d; name those that you need", len(s), maxColumns)
	}
	for _, name := range slices.Sorted(maps.Keys(s)) {
		column := Column{name, s[name]}
		if column.Type == wideInt64 {
			column.Type = Int64
		}
		columns = append(columns, column)
	}
	return columns, nil
}
