package vm

import (
	"unsafe"
)

// Go cannot interrupt one copy of memory, and a collection that starts meanwhile stops every
// other goroutine until it ends. Into fresh pages that takes most of a millisecond for each
// megabyte. So whatever a program can make large is copied through these functions, in strides.

const strideBytes = 128 << 10

func bytesOf[T any](n int) int64 {
	var element T
	return int64(n) * int64(unsafe.Sizeof(element))
}

// copyBulk is copy for slices that do not overlap.
func copyBulk[T any](dst, src []T) int {
	n, stride := min(len(dst), len(src)), int(strideBytes/bytesOf[T](1))
	if n <= stride {
		return copy(dst, src)
	}
	for done := 0; done < n; {
		done += copyStride(dst[done:min(done+stride, n)], src[done:])
	}
	return n
}

// copyStride is never inlined, because entering a function is where Go interrupts.
//
//go:noinline
func copyStride[T any](dst, src []T) int { return copy(dst, src) }

// Grow is slices.Grow for memory that a program can make large. It may call Config.Long.
func Grow[T any](m *Machine, s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	if doubled := max(len(s)+n, 2*len(s)); bytesOf[T](doubled) < largeBytes {
		return append(make([]T, 0, doubled), s...)
	}
	size := max(len(s)+n, len(s)+len(s)/4)
	m.announce(bytesOf[T](size) / bytesPerFuel)
	grown := make([]T, len(s), size)
	copyBulk(grown, s)
	return grown
}

// appendBulk is append, by way of Grow.
func appendBulk[T any](m *Machine, s []T, more ...T) []T {
	if len(more) == 1 && len(s) < cap(s) {
		return append(s, more[0])
	}
	s = Grow(m, s, len(more))
	return s[:len(s)+copyBulk(s[len(s):cap(s)], more)]
}

// bytesIn returns the bytes of s, which must only be read.
func bytesIn(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// ownedText returns b as a string. Nothing may change b while the string is in use.
func ownedText(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// textChunk is the size of the blocks that the shortest strings share. It is so small because one of them keeps all its block alive.
const textChunk = 32

// blankText returns memory for a string of n bytes, which the caller must all set.
func (s *Scratch) blankText(n int) []byte {
	if n > len(s.chunk) {
		if n > textChunk/2 {
			return make([]byte, n)
		}
		s.chunk = new([textChunk]byte)[:]
	}
	text := s.chunk[:n:n]
	s.chunk = s.chunk[n:]
	return text
}

// concatText returns the bytes of a and then b, as a string of its own.
func (s *Scratch) concatText(a, b []byte) string {
	joined := s.blankText(len(a) + len(b))
	if len(joined) > textChunk/2 {
		copyBulk(joined[copyBulk(joined, a):], b)
		return ownedText(joined)
	}
	for i, c := range a { //nolint:staticcheck // copy would take longer to call
		joined[i] = c
	}
	for i, c := range b {
		joined[len(a)+i] = c
	}
	return ownedText(joined)
}

// fillBulk fills dst with copies of a pattern whose length divides its own.
func fillBulk[T any](dst, pattern []T) {
	for done := copyBulk(dst, pattern); done < len(dst); {
		done += copyBulk(dst[done:], dst[:done])
	}
}
