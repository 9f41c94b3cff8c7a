package schemas

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync/atomic"

	"github.com/bufbuild/protocompile"
	"github.com/twmb/franz-go/pkg/sr"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// maxNesting bounds the path to a value's message among those of its schema.
const maxNesting = 32

// builtIn are the usual ones among the files that serializers do not register, because they expect every registry to know them.
var builtIn = map[string]string{
	"google/type/money.proto":      `syntax = "proto3"; package google.type; message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }`,
	"google/type/decimal.proto":    `syntax = "proto3"; package google.type; message Decimal { string value = 1; }`,
	"google/type/date.proto":       `syntax = "proto3"; package google.type; message Date { int32 year = 1; int32 month = 2; int32 day = 3; }`,
	"google/type/timeofday.proto":  `syntax = "proto3"; package google.type; message TimeOfDay { int32 hours = 1; int32 minutes = 2; int32 seconds = 3; int32 nanos = 4; }`,
	"confluent/type/decimal.proto": `syntax = "proto3"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }`,
	"confluent/meta.proto": `syntax = "proto3"; package confluent; import "google/protobuf/descriptor.proto";
		message Rule { string name = 1; string doc = 2; string expr = 3; string sql = 4; }
		message Meta { string doc = 1; map<string, string> params = 2; repeated string tags = 3; repeated Rule rules = 4; }
		extend google.protobuf.FileOptions { Meta file_meta = 1088; }
		extend google.protobuf.MessageOptions { Meta message_meta = 1088; }
		extend google.protobuf.FieldOptions { Meta field_meta = 1088; }
		extend google.protobuf.EnumOptions { Meta enum_meta = 1088; }
		extend google.protobuf.EnumValueOptions { Meta enum_value_meta = 1088; }`,
}

func protobufDecoder(text string, references []source) (decoder, error) {
	const name = "the schema"
	files := maps.Clone(builtIn)
	files[name] = text
	for _, reference := range references {
		files[reference.name] = reference.text
	}
	var spelledOut atomic.Bool
	resolver := protocompile.ResolverFunc(func(path string) (protocompile.SearchResult, error) {
		text, has := files[path]
		if !has {
			return protocompile.SearchResult{}, fs.ErrNotExist
		}
		if parsed, err := parseProtobuf(path, text); err == nil && parsed.spellsOutMaps {
			spelledOut.Store(true)
			return protocompile.SearchResult{Proto: parsed.file}, nil
		}
		return protocompile.SearchResult{Source: strings.NewReader(text)}, nil
	})
	compiler := protocompile.Compiler{Resolver: protocompile.WithStandardImports(resolver)}
	compiled, err := compiler.Compile(context.Background(), name)
	if err == nil && spelledOut.Load() {
		err = validate(compiled[0])
	}
	if err != nil {
		return nil, err
	}
	parsed, err := parseProtobuf(name, text)
	if err != nil {
		return nil, err
	}
	declared := parsed.declared
	options := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true, Resolver: compiled.AsResolver()}
	return func(payload []byte) (json.RawMessage, error) {
		path, payload, err := new(sr.ConfluentHeader).DecodeIndex(payload, maxNesting)
		if err != nil {
			return nil, err
		}
		kind, err := messageAt(compiled[0].Messages(), declared, path)
		if err != nil {
			return nil, err
		}
		message := dynamicpb.NewMessage(kind)
		if err := proto.Unmarshal(payload, message); err != nil {
			return nil, err
		}
		text, err := options.Marshal(message)
		if err != nil {
			return nil, err
		}
		return withNumbers(text, kind)
	}, nil
}

// messageAt counts as Confluent's deserializer does: only the messages that the text declares.
func messageAt(messages protoreflect.MessageDescriptors, declared map[protoreflect.FullName]bool, path []int) (kind protoreflect.MessageDescriptor, _ error) {
	for _, index := range path {
		kind = nil
		for i := 0; i < messages.Len() && index >= 0; i++ {
			if !declared[messages.Get(i).FullName()] {
				continue
			} else if index--; index < 0 {
				kind = messages.Get(i)
			}
		}
		if kind == nil {
			return nil, fmt.Errorf("it has no message at %v", path)
		}
		messages = kind.Messages()
	}
	if kind == nil {
		return nil, errors.New("the value names no message")
	}
	return kind, nil
}

// withNumbers takes the quotes off the message's own 64-bit integers, which Protobuf's JSON makes strings, and gives its doubles a point.
func withNumbers(text []byte, kind protoreflect.MessageDescriptor) (json.RawMessage, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, err
	}
	for name, value := range fields {
		field := kind.Fields().ByTextName(name)
		if field == nil || field.IsList() {
			continue
		}
		switch field.Kind() {
		case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind, protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
			fields[name] = bytes.Trim(value, `"`)
		case protoreflect.DoubleKind, protoreflect.FloatKind:
			fields[name] = withPoint(value)
		}
	}
	return marshal(fields)
}
