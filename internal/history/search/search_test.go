package search_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/search"
)

type source struct{}

func (source) Whole(job *reprisev1.Job) *reprisev1.Job { return job }
func (source) Settings(id uint64) string               { return fmt.Sprintf(`{"error": 0.0%d}`, id) }
func (source) FaultsOf(uint64) []uint64                { return nil }
func (source) Covers(uint64) []*journalpb.Cover        { return nil }
func (source) Fault(id uint64) *reprisev1.Fault {
	return map[uint64]*reprisev1.Fault{
		5: {Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Devices: []string{"a/0"}}, 6: {Reason: reprisev1.Reason_REASON_PROGRAM_ERROR},
	}[id]
}

var (
	now = time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	job = &reprisev1.Job{
		Id: 7, Owner: "ada", State: reprisev1.JobState_JOB_STATE_SUCCEEDED, SubmittedAt: timestamppb.New(now.AddDate(0, 0, -10)), Faults: []uint64{5, 6},
		Devices: []*reprisev1.DeviceUse{{Device: "a/0", SettingsId: 1}, {Device: "b/0", SettingsId: 9}},
		Result:  &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "-1.5"}},
		Spec: &reprisev1.JobSpec{
			Name: "Größe (2)", Tags: map[string]string{"n": "9", "v": "1.10", "two words": "", "or": "and"},
			ArgsJson: `{"r": 2, "text": "2", "on": true, "seed": 9007199254740993, "a.b": {"c": [1, 2]}, "long": [0,1,2,3,4,5,6,7,8,9], "log": "` + strings.Repeat("x", 300) + `end"}`,
		},
	}
)

// finds also demands that the columns miss no job that matches.
func finds(t *testing.T, query search.Query, job *reprisev1.Job) bool {
	t.Helper()
	var chunk search.Chunk
	var candidates search.Places
	chunk.Add(job)
	columns, s := maps.Collect(chunk.Columns(func(string) search.Column { return nil })), query.In(source{})
	if s.Candidates(&candidates, func(field string) search.Column { return columns[field] }); s.Matches(job) && candidates == (search.Places{}) {
		t.Error("a job that matches is no candidate")
	}
	return s.Matches(job)
}

var verdicts = map[string]bool{
	"": true, "id = 7": true, `name = "Größe (2)"`: true, "name ~ GRÖ": true, "name = Größe": false, "state != failed": true, "ended": false,
	"submitted > -30d": true, "submitted > -9d": false, "submitted = 2027-01-22": true, "submitted < '2027-01-22 00:30:00+01:00'": false,
	"tags.n < 10": true, "tags.n < '10'": false, "tags.v = 1.1": false, `tags."two words"`: true, "tags.or = and": true, "tags.none != 1": false,
	"args.r = 2.0": true, `args.r = "2"`: false, "args.text = 2": true, "args.r>=2 AND args.r<=2": true, "args.r != 2": false, "args.r > nan": false,
	"args.on == True": true, "args.seed = 9007199254740993": true, "args.seed = 9007199254740992": false, "args.seed > 9007199254740992": true,
	"args.a.b.c.1 = 2": true, "args.long.9 = 9": true, "args.long.10": false, "args.log ~ END": true, "result < -1": true, "result.x": false,
	"device = b/0 and settings.error > 0.05": true, "device = a/0 and settings.error > 0.05": false, "(device = a/0 or device ~ b/) and settings.error > 0.05": true,
	"args": true, "args.long": true, "args.a.b": true, "args.long != 1": true, "args.long > 1": false, "settings": true, "args.r.0": false,
	"fault = 6": true, "fault.reason = device_crash and fault.device = a/0": true, "fault.reason = program_error and fault.device = a/0": false,
	"device = a/0 and device = b/0": true, "device = a/0 and device = c/0": false, "fault = 5 and fault = 6": true, "fault = 5 and fault = 7": false,
	"device = a/0 and device = b/0 and settings.error > 0.05": true, "device = a/0 and device = a/0 and settings.error > 0.05": false,
	"(device = a/0 and settings.error > 0.05) and device = b/0": false, "device = b/0 and (settings.error > 0.05 and device = a/0)": false,
	"device = a/0 and (settings.error > 0.05 and device = b/0)": true, "device = a/0 and settings.error < 0.05 and device = b/0 and settings.error > 0.05": true,
	"(fault.reason = program_error and fault.device = a/0) and (fault.reason = program_error and fault.device = a/0)": false,
	"hold": false, "hold = False": true, "hold != true": true,
	"id = 1 and id = 2 or id = 7": true, "id = 1 and (id = 2 or id = 7)": false,
}

