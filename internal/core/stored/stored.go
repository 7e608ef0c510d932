// Package stored handles bytes that may be too many for memory, such as a checkpoint or the state of a cell.
// It is pure: whoever has a disk brings the files.
package stored

import (
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Bytes never change. They may be read from any goroutine.
type Bytes interface {
	io.ReaderAt
	Size() int64
}

// File grows at its end. It lasts for as long as anything refers to it.
type File interface {
	io.Writer
	Bytes
}

// Memory is Bytes that are at hand.
type Memory []byte

// Size implements Bytes.
func (m Memory) Size() int64 { return int64(len(m)) }

// ReadAt implements Bytes.
func (m Memory) ReadAt(p []byte, offset int64) (int, error) {
	n := copy(p, m[min(offset, m.Size()):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// Buffer is a File in memory.
type Buffer struct{ Memory }

// Write implements File.
func (b *Buffer) Write(p []byte) (int, error) {
	b.Memory = append(b.Memory, p...)
	return len(p), nil
}

// ErrDamaged is the error of reading other bytes from a File than were written.
var ErrDamaged = errors.New("the disk returned other bytes than were spilled to it")

// Section returns some of the bytes, without a copy.
func Section(b Bytes, offset, size int64) Bytes {
	if m, ok := b.(Memory); ok {
		return m[offset : offset+size]
	}
	return io.NewSectionReader(b, offset, size)
}

// Read returns the bytes, which the caller must not change.
func Read(b Bytes) ([]byte, error) {
	if m, ok := b.(Memory); ok {
		return m, nil
	}
	all := make([]byte, b.Size())
	_, err := io.ReadFull(io.NewSectionReader(b, 0, b.Size()), all)
	return all, err
}

// Copy writes the bytes, without holding them all in memory.
func Copy(to io.Writer, b Bytes) error {
	window := make([]byte, min(b.Size(), 64<<10))
	for at := int64(0); at < b.Size(); at += int64(len(window)) {
		window = window[:min(int64(len(window)), b.Size()-at)]
		if n, err := b.ReadAt(window, at); n < len(window) {
			return err
		}
		if _, err := to.Write(window); err != nil {
			return err
		}
	}
	return nil
}

// Join returns the pieces one after another, without a copy.
func Join(pieces ...Bytes) Bytes {
	j := &joined{pieces, make([]int64, 1, len(pieces)+1)}
	for i, piece := range pieces {
		j.starts = append(j.starts, j.starts[i]+piece.Size())
	}
	return j
}

type joined struct {
	pieces []Bytes
	// starts holds the offset of each piece, and then the size.
	starts []int64
}

func (j *joined) Size() int64 { return j.starts[len(j.pieces)] }

func (j *joined) ReadAt(p []byte, offset int64) (done int, err error) {
	after, _ := slices.BinarySearch(j.starts, offset+1)
	for i := after - 1; done < len(p); i++ {
		if i >= len(j.pieces) {
			return done, io.EOF
		}
		at := offset + int64(done)
		part := p[done:][:min(int64(len(p)-done), j.starts[i+1]-at)]
		if n, err := j.pieces[i].ReadAt(part, at-j.starts[i]); n < len(part) {
			return done + n, err
		}
		done += len(part)
	}
	return done, nil
}

// FieldHead returns what goes before a protobuf field of that many bytes.
func FieldHead(field protowire.Number, size int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(size))
}

// longestHead holds a field's tag, and its number or length.
const longestHead = 20

// UnmarshalAround decodes a message but for one field of bytes or messages, whose values it returns unread.
func UnmarshalAround(encoded Bytes, field protowire.Number, msg proto.Message) (values []Bytes, err error) {
	others, err := Split(encoded, func(number protowire.Number, value Bytes) bool {
		if number == field {
			values = append(values, value)
		}
		return number == field
	})
	if err != nil {
		return nil, err
	}
	return values, proto.Unmarshal(others, msg)
}

// Split offers each field of bytes or messages, unread. It returns the message without those that were taken.
func Split(encoded Bytes, take func(field protowire.Number, value Bytes) bool) (others []byte, err error) {
	for at := int64(0); at < encoded.Size(); {
		left := encoded.Size() - at
		head, err := Read(Section(encoded, at, min(left, longestHead)))
		if err != nil {
			return nil, err
		}
		number, headSize, valueSize := consumeHead(head)
		switch {
		case headSize < 0:
			return nil, protowire.ParseError(int(headSize))
		case valueSize > uint64(left-headSize):
			return nil, io.ErrUnexpectedEOF
		}
		size := headSize + int64(valueSize)
		if number == 0 || !take(number, Section(encoded, at+headSize, int64(valueSize))) {
			other, err := Read(Section(encoded, at, size))
			if err != nil {
				return nil, err
			}
			others = append(others, other...)
		}
		at += size
	}
	return others, nil
}

// consumeHead measures a field. One that has no length is all head, and gets the number 0.
func consumeHead(head []byte) (number protowire.Number, headSize int64, valueSize uint64) {
	number, wireType, tagSize := protowire.ConsumeTag(head)
	if tagSize < 0 || wireType != protowire.BytesType {
		_, _, size := protowire.ConsumeField(head)
		return 0, int64(size), 0
	}
	valueSize, lengthSize := protowire.ConsumeVarint(head[tagSize:])
	if lengthSize < 0 {
		return 0, int64(lengthSize), 0
	}
	return number, int64(tagSize + lengthSize), valueSize
}
