package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func encode(t testing.TB, msg proto.Message) []byte {
	t.Helper()
	data, err := NewFrame(1, 2, msg).Append(nil)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestFrameBytesAreStable(t *testing.T) {
	const want = "02000000" + "01000000" + "02000000" + "0706da83" + "0807"
	if got := hex.EncodeToString(encode(t, &meshpb.Offer{Id: 7})); got != want {
		t.Fatalf("frame %s, want %s", got, want)
	}
}

func TestReaderSkipsUnknownTypesAndRefusesLargeFrames(t *testing.T) {
	msg := &raftpb.Message{Entries: []*raftpb.Entry{{Data: []byte("entry")}}}
	unknown := encode(t, msg)
	unknown[12]++
	stream := bytes.Join([][]byte{AppendHeartbeat(nil), unknown, encode(t, msg), encode(t, &meshpb.Offer{Inputs: make([]byte, 100)})}, nil)
	r := NewReader(bytes.NewReader(stream), 100)
	for i, want := range []proto.Message{nil, nil, msg} {
		if f, err := r.Next(); err != nil || !proto.Equal(f.Message, want) {
			t.Fatalf("frame %d: %v, %v", i, f, err)
		}
	}
	if _, err := r.Next(); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("large frame: %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encode(f, &meshpb.Offer{Id: 1, Inputs: []byte("inputs")}))
	f.Add(append(encode(f, &meshpb.Outputs{Outputs: []*meshpb.Output{{Cell: 3}}}), AppendHeartbeat(nil)...))
	f.Add(encode(f, &raftpb.Message{Entries: []*raftpb.Entry{{Data: []byte("entry")}}}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := NewReader(bytes.NewReader(stream), 1<<16)
		for frame, err := r.Next(); err == nil; frame, err = r.Next() {
			if frame.Message == nil {
				continue
			}
			if again, err := Decode(encode(t, frame.Message)); err != nil || !proto.Equal(again.Message, frame.Message) {
				t.Fatalf("%v came back as %v, %v", frame.Message, again.Message, err)
			}
		}
	})
}