func TestConditions(t *testing.T) {
	for text, want := range verdicts {
		if query, err := search.Parse([]string{text}, now); err != nil || finds(t, query, job) != want {
			t.Errorf("`%s` is not %v: %v", text, want, err)
		}
	}
	query, _ := search.Parse([]string{"device = z/0", "settings.error > 1"}, now)
	if !finds(t, query, &reprisev1.Job{Id: 1, DevicesOmitted: true}) {
		t.Error("a job whose devices are not all listed is ruled out")
	}
}

func TestAScriptsNumberIsFoundHoweverItIsSpelled(t *testing.T) {
	query, _ := search.Parse([]string{"args.rate = 0.001"}, now)
	for word, want := range map[string]bool{".001": true, "+0.001": true, "1.e-3": true, "1e-3": true, ".002": false, ".001s": false} {
		script := &reprisev1.Job{Id: 1, Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":2,"args":["--rate","` + word + `"]}}`}}
		var earlier search.Chunk
		var candidates search.Places
		earlier.Add(&reprisev1.Job{Id: 1, Spec: &reprisev1.JobSpec{ArgsJson: `{"rate":"` + word + `"}`}})
		columns := maps.Collect(earlier.Columns(func(string) search.Column { return nil }))
		query.In(source{}).Candidates(&candidates, func(field string) search.Column { return columns[field] })
		if finds(t, query, script) != want || (candidates != search.Places{}) != want {
			t.Errorf("%s is not %v", word, want)
		}
	}
}

func TestBadConditionsAreExplained(t *testing.T) {
	for text, want := range map[string]string{
		"energy < 0": `no field "energy"`, "' reader' = ada": "no field", "args.r >": "a value is missing", "(id = 1": "not closed", "name = two words": "in quotes",
		`name = "open`: "a value is missing", "state = done": "succeeded", "ended > yesterday": "2027-01-31", "fault = outage": "a number", "reason = x": "quota",
		strings.Repeat("(id = 1 or id = 2) and ", 30) + "id": "multiplied out", strings.Repeat("(", 9000): "the limit",
	} {
		if _, err := search.Parse([]string{text}, now); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("`%.40s` gives %v", text, err)
		}
	}
}

func FuzzConditions(f *testing.F) {
	for text := range verdicts {
		f.Add(text, job.Spec.ArgsJson)
	}
	f.Fuzz(func(t *testing.T, text, args string) {
		if query, err := search.Parse([]string{text}, now); err == nil {
			finds(t, query, &reprisev1.Job{Id: 1, State: job.State, Spec: &reprisev1.JobSpec{ArgsJson: args}, Devices: job.Devices, Faults: job.Faults})
		}
	})
}

func TestALargeResultIsReadOnceForAllConditions(t *testing.T) {
	large := &reprisev1.Job{Result: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "[" + strings.Repeat("0,", 5000) + "1]"}}}
	allocations := func(text string) float64 {
		query, _ := search.Parse([]string{text + "result.5000 = 1"}, now)
		return testing.AllocsPerRun(1, func() {
			if !query.In(source{}).Matches(large) {
				t.Error("it is not found")
			}
		})
	}
	var many strings.Builder
	for n := range 250 {
		fmt.Fprintf(&many, "result.%d = 1 or ", n)
	}
	if one, all := allocations(""), allocations(many.String()); all > 2*one {
		t.Errorf("one condition takes %v allocations, and 251 take %v", one, all)
	}
}

func TestAnItemsNullLeavesTheArgumentThatTheScriptGot(t *testing.T) {
	script := &reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":3,"args":["--shots","1000"]},"argv":[],"item":{"shots":null,"w":null}}`}}
	if got := search.ScriptArgs(script); got != `{"shots":1000,"w":null}` {
		t.Error(got)
	}
}

func TestAnItemsTextStaysText(t *testing.T) {
	script := &reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":3},"argv":["--state=10"],"item":{"state":"10"}}`}}
	if got := search.ScriptArgs(script); got != `{"state":"10"}` {
		t.Error(got)
	}
}

func TestAScriptsWordIsFoundByItsTextAndByItsNumber(t *testing.T) {
	script := &reprisev1.Job{Id: 1, Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":3,"args":["--state","10","--r=1.50"]},"item":{"n":7}}`}}
	for text, want := range map[string]bool{
		`args.state = "10"`: true, `args.state != "10"`: false, `args.state = "10.0"`: false, "args.state = 10.0": true, "args.state ~ 0": true,
		`args.r = "1.50"`: true, `args.r = "1.5"`: false, `args.r = "1.50" and args.r = 1.5 and args.r < 2`: true, `args.r != "x" and args.r != 1.5`: false,
		`args.n = "7"`: false, "args.n = 7": true,
	} {
		if query, err := search.Parse([]string{text}, now); err != nil || finds(t, query, script) != want {
			t.Errorf("`%s` is not %v: %v", text, want, err)
		}
	}
}
