package deputy

import (
	"context"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A request's body is the byte of its kind and then its struct in CBOR, and so is an answer without that byte. Fields go by their
// names, and unknown ones are skipped. So a field may be added, and none may be renamed. A tenant's requests have kinds from the range of its keys.

// NotTaken sends the client to an owner that is too old or too new for its deputy's request.
var NotTaken = Taken{Wait: func(context.Context) ([]byte, error) { return nil, kerr.NotCoordinator }}

// Ask is [Router.Pass], with the answer decoded.
func Ask[Answer any](r *Router, id format.Shard, origin *Origin, body []byte) shard.Pending[Answer] {
	pending, reply := shard.Expect[Answer]()
	r.Pass(id, origin, body, func(encoded []byte, err error) {
		var answer Answer
		if err == nil && Decode(encoded, &answer) != nil {
			err = kerr.NotCoordinator
		}
		reply(answer, err)
	})
	return pending
}

// Answering is the owner's side of Ask. begin gives the request its turn at the shard.
func Answering[Answer any](begin func() shard.Pending[Answer]) Taken {
	var pending shard.Pending[Answer]
	return Taken{Begin: func() { pending = begin() }, Wait: func(ctx context.Context) ([]byte, error) {
		answer, err := pending.Wait(ctx)
		if err != nil {
			return nil, err
		}
		return Encode(answer), nil
	}}
}

// Clients' strings need not be UTF-8, so they go as bytes.
var (
	encoding = must(cbor.EncOptions{String: cbor.StringToByteString}.EncMode())
	decoding = must(cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("deputy: %v", err))
	}
	return value
}

// Encode is for a request or an answer. It sends a list of errors as their codes.
func Encode(value any) []byte {
	if errs, are := value.([]error); are {
		codes := make([]int16, len(errs))
		for i, err := range errs {
			if err != nil {
				codes[i] = err.(*kerr.Error).Code
			}
		}
		value = codes
	}
	return must(encoding.Marshal(value))
}

// Decode reads what Encode wrote.
func Decode(encoded []byte, into any) error {
	errs, are := into.(*[]error)
	if !are {
		return decoding.Unmarshal(encoded, into)
	}
	var codes []int16
	err := decoding.Unmarshal(encoded, &codes)
	for _, code := range codes {
		*errs = append(*errs, kerr.ErrorForCode(code))
	}
	return err
}
