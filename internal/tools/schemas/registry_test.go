package schemas_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"driftlog/internal/tools/schemas"
)

func open(t *testing.T) (*schemas.Registry, *srfake.Registry) {
	fake := srfake.New()
	t.Cleanup(fake.Close)
	fake.SeedSchema("card", 1, 1, sr.Schema{Schema: `{"type":"record","name":"Card","fields":[{"name":"country","type":"string"}]}`})
	fake.SeedSchema("payment", 1, 2, sr.Schema{
		Schema: `{"type":"record","name":"Payment","fields":[{"name":"amount","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
			{"name":"card","type":["null","Card"]},{"name":"at","type":{"type":"long","logicalType":"timestamp-millis"}}]}`,
		References: []sr.SchemaReference{{Name: "Card", Subject: "card", Version: 1}},
	})
	fake.SeedSchema("card.proto", 1, 3, sr.Schema{Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; message Card { string country = 1; }`})
	fake.SeedSchema("refund", 1, 4, sr.Schema{
		Type: sr.TypeProtobuf,
		Schema: `syntax = "proto3"; import "card.proto"; import "google/protobuf/timestamp.proto";
			message First { bool done = 1; } message Outer { message Refund { int64 minor_units = 1; Card card = 2; google.protobuf.Timestamp at = 3; } }`,
		References: []sr.SchemaReference{{Name: "card.proto", Subject: "card.proto", Version: 1}},
	})
	fake.SeedSchema("note", 1, 5, sr.Schema{Type: sr.TypeJSON, Schema: `{"type":"object"}`})
	registry, err := schemas.Open(fake.URL())
	if err != nil {
		t.Fatal(err)
	}
	return registry, fake
}

const avroPayment = "\x00\x00\x00\x00\x02" + "\x04\x04\xd3" + "\x02\x04N&" + "\xd0\x0f"

func TestValuesOfEachKindBecomeJSON(t *testing.T) {
	registry, _ := open(t)
	for value, want := range map[string]string{
		avroPayment: `{"amount":12.35,"at":"1970-01-01T00:00:01Z","card":{"country":"N&"}}`,
		"\x00\x00\x00\x00\x04" + "\x04\x02\x00" + "\x08\x81\x80\x80\x80\x80\x80\x80\x10\x12\x04\x0a\x02NO": `{"card":{"country":"NO"},"minor_units":9007199254740993}`,
		"\x00\x00\x00\x00\x04" + "\x00":    `{"done":false}`,
		"\x00\x00\x00\x00\x05" + `{"a":1}`: `{"a":1}`,
		`{"plain":true}`:                   `{"plain":true}`,
	} {
		if got, err := registry.JSON(t.Context(), []byte(value)); err != nil || string(got) != want {
			t.Errorf("%q is %s (%v), want %s", value, got, err, want)
		}
	}
}

func TestABadValueIsToldFromARegistryThatFails(t *testing.T) {
	registry, fake := open(t)
	fake.Intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		http.Error(w, "no such page", http.StatusNotFound)
		return true
	})
	if _, err := registry.JSON(t.Context(), []byte(avroPayment)); !errors.Is(err, schemas.ErrRegistry) {
		t.Errorf("a wrong address gives %v", err)
	}
	fake.ClearInterceptors()
	for value, want := range map[string]string{
		avroPayment[:8]: "schema 2", avroPayment + "x": "1 bytes are left over", "\x00\x00\x00\x00\x63": "the registry does not have it",
		"\x00\x00\x00\x00\x04\x02\x12": "no message at [9]", "\x00\x00\x00\x00\x05{": "not JSON", "text": "not JSON",
	} {
		if _, err := registry.JSON(t.Context(), []byte(value)); err == nil || errors.Is(err, schemas.ErrRegistry) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q in it", value, err, want)
		}
	}
}

func TestAValueThatIsNestedTooDeeplyIsAtFault(t *testing.T) {
	var none *schemas.Registry
	if _, err := none.JSON(t.Context(), []byte(strings.Repeat("[", 15e6))); err == nil || !strings.Contains(err.Error(), "nested") {
		t.Errorf("a deep value gives %v", err)
	}
	if _, err := none.JSON(t.Context(), []byte("["+strings.Repeat("{},", 20_000)+"1]")); err != nil {
		t.Errorf("a wide value gives %v", err)
	}
}

func TestTypesThatJSONLacksKeepTheirMeaning(t *testing.T) {
	avro := func(text string) sr.Schema { return sr.Schema{Schema: text} }
	protobuf := func(text string) sr.Schema {
		return sr.Schema{Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; ` + text}
	}
	for _, c := range []struct {
		schema        sr.Schema
		payload, want string
	}{
		{avro(`"double"`), "\x00\x00\x00\x00\x00\x00\x59\xc0", `-100.0`},
		{avro(`"float"`), "\xcd\xcc\xcc\x3d", `0.1`},
		{avro(`"bytes"`), "\x02h", `"Amg="`},
		{avro(`{"type":"int","logicalType":"time-millis"}`), "\xb8\x17", `"00:00:01.5"`},
		{avro(`{"type":"long","logicalType":"timestamp-millis"}`), "\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01", `"292278994-08-17T07:12:55.807Z"`},
		{avro(`{"type":"fixed","name":"ID","size":16,"logicalType":"uuid"}`), "0123456789abcdef", `"30313233-3435-3637-3839-616263646566"`},
		{protobuf(`message M { double rate = 1; float odds = 2; }`), "\x00\x15\x00\x00\xc0\x7f", `{"odds":"NaN","rate":0.0}`},
		{
			protobuf(`import "google/type/money.proto"; import "google/type/decimal.proto"; import "google/type/date.proto"; import "google/type/timeofday.proto";
				import "confluent/type/decimal.proto"; import "confluent/meta.proto";
				message M { google.type.Money price = 1 [(confluent.field_meta) = { params: [{ key: "a", value: "b" }], tags: ["PII"] }]; }`),
			"\x00\x0a\x07\x0a\x03EUR\x10\x05", `{"price":{"currency_code":"EUR","units":"5","nanos":0}}`,
		},
		{protobuf(`message L { map<string, string> tags = 1; message Charge { int64 charged = 1; } message Refund { int64 refunded = 1; } }`), "\x04\x00\x02\x08\x07", `{"refunded":7}`},
		{protobuf(mapSpelledOut), "\x00\x12\x06\x0a\x01a\x12\x01b", `{"amount":0,"tags":{"a":"b"}}`},
		{protobuf(mapSpelledOut), "\x04\x00\x02\x08\x07", `{"refunded":7}`},
	} {
		registry, fake := open(t)
		fake.SeedSchema("odd", 1, 6, c.schema)
		if got, err := registry.JSON(t.Context(), []byte("\x00\x00\x00\x00\x06"+c.payload)); err != nil || string(got) != c.want {
			t.Errorf("%s gives %s (%v), want %s", c.schema.Schema, got, err, c.want)
		}
	}
}

// mapSpelledOut is as a registry prints the schema of a generated class.
const mapSpelledOut = `package shop; import "confluent/meta.proto";
	message Payment {
		int64 amount = 1 [(confluent.field_meta) = { tags: ["PII"] }, json_name = "sum"];
		repeated .shop.Payment.TagsEntry tags = 2;
		optional string note = 3;
		message TagsEntry { option map_entry = true; string key = 1; string value = 2; }
		message Refund { int64 refunded = 1; }
	}`

func TestAMapsEntryThatIsNoneIsAnError(t *testing.T) {
	for _, entry := range []string{``, `string key = 1;`, `double key = 1; string value = 2;`, `string key = 3; repeated string value = 4;`} {
		registry, fake := open(t)
		fake.SeedSchema("odd", 1, 6, sr.Schema{
			Type: sr.TypeProtobuf, Schema: `syntax = "proto3"; message M { repeated TagsEntry tags = 1; message TagsEntry { option map_entry = true; ` + entry + ` } }`,
		})
		if got, err := registry.JSON(t.Context(), []byte("\x00\x00\x00\x00\x06\x00\x0a\x00")); err == nil {
			t.Errorf("%q gives %s", entry, got)
		}
	}
}
