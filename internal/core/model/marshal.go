package model

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/stored"
)

// Marshal encodes a message that the system built itself, whose text is known to be valid UTF-8.
func Marshal(msg proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(msg)
	if err != nil {
		panic(err)
	}
	return data
}

// UnmarshalAround decodes all of a message but one field of bytes or messages, and returns
// that field's values. Unlike proto.Unmarshal it does not copy them, so it suits huge ones.
func UnmarshalAround(encoded []byte, field protowire.Number, msg proto.Message) (values [][]byte, err error) {
	sections, err := stored.UnmarshalAround(stored.Memory(encoded), field, msg)
	for _, section := range sections {
		values = append(values, section.(stored.Memory))
	}
	return values, err
}
