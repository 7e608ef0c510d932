package devicepipe

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyAnAnswerToNoCallBreaksThePipe(t *testing.T) {
	answers := make(chan answer, 2)
	p := &pipe{lastID: 1, open: map[uint64]*awaited{1: {each: answers}}}
	late := `{"id": 1, "done": true} {"id": 1, "shot": {"bits": "0"}}`
	if err := p.read(json.NewDecoder(strings.NewReader(late))); err != nil || len(answers) != 1 {
		t.Errorf("a shot after its run's end gave %v, and %d answers", err, len(answers))
	}
	if err := p.read(json.NewDecoder(strings.NewReader(`{"id": 2, "done": true}`))); err == nil {
		t.Error("an answer to a call that was never made was accepted")
	}
}
