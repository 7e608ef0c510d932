package commands

import (
	"bytes"
	"errors"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func TestDescribingStreamedShotsTakesLinearWork(t *testing.T) {
	const shots = 10_000
	command := &reprisev1.Command{Streamed: slices.Repeat([]*reprisev1.Payload{{Value: &reprisev1.Payload_Json{Json: `{"bits":"01"}`}}}, shots)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	text := describeCommand(command)
	runtime.ReadMemStats(&after)
	if lines, each := strings.Count(text, "streamed"), (after.TotalAlloc-before.TotalAlloc)/shots; lines != shots || each > 20_000 {
		t.Errorf("%d shots are shown, and each took %d bytes", lines, each)
	}
}

func TestARerunsWholeFloatsAreNotShownAsInts(t *testing.T) {
	for want, value := range map[string]float64{"2.0": 2, "100000000000000000000.0": 1e20, "-0.0": math.Copysign(0, -1), "0.5": 0.5, `"+Inf"`: math.Inf(1)} {
		var stdout bytes.Buffer
		command := newRerunCommand()
		command.SetOut(&stdout)
		emitted := &reprisev1.Emitted{Kind: &reprisev1.Emitted_Float{Float: value}}
		err := errors.Join(command.ParseFlags([]string{"--json"}), (&printer{command}).showRerun(&reprisev1.Rerun{State: "succeeded", Telemetry: []*reprisev1.Emitted{emitted}}))
		if err != nil || !strings.Contains(stdout.String(), `"value":`+want+"}") {
			t.Errorf("%s is shown in %s: %v", want, &stdout, err)
		}
	}
}

func TestACommandsPackedRowsAreShownAsCounts(t *testing.T) {
	payload := func(text string) *reprisev1.Payload {
		return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: text}}
	}
	wide := "1" + strings.Repeat("0", 125) + "1"
	for _, c := range []struct{ row, text, counts string }{
		{`{"row":3,"shots":3,"registers":[1,2],"packed":"255"}`, `row 3     3 shots: {"1 01":2,"0 10":1}` + "\n", `{"0 10":1,"1 01":2}`},
		{`{"row":0,"shots":1,"registers":[127],"packed":"4` + strings.Repeat("0", 30) + `1"}`, wide, `{"` + wide + `":1}`},
		{`{"row":0,"shots":1,"registers":[1],"packed":"1","extra":{"t":5}}`, `{"1":1}, with {"extra":{"t":5}}`, `{"1":1}`},
		{`{"row":0,"shots":2,"counts":{"0":2}}`, `2 shots: {"0":2}`, `{"0":2}`},
		{`{"row":0,"shots":2,"registers":[4],"packed":"1x1"}`, `"packed":"1x1"`, ""},
		{`{"row":0,"shots":1,"registers":[-3,9999999999],"packed":"1"}`, `"packed":"1"`, ""},
	} {
		for _, command := range []*reprisev1.Command{
			{Streamed: []*reprisev1.Payload{payload(c.row)}, Value: payload(`{"rows":[]}`)},
			{Value: payload(`{"rows":[` + c.row + `]}`)},
		} {
			whole, err := format.Marshal(withCounts(command))
			_, counts, _ := strings.Cut(string(whole), `"counts":`)
			if text := describeCommand(command); !strings.Contains(text, c.text) || err != nil || !strings.HasPrefix(counts, c.counts) || (counts == "") != (c.counts == "") {
				t.Errorf("%s is shown as\n%s%s: %v", c.row, text, whole, err)
			}
		}
	}
}
