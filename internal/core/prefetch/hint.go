//go:build amd64 || arm64

package prefetch

import "unsafe"

// Bytes asks for n bytes at p. They need not belong to one object, or exist.
//
//go:noescape
func Bytes(p unsafe.Pointer, n uintptr)
