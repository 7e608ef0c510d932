package vm

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/stored"
)

const windowBytes = 2 << 20

// window lets a reader pass over a file without holding it. A buffer for all of a large state would
// need as many addresses in one piece as the state has bytes, and Go never gives addresses back.
type window struct {
	file stored.Bytes
	// next is the offset of the first byte that has not been in the buffer.
	next int64
	// stride is how many bytes are read at a time.
	stride int
	buffer []byte
}

func newReader(data stored.Bytes, stride int) reader {
	if atHand, ok := data.(stored.Memory); ok {
		return reader{data: atHand}
	}
	return reader{window: &window{file: data, stride: stride}}
}

// left returns how many bytes have yet to be taken.
func (r *reader) left() int {
	if r.window == nil {
		return len(r.data)
	}
	return len(r.data) + int(r.window.file.Size()-r.window.next)
}

// refill makes data, which has fewer, hold at least n bytes, or fails. It overwrites what was taken before.
func (r *reader) refill(n int) bool {
	if n > r.left() {
		r.fail(errTruncated)
		return false
	}
	w := r.window
	size := min(max(n, w.stride), r.left())
	w.buffer = slices.Grow(w.buffer[:0], size)[:size]
	fresh := w.buffer[copy(w.buffer, r.data):]
	if read, err := w.file.ReadAt(fresh, w.next); read < len(fresh) {
		r.fail(cmp.Or(err, errTruncated))
		return false
	}
	r.data, w.next = w.buffer, w.next+int64(len(fresh))
	return true
}

// takeSome takes from one to n things of that size, as many as are at hand.
func (r *reader) takeSome(n, size int) []byte { return r.take(size * max(1, min(n, len(r.data)/size))) }

// longText reads a string of n bytes that are not all at hand.
func (r *reader) longText(n int) string {
	text := make([]byte, 0, n)
	for len(text) < n {
		if text = append(text, r.takeSome(n-len(text), 1)...); r.err != nil {
			return ""
		}
	}
	return ownedText(text)
}

// array reads a length and as many elements.
func (r *reader) array(kind Kind) Value {
	v := arrayValue(kind, r.upTo(r.left()/8))
	for rest := v.array(); len(rest) > 0 && r.err == nil; {
		data := r.takeSome(len(rest), 8)
		fillArray(kind, rest[:len(data)/8], data)
		rest = rest[len(data)/8:]
	}
	return v
}
