// Package wire encodes the messages that actors send between nodes.
//
// A frame is four little-endian 32-bit words and a body: the body's size, the
// sender's port, the receiver's port, and the FNV-1a hash of the message's full
// protobuf name. It never names a node; the connection does. A frame with all
// four words zero is a heartbeat.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// HeaderSize is the size of a frame without its body.
const HeaderSize = 16

// MaxBody returns the largest message that two nodes may exchange. Only journal
// nodes send each other snapshots.
func MaxBody(a, b model.NodeID) int {
	if a.Role() == model.Journal && b.Role() == model.Journal {
		return 320 << 20
	}
	return 64 << 20
}

// ErrTooLarge reports a frame past the reader's limit.
var ErrTooLarge = errors.New("frame is too large")

// Frame is one message between two nodes.
type Frame struct {
	From, To actor.Port
	// Message is nil for a heartbeat, and for a type that only a later release knows.
	Message proto.Message
	// Size is that of the encoded message.
	Size int
}

// NewFrame measures a message, which must not change afterwards. It panics unless
// msg is a proto.Message.
func NewFrame(from, to actor.Port, msg any) Frame {
	message, ok := msg.(proto.Message)
	if !ok {
		panic(fmt.Sprintf("wire: %T cannot be sent to another node", msg))
	}
	return Frame{From: from, To: to, Message: message, Size: proto.Size(message)}
}

type registry struct {
	ids   map[reflect.Type]uint32
	types map[uint32]protoreflect.MessageType
}

// known holds every message type linked into the program.
var known = sync.OnceValue(func() registry {
	r := registry{map[reflect.Type]uint32{}, map[uint32]protoreflect.MessageType{}}
	protoregistry.GlobalTypes.RangeMessages(func(t protoreflect.MessageType) bool {
		name, hash := t.Descriptor().FullName(), fnv.New32a()
		hash.Write([]byte(name))
		id := hash.Sum32()
		if id == 0 || r.types[id] != nil {
			panic(fmt.Sprintf("wire: the hash of %s is taken; rename the message", name))
		}
		r.ids[reflect.TypeOf(t.Zero().Interface())], r.types[id] = id, t
		return true
	})
	return r
})

// Append encodes a frame made by NewFrame onto buf. After an error, buf is as it was.
func (f Frame) Append(buf []byte) ([]byte, error) {
	out := buf
	for _, word := range [...]uint32{0, uint32(f.From), uint32(f.To), known().ids[reflect.TypeOf(f.Message)]} {
		out = binary.LittleEndian.AppendUint32(out, word)
	}
	out, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(out, f.Message)
	if err != nil {
		return buf, fmt.Errorf("encoding %T: %w", f.Message, err)
	}
	binary.LittleEndian.PutUint32(out[len(buf):], uint32(len(out)-len(buf)-HeaderSize))
	return out, nil
}

// AppendHeartbeat encodes a frame that only shows that its sender is alive.
func AppendHeartbeat(buf []byte) []byte { return append(buf, make([]byte, HeaderSize)...) }

// Decode reads one whole frame. The message shares no memory with buf.
func Decode(buf []byte) (Frame, error) {
	if len(buf) < HeaderSize || int(binary.LittleEndian.Uint32(buf)) != len(buf)-HeaderSize {
		return Frame{}, io.ErrUnexpectedEOF
	}
	return decode(buf[:HeaderSize], buf[HeaderSize:])
}

func decode(header, body []byte) (Frame, error) {
	f := Frame{
		From: actor.Port(binary.LittleEndian.Uint32(header[4:])),
		To:   actor.Port(binary.LittleEndian.Uint32(header[8:])),
		Size: len(body),
	}
	t := known().types[binary.LittleEndian.Uint32(header[12:])]
	if t == nil {
		return f, nil
	}
	f.Message = t.New().Interface()
	// Merging into a new message skips a needless reset.
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(body, f.Message); err != nil {
		return Frame{}, fmt.Errorf("decoding %s: %w", t.Descriptor().FullName(), err)
	}
	return f, nil
}

// keptBuffer is the largest buffer that a Reader keeps between frames.
const keptBuffer = 1 << 20

// Reader reads frames from a stream.
type Reader struct {
	source  io.Reader
	maxBody int
	header  [HeaderSize]byte
	body    []byte
}

// NewReader returns a Reader that refuses bodies past maxBody.
func NewReader(source io.Reader, maxBody int) *Reader {
	return &Reader{source: source, maxBody: maxBody}
}

// Next returns the next frame. The stream is useless after an error.
func (r *Reader) Next() (Frame, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return Frame{}, err
	}
	size := int(binary.LittleEndian.Uint32(r.header[:]))
	if size > r.maxBody {
		return Frame{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, r.maxBody)
	}
	body := r.body
	if size > keptBuffer {
		body = make([]byte, size)
	} else if size > len(body) {
		body = make([]byte, min(2*size, keptBuffer))
		r.body = body
	}
	if _, err := io.ReadFull(r.source, body[:size]); err != nil {
		return Frame{}, err
	}
	return decode(r.header[:], body[:size])
}
