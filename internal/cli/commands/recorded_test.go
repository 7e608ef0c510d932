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
