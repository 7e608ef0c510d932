package debugger

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

func TestManyChangedInputsHideNoOtherChange(t *testing.T) {
	var jobs [2]*reprisev1.Job
	var dialogues [2]*dialogue
	for run := range jobs {
		version := fmt.Sprint(run)
		m := &script.Manifest{Format: script.Version, Main: "fit.py", Files: []script.File{{Name: "model.py", SHA256: version}}}
		for i := range fewSettings + 2 {
			m.Files = append(m.Files, script.File{Name: fmt.Sprint("data/", i), SHA256: version, Input: true})
		}
		args, _ := json.Marshal(script.Args{Script: m})
		jobs[run] = &reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: string(args)}}
		dialogues[run] = &dialogue{environment: &script.Environment{Packages: map[string]string{"zfit": version}}}
	}
	found := scriptSettings(jobs, dialogues)
	if len(found) != fewSettings+3 || found[0].Name != "script file model.py" || found[1].Name != "script version of zfit" || found[len(found)-1].Name != "and 2 more input files" {
		t.Errorf("got %v", found)
	}
}
