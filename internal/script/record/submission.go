package record

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/python"
)

// A script gets these of a runner, unless it asks for others.
const (
	DefaultEnvironment = "default"
	DefaultMemoryMiB   = 2 << 10
	DefaultSeconds     = 24 * 60 * 60
)

// InstallingMark follows an environment's name where a runner offers it with any packages of its index added.
const InstallingMark = "+packages"

// programFiles make up the program of a script's job.
var programFiles = []string{"script.star", "session.star", "clocks.star", "flights.star", "windows.star", "sweeps.star"}

// Planned reports whether a job is an array or a schedule, or waits for others.
func Planned(spec *reprisev1.JobSpec) bool {
	return spec.GetArray() != nil || spec.GetSchedule() != nil || len(spec.GetAfter()) > 0
}

// IsRepeatOf reports whether a request has the script, files and arguments of a job that another release may have packed.
func IsRepeatOf(request *reprisev1.SubmitRequest, job *reprisev1.JobSpec) bool {
	asked, had := ManifestOf(request.Spec), ManifestOf(job)
	if asked == nil || had == nil || request.Filename != programFiles[0] {
		return false
	}
	if asked.Format, asked.Times = had.Format, had.Times; had.Format < 3 {
		asked.Folders = nil
		for i := range asked.Files {
			asked.Files[i].Executable = false
		}
	}
	return reflect.DeepEqual(asked, had)
}

// Submission returns the request for a script's job.
func Submission(m Manifest, spec *reprisev1.JobSpec) (*reprisev1.SubmitRequest, error) {
	m.Hosted, m.Planned = spec.GetHosting() != nil, Planned(spec)
	m.InArray = spec.GetArray() != nil && len(m.Requirements) > 0
	var source strings.Builder
	for _, name := range programFiles {
		text, err := python.Source.ReadFile("src/reprise/" + name)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(&source, "%s\n", text)
	}
	whole := &reprisev1.JobSpec{Name: strings.TrimSuffix(strings.TrimSuffix(m.Main, ".py"), ".ipynb")}
	proto.Merge(whole, spec)
	args, err := json.Marshal(Args{Script: &m})
	if whole.ArgsJson = string(args); m.Given != "" {
		whole.ArgsJson = strings.TrimSuffix(whole.ArgsJson, "}") + "," + m.Given[1:]
	}
	return &reprisev1.SubmitRequest{Filename: programFiles[0], Source: source.String(), Spec: whole}, err
}
