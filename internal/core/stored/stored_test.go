package stored

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestJoinedPiecesReadAsOne(t *testing.T) {
	all := Join(Memory(nil), Memory("ab"), Memory(nil), Join(Memory("c"), Section(bytes.NewReader([]byte("xdefx")), 1, 3)), Memory(nil))
	if err := iotest.TestReader(io.NewSectionReader(all, 0, all.Size()), []byte("abcdef")); err != nil {
		t.Error(err)
	}
}

func TestAFieldIsLeftUnreadAndAShortMessageRefused(t *testing.T) {
	encoded, _ := proto.Marshal(&journalpb.CellState{Id: 1 << 60, Program: 7, State: bytes.Repeat([]byte("s"), 300)})
	var rest journalpb.CellState
	states, err := UnmarshalAround(bytes.NewReader(encoded), 3, &rest)
	if err != nil || len(states) != 1 || states[0].Size() != 300 || !proto.Equal(&rest, &journalpb.CellState{Id: 1 << 60, Program: 7}) {
		t.Fatalf("got %v, %v and %v", states, &rest, err)
	}
	for size := range encoded {
		_, err := UnmarshalAround(Memory(encoded[:size]), 3, &rest)
		if want := proto.Unmarshal(encoded[:size], &rest); (err == nil) != (want == nil) {
			t.Errorf("the first %d bytes give %v, and protobuf says %v", size, err, want)
		}
	}
}
