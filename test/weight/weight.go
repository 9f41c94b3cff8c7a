// Package weight tells how much memory values keep alive. Unlike the runtime's figures, that is the same in every run.
package weight

import (
	"math/bits"
	"reflect"
)

// Of counts once whatever the values share. It follows no function or channel, and leaves out the allocator's rounding.
func Of(values ...any) (bytes int64) {
	s := scale{}
	for _, value := range values {
		bytes += s.beyond(reflect.ValueOf(value))
	}
	return bytes
}

// A scale has the addresses that it has counted.
type scale map[uintptr]bool

func (s scale) isNew(v reflect.Value) bool {
	at := uintptr(v.UnsafePointer())
	seen := at == 0 || s[at]
	s[at] = true
	return !seen
}

// beyond is what a value points at.
func (s scale) beyond(v reflect.Value) (bytes int64) {
	switch kind := v.Kind(); {
	case kind == reflect.Interface && !v.IsNil():
		return s.beyond(v.Elem())
	case kind == reflect.Pointer && s.isNew(v):
		return int64(v.Type().Elem().Size()) + s.beyond(v.Elem())
	case kind == reflect.String && s.isNew(v):
		return int64(v.Len())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			bytes += s.beyond(v.Field(i))
		}
	case kind == reflect.Slice && s.isNew(v):
		bytes = int64(v.Cap()) * int64(v.Type().Elem().Size())
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			bytes += s.beyond(v.Index(i))
		}
	case kind == reflect.Map && s.isNew(v):
		// A map that has ever had an entry has eight slots at least, and doubles once seven eighths are taken.
		slots := int64(8) << bits.Len(uint(v.Len()/7))
		bytes = slots * int64(1+v.Type().Key().Size()+v.Type().Elem().Size())
		for key, value := range v.Seq2() {
			bytes += s.beyond(key) + s.beyond(value)
		}
	}
	return bytes
}
