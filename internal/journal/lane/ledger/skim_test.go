package ledger

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestSkimmingADecisionFindsWhatDecodingDoes(t *testing.T) {
	for _, text := range []string{
		``, `start{}`, `start{owner:"ada"} author{user:"ada"}`, `granted{id:1 device:"p/0" agent:70000 start:5 end:6}`, `granted{id:1}`,
		`shared{id:1 agent:8}`, `succession{provider:"p" agent:9}`, `agent:300`, `moved{id:1 start:2 end:4}`, `missed:4`,
	} {
		var d journalpb.Decision
		if err := prototext.Unmarshal([]byte(text), &d); err != nil {
			t.Fatal(err)
		}
		want := max(d.GetGranted().GetAgent(), d.GetShared().GetAgent(), d.GetSuccession().GetAgent(), d.GetAgent())
		if agent, starts := skim(model.Marshal(&d)); agent != want || starts != (d.GetStart() != nil) {
			t.Errorf("%s: agent %d, and starts is %v", text, agent, starts)
		}
	}
}
