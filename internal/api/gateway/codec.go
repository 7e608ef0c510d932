package gateway

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// largeRequest is the size from which requests take turns to be decoded, which bounds the garbage that growing lists leave.
const largeRequest = 256 << 10

// codec replaces one of Connect's own, to bound decoding.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	turns     chan struct{}
}

// codecs share their turns.
type codecs struct{ binary, json codec }

func newCodecs() codecs {
	turns := make(chan struct{}, 2)
	// Unlike Connect's default, this refuses an unknown field, which in JSON is usually a typing error.
	fromJSON := func(data []byte, msg proto.Message) error {
		return protojson.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), msg)
	}
	return codecs{codec{"proto", proto.Marshal, proto.Unmarshal, turns}, codec{"json", protojson.Marshal, fromJSON, turns}}
}

func (c codecs) options() []connect.HandlerOption {
	withCharset := c.json
	withCharset.name += "; charset=utf-8"
	return []connect.HandlerOption{connect.WithCodec(c.binary), connect.WithCodec(c.json), connect.WithCodec(withCharset)}
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(msg any) ([]byte, error) { return c.marshal(msg.(proto.Message)) }

func (c codec) Unmarshal(data []byte, msg any) error {
	if len(data) >= largeRequest {
		c.turns <- struct{}{}
		defer func() { <-c.turns }()
	}
	return c.unmarshal(data, msg.(proto.Message))
}
