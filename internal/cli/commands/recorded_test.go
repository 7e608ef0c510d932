package commands

import (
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
