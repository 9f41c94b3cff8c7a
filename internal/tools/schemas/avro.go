package schemas

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/twmb/avro"
)

func avroDecoder(text string, references []source) (decoder, error) {
	var named avro.SchemaCache
	for _, reference := range references {
		if _, err := named.Parse(reference.text); err != nil {
			return nil, fmt.Errorf("%s: %w", reference.name, err)
		}
	}
	schema, err := named.Parse(text)
	if err != nil {
		return nil, err
	}
	if string(schema.Canonical()) == `"bytes"` { // serializers leave out its length
		return func(payload []byte) (json.RawMessage, error) { return marshal(payload) }, nil
	}
	return func(payload []byte) (json.RawMessage, error) {
		var value any
		if rest, err := schema.Decode(payload, &value); err != nil {
			return nil, err
		} else if len(rest) > 0 {
			return nil, fmt.Errorf("%d bytes are left over", len(rest))
		}
		return marshal(forJSON(value))
	}, nil
}

// forJSON replaces what JSON has no form for. Avro's own JSON would show a decimal as its raw bytes.
func forJSON(value any) any {
	switch v := value.(type) {
	case map[string]any:
		for name, field := range v {
			v[name] = forJSON(field)
		}
	case []any:
		for i, item := range v {
			v[i] = forJSON(item)
		}
	case *big.Rat:
		digits, _ := v.FloatPrec()
		return json.Number(v.FloatString(max(digits, 1)))
	case time.Time:
		return v.Format(time.RFC3339Nano) // its own JSON ends with the year 9999
	case time.Duration:
		return time.Time{}.Add(v).Format("15:04:05.999999")
	case [16]byte:
		return fmt.Sprintf("%x-%x-%x-%x-%x", v[:4], v[4:6], v[6:8], v[8:10], v[10:])
	case float32:
		return finite(value, float64(v))
	case float64:
		return finite(value, v)
	}
	return value
}

func finite(value any, f float64) any {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return fmt.Sprint(f)
	}
	number, _ := json.Marshal(value) // a finite number always encodes
	return withPoint(number)
}
