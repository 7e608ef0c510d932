package lane

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestOneDenialOfAStampOutweighsAnyVouching(t *testing.T) {
	const stamp = journalpb.WrongSend_KIND_CROSSING
	d := docket{asked: []receipt{{cell: 1, kind: stamp}, {cell: 2, kind: stamp}, {cell: 3, kind: stamp}, {cell: 4}}}
	wrong := d.judge(&meshpb.Audited{Unknown: []uint32{2}})
	wrong = append(wrong, d.judge(&meshpb.Audited{Denied: []uint32{0}, Unknown: []uint32{1, 2}})...)
	for len(d.asked) > 0 {
		wrong = append(wrong, d.judge(&meshpb.Audited{Unknown: []uint32{0, 1}})...)
	}
	if len(wrong) != 2 || wrong[0].Cell != 1 || wrong[0].Unchecked || wrong[1].Cell != 3 || !wrong[1].Unchecked {
		t.Errorf("want cell 1 accused and cell 3 unchecked, got %v", wrong)
	}
}
