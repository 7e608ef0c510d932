package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Bad memory respects no interface, so bits are flipped by reflection, and the code under test has no hooks for it.

// verdict says what a search does with a value and all that it holds.
type verdict int

const (
	// asAbove treats it like the value that holds it.
	asAbove verdict = iota
	take
	skip
)

// search collects, in an order that depends only on the run, the places in which a bit may flip.
type search struct {
	judge  func(field string, v reflect.Value) verdict
	seen   map[any]bool
	places []reflect.Value
}

func placesIn(root any, judge func(field string, v reflect.Value) verdict) []reflect.Value {
	s := search{judge: judge, seen: map[any]bool{}}
	s.visit("", reflect.ValueOf(&root).Elem(), false)
	return s.places
}

// isOutside reports whether a type leads out of a node's own memory.
func isOutside(t reflect.Type) bool {
	path := t.PkgPath()
	return path != "" && (!strings.Contains(path, "/reprise/") || strings.Contains(path, "/platform/") || strings.Contains(path, "/lab/"))
}

func (s *search) visit(field string, v reflect.Value, taken bool) {
	if !v.IsValid() || isOutside(v.Type()) {
		return
	}
	switch s.judge(field, v) {
	case skip:
		return
	case take:
		taken = true
	case asAbove:
	}
	if bits, isLeaf := bitsOf(v); isLeaf {
		if taken && bits > 0 && v.CanSet() {
			s.places = append(s.places, v)
		}
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !s.seen[v.Interface()] {
			s.seen[v.Interface()] = true
			s.visit(field, v.Elem(), taken)
		}
	case reflect.Interface:
		s.visit(field, v.Elem(), taken)
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			s.visit(field, v.Index(i), taken)
		}
	case reflect.Map:
		s.visitMap(field, v, taken)
	case reflect.Struct:
		for i := 0; i < v.NumField() && v.CanAddr(); i++ {
			s.visit(v.Type().Field(i).Name, reflect.NewAt(v.Field(i).Type(), v.Field(i).Addr().UnsafePointer()).Elem(), taken)
		}
	default:
	}
}

func (s *search) visitMap(field string, v reflect.Value, taken bool) {
	if kind := v.Type().Key().Kind(); kind == reflect.Pointer || kind == reflect.Interface {
		return // Addresses differ from run to run.
	}
	keys := v.MapKeys()
	slices.SortFunc(keys, func(a, b reflect.Value) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	for _, key := range keys {
		s.visit(field, v.MapIndex(key), taken)
	}
}

// lowBits of a number may flip. The higher ones would mostly give a job that never ends.
const lowBits = 3

// bitsOf returns how many bits may flip in a value, if it holds no further values.
func bitsOf(v reflect.Value) (bits int, isLeaf bool) {
	switch {
	case v.CanInt() || v.CanUint():
		return lowBits, true
	case v.Kind() == reflect.Bool:
		return 1, true
	case v.Kind() == reflect.String:
		return 7 * v.Len(), true
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return 8 * v.Len(), true
	}
	if value, ok := reflect.TypeAssert[vm.Value](v); ok && value.Kind() == vm.KindInt {
		return lowBits, true
	} else if ok {
		return 0, true
	}
	bytes, ok := reflect.TypeAssert[stored.Memory](v)
	return 8 * len(bytes), ok
}

// flip changes one bit. Bytes are copied first, since the simulator or a constant may share them.
func flip(r *rand.Rand, v reflect.Value) {
	bits, _ := bitsOf(v)
	bit := r.IntN(bits)
	flipped := func(bytes []byte) []byte {
		bytes = slices.Clone(bytes)
		bytes[bit%len(bytes)] ^= 1 << (bit / len(bytes))
		return bytes
	}
	switch {
	case v.CanInt():
		v.SetInt(v.Int() ^ 1<<bit)
	case v.CanUint():
		v.SetUint(v.Uint() ^ 1<<bit)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(string(flipped([]byte(v.String()))))
	case v.Kind() == reflect.Slice:
		v.SetBytes(flipped(v.Bytes()))
	case v.Kind() == reflect.Interface:
		v.Set(reflect.ValueOf(stored.Memory(flipped(v.Elem().Bytes()))))
	default:
		n, _ := v.Interface().(vm.Value).AsInt()
		v.Set(reflect.ValueOf(vm.Int(n ^ 1<<bit)))
	}
}
