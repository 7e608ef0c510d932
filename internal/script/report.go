package script

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxReportedBytes of emitted values are in a report, as rerun.proto says.
const maxReportedBytes = 8 << 20

// Report describes a rerun of that record.
func (o *Outcome) Report(r *record.Record) *reprisev1.Rerun {
	report := &reprisev1.Rerun{
		RerunOf: r.Job.Id, State: o.State, Error: o.Error, Result: payloadOf(o.Result), CommandsMatched: uint32(o.Commands), Differs: o.differs(r),
		TelemetryOmitted: o.Omitted,
		Basis: &reprisev1.Basis{
			Computed: "the script, here, with its output and result",
			Read:     fmt.Sprintf("the outcomes of %d commands, the cluster's other answers, and the results of %d steps", o.Commands, o.StepsRead),
		},
	}
	for i := range r.Entries {
		if hasReplies(&r.Entries[i]) {
			report.CommandsRecorded += uint32(r.Entries[i].Commands)
		}
	}
	for _, e := range o.Emitted {
		report.Telemetry = append(report.Telemetry, &reprisev1.Emitted{Name: e.Name, Kind: &reprisev1.Emitted_Value{Value: payloadOf(e.Value)}})
	}
	return report
}

// emit keeps only the values that a report has room for, since a script may emit without end.
func (o *Outcome) emit(name string, value json.RawMessage) {
	if o.emittedBytes += len(name) + len(value); o.emittedBytes > maxReportedBytes {
		o.Omitted++
	} else {
		o.Emitted = append(o.Emitted, Emitted{name, value})
	}
}

func payloadOf(value json.RawMessage) *reprisev1.Payload {
	if value == nil {
		return nil
	}
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(value)}}
}

// differs names the first way in which a rerun is not the job. Each thread's output is compared apart.
func (o *Outcome) differs(r *record.Record) string {
	ours, theirs := stdoutByStrand(o.Output, r.Manifest), stdoutByStrand(r.Output, r.Manifest)
	strands := slices.AppendSeq(slices.Collect(maps.Keys(ours)), maps.Keys(theirs))
	slices.Sort(strands)
	for _, strand := range slices.Compact(strands) {
		for i := range max(len(ours[strand]), len(theirs[strand])) {
			if a, b := quoteLine(ours[strand], i), quoteLine(theirs[strand], i); a != b {
				return fmt.Sprintf("line %d of the output of thread %s is %.200s, and in the job %.200s", i+1, strand, a, b)
			}
		}
	}
	saved, recorded := maps.Clone(o.Saved), r.Outputs()
	if ours, theirs := takeExecuted(saved), takeExecuted(recorded); ours != theirs && ours != "" && theirs != "" {
		return "its cells show other values or pictures than the job's; --outputs keeps the executed notebook"
	}
	for _, name := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(saved)), maps.Keys(recorded)))) {
		if ours, theirs := saved[name].SHA256, recorded[name].SHA256; ours != theirs {
			return fmt.Sprintf("the hash of its file %q is %.16s, and in the job %.16s", name, cmp.Or(ours, "missing"), cmp.Or(theirs, "missing"))
		}
	}
	fromHome := o.fromHome(r)
	anywhere := func(text string) string { return libraries.ReplaceAllString(fromHome.Replace(text), "") }
	switch {
	case r.End == nil:
		return "the job's script has not reached its end"
	case anywhere(o.Error) != anywhere(r.End.Error):
		return fmt.Sprintf("it %s, and the job's script ended with %s", o.State, cmp.Or(r.End.Error, "no error"))
	case !slices.Equal(tokensOf(string(o.Result)), tokensOf(r.Job.Result.GetJson())):
		return fmt.Sprintf("its result is not the job's, which is %.200s", r.Job.Result.GetJson())
	}
	return o.differsInStderr(r)
}

// takeExecuted removes an executed notebook, whose file has times and addresses, and returns its digest.
func takeExecuted(files map[string]record.File) string {
	for name, file := range files {
		if file.IsExecutedNotebook() {
			delete(files, name)
			return file.Essence()
		}
	}
	return ""
}

// fromHome removes the script's folder, which is another in each start, from paths.
func (o *Outcome) fromHome(r *record.Record) *strings.Replacer {
	homes := []string{o.folder + "/", "/"}
	for _, each := range r.Environments {
		homes = append(homes, each.Folder+"/", "/")
	}
	return strings.NewReplacer(homes...)
}

// libraries matches the folder of a package, which is another on each machine.
var libraries = regexp.MustCompile(`/[^\s'"()]*/site-packages/`)

// folders matches the start of an absolute path.
var folders = regexp.MustCompile(`(?:^|\B)/(?:[^/\s"]+/)+`)

// differsInStderr compares which lines there are, since a warning is given only once, wherever a start first meets it.
// It passes over what is no result: times, folders, ids of processes, progress bars, a failure's traceback and the host's remarks.
func (o *Outcome) differsInStderr(r *record.Record) string {
	fromHome := o.fromHome(r)
	read := func(lines []record.Line) map[string]string {
		texts := map[string]string{}
		for _, line := range lines {
			isTraceback := o.Error != "" && strings.HasPrefix(line.Text, "  ")
			if isPools(line.Strand) { // A pool's worker complains if its script is killed.
				continue
			}
			if text := strings.TrimSpace(line.Text); line.Stream == record.Stderr && text != "" && !isTraceback && !strings.Contains(strings.TrimSuffix(line.Text, "\r\n"), "\r") && !strings.HasPrefix(text, remarkPrefix) {
				texts[withoutReadings(folders.ReplaceAllLiteralString(fromHome.Replace(text), "/"))] = text
			}
		}
		return texts
	}
	ours, theirs := read(o.Output), read(r.Output)
	ours, theirs = withoutIDs(ours, theirs, o.processes)
	for _, key := range slices.Sorted(maps.Keys(ours)) {
		if theirs[key] == "" {
			return fmt.Sprintf("its standard error has the line %.200q, and the job's has not", ours[key])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(theirs)) {
		if ours[key] == "" {
			return fmt.Sprintf("its standard error lacks the job's line %.200q", theirs[key])
		}
	}
	return ""
}

// tokensOf reads a result, whose floats the job has written in its own way. Whole numbers keep every digit.
func tokensOf(result string) (tokens []json.Token) {
	decoder := json.NewDecoder(strings.NewReader(cmp.Or(result, "null")))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if number, is := token.(json.Number); is && strings.ContainsAny(string(number), ".eE") {
			token, _ = number.Float64() // It is infinite if it does not fit.
		}
		tokens = append(tokens, token)
	}
	return tokens
}

// stdoutByStrand leaves out the times that a notebook's magics print.
func stdoutByStrand(lines []record.Line, of *record.Manifest) map[string][]string {
	texts := map[string][]string{}
	for _, line := range lines {
		if line.Stream == record.Stdout && (!notebook.Is(of.Main) || !notebook.IsTiming(line.Text)) {
			texts[line.Strand] = append(texts[line.Strand], line.Text)
		}
	}
	return texts
}

func quoteLine(lines []string, i int) string {
	if i >= len(lines) {
		return "missing"
	}
	return fmt.Sprintf("%q", lines[i])
}
