package model

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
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
	var others []byte
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if number == field && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagSize:])
			values = append(values, value)
		} else {
			others = append(others, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return values, proto.Unmarshal(others, msg)
}
