package vm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// writer appends the primitives of every encoding in this package.
type writer struct{ buf []byte }

// Uint writes an unsigned integer.
func (w *writer) Uint(n uint64) { w.buf = binary.AppendUvarint(w.buf, n) }

// Int writes a signed integer.
func (w *writer) Int(n int64) { w.buf = binary.AppendVarint(w.buf, n) }

// Bool writes a boolean.
func (w *writer) Bool(b bool) { w.byte(byte(count(b))) }

// String writes a string.
func (w *writer) String(s string) {
	w.size(len(s))
	w.buf = append(w.buf, s...)
}

// Bytes writes a byte slice.
func (w *writer) Bytes(b []byte) {
	w.size(len(b))
	w.buf = append(w.buf, b...)
}

func (w *writer) byte(b byte)   { w.buf = append(w.buf, b) }
func (w *writer) size(n int)    { w.Uint(uint64(n)) }
func (w *writer) word(n uint64) { w.buf = binary.LittleEndian.AppendUint64(w.buf, n) }

func (w *writer) words(words []uint64) { w.buf = model.AppendWords(w.buf, words) }

func writeList[T any](w *writer, list []T, write func(T)) {
	w.size(len(list))
	for _, item := range list {
		write(item)
	}
}

// reader undoes writer. After its first error it returns zeros.
type reader struct {
	data []byte
	err  error
	// window is nil if data is all that there is.
	window *window
}

var errTruncated = errors.New("the data is cut short or damaged")

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.data, r.window = nil, nil
}

// Err returns the first error so far.
func (r *reader) Err() error { return r.err }

// Finish returns the first error, or an error if any data is left.
func (r *reader) Finish() error {
	if r.left() > 0 {
		r.fail(fmt.Errorf("%d bytes are left over", r.left()))
	}
	return r.err
}

// Uint reads an unsigned integer.
func (r *reader) Uint() uint64 {
	n, size := binary.Uvarint(r.data)
	for size == 0 && r.refill(len(r.data)+1) {
		n, size = binary.Uvarint(r.data)
	}
	if size <= 0 || size > 1 && r.data[size-1] == 0 { // only the shortest form is canonical
		r.fail(errTruncated)
		return 0
	}
	r.data = r.data[size:]
	return n
}

// Int reads a signed integer.
func (r *reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

// Bool reads a boolean.
func (r *reader) Bool() bool { return r.upTo(1) == 1 }

// Count reads a Uint that counts things of at least one byte each, so that a
// damaged count cannot cause a huge allocation.
func (r *reader) Count() int { return r.upTo(max(0, r.left()-1)) }

// String reads a string.
func (r *reader) String() string {
	n := r.Count()
	if n > len(r.data) {
		return r.longText(n)
	}
	return string(r.take(n))
}

// Bytes reads a byte slice into new memory.
func (r *reader) Bytes() []byte { return bytes.Clone(r.take(r.Count())) }

func (r *reader) name() string { return string(r.take(r.upTo(MaxNameBytes))) }

func (r *reader) upTo(limit int) int {
	n := r.Uint()
	if n > uint64(limit) {
		r.fail(errTruncated)
		return 0
	}
	return int(n)
}

func (r *reader) int32() int32 {
	n := r.Int()
	if n != int64(int32(n)) {
		r.fail(errTruncated)
	}
	return int32(n)
}

// take returns bytes that, if they come from a file, last only until the next are read.
func (r *reader) take(n int) []byte {
	if n > len(r.data) && !r.refill(n) {
		return nil
	}
	taken := r.data[:n]
	r.data = r.data[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) word() uint64 {
	if b := r.take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// preamble returns the rules that the data names, which may be those in force or earlier ones.
func (r *reader) preamble(magic, what string, inForce rules.Set) (rules.Set, error) {
	if string(r.take(len(magic))) != magic {
		return rules.Set{}, fmt.Errorf("the data is not %s", what)
	}
	version := r.Uint()
	if version == 0 || version > uint64(inForce.Version()) {
		return rules.Set{}, model.LaterError(fmt.Sprintf("the %s has semantics version %d, but this release runs version %d; upgrade this node",
			what, version, inForce.Version()))
	}
	return rules.For(uint32(version))
}

func readList[T any](r *reader, read func() T) []T {
	var list []T
	for n := r.Count(); n > 0 && r.err == nil; n-- {
		list = append(list, read())
	}
	return list
}
