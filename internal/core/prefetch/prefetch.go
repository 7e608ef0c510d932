// Package prefetch tells the processor what memory will soon be read. A read that misses the cache holds up all that
// follows it, and a hint does not. Nothing here returns a value or can fault, so no result depends on it.
package prefetch

import "unsafe"

// Object asks for all of *p, which may be nil.
func Object[T any](p *T) {
	if p != nil {
		Bytes(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice asks for the first elements of s, up to that many bytes.
func Slice[T any](s []T, mostBytes uintptr) {
	if len(s) > 0 {
		Bytes(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}
