package exporter

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func BenchmarkEncode(b *testing.B) {
	var events []event
	for i := range 10_000 {
		item := fmt.Sprintf(`{"sku":%d,"name":"item in a basket","price":0.%d},`, i*7919%100_000, i*104_729)
		value := fmt.Appendf(nil, `{"id":%q,"amount":%d,"card":{"token":%q},"items":[%s{}]}`, rand.Text(), i, rand.Text(), strings.Repeat(item, 14))
		events = append(events, event{Record: &kgo.Record{Offset: int64(i), Value: value}})
	}
	for name, columns := range map[string][]Column{"plain": nil, "columns": {{"amount", Int64}, {"card", String}, {"id", String}, {"items", String}}} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(events) * len(events[len(events)-1].Value)))
			for b.Loop() {
				if _, failures, err := newTable(columns, nil).encode(b.Context(), events); err != nil || failures > 0 {
					b.Fatal(failures, err)
				}
			}
		})
	}
}
