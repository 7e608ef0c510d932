package model

import "google.golang.org/protobuf/proto"

// Marshal encodes a message that the system built itself, whose text is known to be valid UTF-8.
func Marshal(msg proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(msg)
	if err != nil {
		panic(err)
	}
	return data
}
