package api

import (
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// Kafka's strings are UTF-8, but a client may send any bytes as a name. It gets those back in what it needs for its work.
// Listings and descriptions are for other clients, some of which crash on them.

// withValidText returns a listing or description with "?" for what is not UTF-8. Kafka's U+FFFD could make a string too long for its field.
func withValidText(resp kmsg.Response) kmsg.Response {
	switch kmsg.Key(resp.Key()) {
	case kmsg.ListGroups, kmsg.DescribeGroups, kmsg.ConsumerGroupDescribe, kmsg.ListTransactions, kmsg.ListConfigResources, kmsg.DescribeACLs, kmsg.DescribeUserSCRAMCredentials:
	default:
		return resp
	}
	valid := true
	if eachString(reflect.ValueOf(resp), func(s reflect.Value) { valid = valid && utf8.ValidString(s.String()) }); valid {
		return resp
	}
	own := kmsg.ResponseForKey(resp.Key()) // since the response points into what the node keeps
	own.SetVersion(resp.GetVersion())
	if own.ReadFrom(resp.AppendTo(nil)) != nil {
		return resp // which does not fit its version, and is not sent
	}
	eachString(reflect.ValueOf(own), func(s reflect.Value) { s.SetString(strings.ToValidUTF8(s.String(), "?")) })
	return own
}

func eachString(v reflect.Value, visit func(reflect.Value)) {
	switch v.Kind() {
	case reflect.String:
		visit(v)
	case reflect.Pointer, reflect.Interface:
		eachString(v.Elem(), visit)
	case reflect.Struct:
		for i := range v.NumField() {
			eachString(v.Field(i), visit)
		}
	case reflect.Slice:
		if kind := v.Type().Elem().Kind(); kind == reflect.Struct || kind == reflect.String {
			for i := range v.Len() {
				eachString(v.Index(i), visit)
			}
		}
	}
}
