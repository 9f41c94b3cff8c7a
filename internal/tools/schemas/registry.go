// Package schemas turns values that a schema registry's serializers wrote into JSON.
//
// It tells a value that is at fault from a registry that is: only the first is a fact about the event.
package schemas

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/parquet-go/jsonlite"
	"github.com/twmb/franz-go/pkg/sr"
	"golang.org/x/sync/singleflight"
)

const (
	maxSchemas = 4096
	// maxReferences bounds the schemas that one may refer to, directly or not.
	maxReferences  = 256
	requestTimeout = 10 * time.Second
	// maxDepth is how deep package json lets a value be nested.
	maxDepth = 10_000
)

// ErrRegistry is in an error that says nothing of the value. Any other error is the value's own, and will not pass.
var ErrRegistry = errors.New("schema registry")

// A decoder takes what follows the schema's id in a value.
type decoder func(payload []byte) (json.RawMessage, error)

// A Registry keeps the schemas that it has fetched. Any goroutine may use it.
type Registry struct {
	client   *sr.Client
	decoders *lru.Cache[int, decoder]
	fetching singleflight.Group
}

// Open sends no request. A user and password in the address are used for basic authentication.
func Open(address string) (*Registry, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, errors.New("a schema registry's address is http://HOST:PORT or https://USER:PASSWORD@HOST:PORT")
	}
	options := []sr.ClientOpt{sr.HTTPClient(&http.Client{Timeout: requestTimeout}), sr.UserAgent("driftlog")}
	if password, given := u.User.Password(); given {
		options = append(options, sr.BasicAuth(u.User.Username(), password))
	}
	u.User = nil
	client, err := sr.NewClient(append(options, sr.URLs(u.String()))...)
	if err != nil {
		return nil, err
	}
	decoders, err := lru.New[int, decoder](maxSchemas)
	return &Registry{client: client, decoders: decoders}, err
}

// Names reports whether a value begins as one does that names its schema.
func Names(value []byte) bool {
	_, _, err := new(sr.ConfluentHeader).DecodeID(value)
	return err == nil
}

// JSON decodes a value that begins with a schema's id. One that is JSON already is returned as it is, even by a nil Registry.
func (r *Registry) JSON(ctx context.Context, value []byte) (json.RawMessage, error) {
	id, payload, err := new(sr.ConfluentHeader).DecodeID(value)
	switch {
	case err != nil:
		return checkJSON(value)
	case r == nil:
		return nil, fmt.Errorf("it is not JSON, and seems to name schema %d of a registry", id)
	}
	decode, err := r.decoder(ctx, id)
	if err != nil {
		return nil, err
	}
	decoded, err := decode(payload)
	if err != nil {
		return nil, fmt.Errorf("schema %d: %w", id, err)
	}
	return decoded, nil
}

func checkJSON(text []byte) (json.RawMessage, error) {
	// The quicker check recurses without a bound, so a value that is nested deeply enough would end the process.
	mayBeDeep := bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) > maxDepth
	switch {
	case mayBeDeep && !json.Valid(text):
		return nil, fmt.Errorf("it is not JSON, or is nested more than %d deep", maxDepth)
	case !mayBeDeep && !jsonlite.Valid(string(text)):
		return nil, errors.New("it is not JSON")
	}
	return text, nil
}

// withPoint keeps a floating-point number that happens to be whole from being taken for an integer.
func withPoint(number []byte) json.RawMessage {
	if len(bytes.Trim(number, "-0123456789")) > 0 {
		return number
	}
	return append(slices.Clip(number), ".0"...)
}

// marshal leaves <, > and & as they are.
func marshal(value any) (json.RawMessage, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSpace(text.Bytes()), err
}

func (r *Registry) decoder(ctx context.Context, id int) (decoder, error) {
	if decode, known := r.decoders.Get(id); known {
		return decode, nil
	}
	fetched, err, _ := r.fetching.Do(strconv.Itoa(id), func() (any, error) {
		decode, err := r.compile(ctx, id)
		if errors.Is(err, ErrRegistry) {
			return nil, err
		} else if err != nil {
			decode = func([]byte) (json.RawMessage, error) { return nil, err }
		}
		r.decoders.Add(id, decode)
		return decode, nil
	})
	decode, _ := fetched.(decoder)
	return decode, err
}

// A source is a schema's text, under the name by which another refers to it.
type source struct{ name, text string }

func (r *Registry) compile(ctx context.Context, id int) (decoder, error) {
	schema, err := r.client.SchemaByID(ctx, id)
	if refusal, refused := errors.AsType[*sr.ResponseError](err); refused && refusal.ErrorCode == sr.ErrSchemaNotFound.Code {
		return nil, errors.New("the registry does not have it")
	} else if err != nil {
		return nil, fmt.Errorf("%w, schema %d: %w", ErrRegistry, id, err)
	}
	if schema.Type == sr.TypeJSON {
		return checkJSON, nil
	}
	var sources []source
	if err := r.gather(ctx, schema.References, map[sr.SchemaReference]bool{}, &sources); err != nil {
		return nil, err
	}
	if schema.Type == sr.TypeProtobuf {
		return protobufDecoder(schema.Schema, sources)
	}
	return avroDecoder(schema.Schema, sources)
}

// gather adds the schemas that are referred to, each after those that it needs.
func (r *Registry) gather(ctx context.Context, references []sr.SchemaReference, seen map[sr.SchemaReference]bool, sources *[]source) error {
	for _, reference := range references {
		if seen[reference] {
			continue
		}
		if seen[reference] = true; len(seen) > maxReferences {
			return fmt.Errorf("it refers to more than %d others", maxReferences)
		}
		found, err := r.client.SchemaByVersion(sr.WithParams(ctx, sr.ShowDeleted), reference.Subject, reference.Version)
		if err != nil {
			return fmt.Errorf("%w, version %d of %q: %w", ErrRegistry, reference.Version, reference.Subject, err)
		}
		if err := r.gather(ctx, found.References, seen, sources); err != nil {
			return err
		}
		*sources = append(*sources, source{reference.Name, found.Schema.Schema})
	}
	return nil
}
