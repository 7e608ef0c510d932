package debugger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

// dialogue sorts the records of a job that serves Python, which is a session's or a script's. It keeps what Python asked, got
// and reported. All else in such a job follows from timing: tags, polls, heartbeats, windows, retries and incarnations.
type dialogue struct {
	isScript bool
	// onlyEmitted leaves out all but a script's emitted values.
	onlyEmitted bool
	// borrows says that one of the jobs continues another, and so may have had no window.
	borrows bool
	// requests has the thread of each request's outcomes, by tag, and asked counts each strand's requests.
	requests map[int64]thread
	asked    map[string]uint64
	// early has the outcomes that were logged before their request, as borrowed ones are.
	early map[int64][]entry
	// ahead has what came of each command before its outcome. How that is cut into replies is timing too.
	ahead map[[2]int64]hash.Hash
	// reported has the devices' settings so far.
	reported    map[string]bool
	environment *script.Environment
}

const outcomes = "outcomes"

func isSession(job *reprisev1.Job) bool {
	var args struct{ Seconds, Idle, Expire, Renew any }
	return json.Unmarshal([]byte(job.GetSpec().GetArgsJson()), &args) == nil && args.Seconds != nil && args.Idle != nil && args.Expire != nil && args.Renew != nil
}

// dialoguesOf returns none if the jobs are to be compared record by record.
func dialoguesOf(jobs [2]*reprisev1.Job, kinds []string) (both [2]*dialogue) {
	scripts, onlyEmitted := isScript(jobs[0]) && isScript(jobs[1]), len(kinds) == 1 && kinds[0] == "telemetry"
	if scripts && onlyEmitted || len(kinds) == 0 && (scripts || isSession(jobs[0]) && isSession(jobs[1])) {
		borrows := scripts && script.ManifestOf(jobs[0].Spec).Continues|script.ManifestOf(jobs[1].Spec).Continues != 0
		for run := range both {
			both[run] = &dialogue{
				isScript: scripts, onlyEmitted: onlyEmitted, borrows: borrows, reported: map[string]bool{},
				requests: map[int64]thread{}, asked: map[string]uint64{}, early: map[int64][]entry{}, ahead: map[[2]int64]hash.Hash{},
			}
		}
	}
	return both
}

func (d *dialogue) sort(at spot, r *reprisev1.Record) []entry {
	t, settings, delivery := r.GetTelemetry(), r.GetSettings(), r.GetDelivery()
	switch {
	case d.isScript && t != nil && script.IsEmitted(t):
		return []entry{{spot: at, thread: thread{name: "the values of " + abbreviate(t.Name)}, essence: essence(r)}}
	case d.onlyEmitted:
	case d.isScript && t != nil:
		return d.sortLogged(at, t)
	case !d.isScript && delivery.GetKind() == reprisev1.MessageKind_MESSAGE_KIND_CLIENT && delivery.Tag != 0:
		return d.request(at, "the session", delivery.Tag, fmt.Sprint(delivery.Fingerprint))
	case r.GetSent().GetAddress() != 0:
		return d.sortReply(at, r)
	case settings != nil && !d.borrows:
		// Each window reports them again.
		settings.Reservation = 0
		same := essence(r)
		if !d.reported[string(same)] {
			d.reported[string(same)] = true
			return []entry{{spot: at, thread: thread{kind: "settings", name: "the devices' settings"}, essence: same}}
		}
	case r.GetJob() != nil:
		return []entry{{spot: at, thread: thread{name: "the job's end"}, essence: essence(r)}}
	}
	return nil
}

func (d *dialogue) sortLogged(at spot, t *reprisev1.Telemetry) []entry {
	switch v := script.Decode(t).(type) {
	case *script.Entry:
		if saved := v.Output(); saved != nil {
			return []entry{{spot: at, thread: thread{kind: "outputs", name: abbreviate("the output " + saved.Name)}, essence: []byte(saved.Essence())}}
		} else if v.Op == script.OpOpen || v.Op == script.OpSubmit || v.Op == script.OpStep {
			return d.request(at, "thread "+abbreviate(v.Strand), v.Tag(), v.Op+v.Hash)
		}
	case *script.Line:
		return []entry{{spot: at, thread: thread{kind: v.Stream, name: abbreviate("the " + v.Stream + " of thread " + v.Strand)}, essence: []byte(v.Text)}}
	case *script.End:
		return []entry{{spot: at, thread: thread{name: "the job's end"}, essence: []byte(v.Error)}}
	case *script.Environment:
		d.environment = cmp.Or(d.environment, v)
	}
	return nil
}

func (d *dialogue) request(at spot, asker string, tag int64, content string) []entry {
	if _, known := d.requests[tag]; !known {
		d.asked[asker]++
		d.requests[tag] = thread{kind: outcomes, name: fmt.Sprintf("the outcomes of request %d of %s", d.asked[asker], asker)}
	}
	sorted := []entry{{spot: at, thread: thread{kind: "requests", name: "the requests of " + asker}, essence: []byte(content)}}
	for _, e := range d.early[tag] {
		e.thread.kind, e.thread.name = outcomes, d.requests[tag].name
		sorted = append(sorted, e)
	}
	delete(d.early, tag)
	return sorted
}

// sortReply gives each outcome a thread of its own, since a retry changes their order. A sweep's has each of its rows.
func (d *dialogue) sortReply(at spot, r *reprisev1.Record) []entry {
	reply, tag := script.ReplyOf(r), r.GetSent().Tag
	if reply.Index == nil {
		return nil
	}
	command := [2]int64{tag, int64(*reply.Index)}
	if d.ahead[command] == nil || (reply.Shots != nil || reply.Row != nil) && reply.From == 0 {
		d.ahead[command] = sha256.New()
	}
	sum := d.ahead[command]
	var row struct{ Packed string }
	if reply.Row != nil && json.Unmarshal(reply.Part, &row) == nil && row.Packed != "" {
		reply.Part = []byte(row.Packed)
	}
	for _, piece := range append(reply.Shots, reply.Part) {
		sum.Write(piece)
	}
	switch {
	case reply.Total != 0:
		sum.Write([]byte(r.GetSent().Payload.GetJson()))
	case reply.Row != nil && !reply.More:
		sum.Write([]byte(reply.Device))
	default:
		return nil
	}
	delete(d.ahead, command)
	t, known := d.requests[tag]
	t.id = uint64(*reply.Index)
	outcome := entry{spot: at, thread: t, essence: sum.Sum(nil)}
	if !known {
		d.early[tag] = append(d.early[tag], outcome)
		return nil
	}
	return []entry{outcome}
}

// firstOfEachKind keeps one difference among outcomes, requests and the like. A noisy device's outcomes all differ, and each
// task of a pool has threads of its own, so they would hide the rest.
func firstOfEachKind(differing []*pairing) []*pairing {
	seen := map[string]int{}
	return slices.DeleteFunc(differing, func(p *pairing) bool {
		kind := p.thread().kind
		seen[kind]++
		return kind != "" && seen[kind] > 1
	})
}

// scriptSettings lists what two scripts' files, arguments and environments differ in.
func scriptSettings(jobs [2]*reprisev1.Job, dialogues [2]*dialogue) (differing []*reprisev1.Setting) {
	var described, inputs [2][]byte
	for run, job := range jobs {
		m, files := script.ManifestOf(job.Spec), map[bool]map[string]string{false: {}, true: {}}
		for _, f := range m.Files {
			files[f.Input][f.Name] = fmt.Sprintf("%.16s", f.SHA256)
		}
		e := cmp.Or(dialogues[run].environment, new(script.Environment))
		described[run], _ = json.Marshal(map[string]any{ // These all encode.
			"args": strings.Join(m.Args, " "), "file": files[false], "main": m.Main, "threads": m.Threads,
			"platform": e.Platform, "python": e.Python, "version of": e.Packages,
		})
		inputs[run], _ = json.Marshal(files[true])
	}
	return slices.Concat(firstSettings(appendUnequal(nil, "script", described[0], described[1], 0), manySettings, "modules and packages"),
		firstSettings(appendUnequal(nil, "script file", inputs[0], inputs[1], 0), fewSettings, "input files"))
}

// wholeRequest returns the commands that a script's entry has only the start of, as its session took them.
func (s *Session) wholeRequest(ctx context.Context, at spot, e *script.Entry) (string, error) {
	last, err := s.lastEpoch(ctx, at.job)
	if err != nil {
		return "", err
	}
	taken := ofKind(record.KindDelivery, func(r *reprisev1.Record) bool {
		return r.GetDelivery().Kind == reprisev1.MessageKind_MESSAGE_KIND_MESSAGE && r.GetDelivery().Tag == e.Tag()
	})
	taken.probe = record.WithTag(e.Tag())
	var whole strings.Builder
	err = s.eachBlock(ctx, at.job, model.Epoch(at.job.StartEpoch), cmp.Or(model.Epoch(at.job.EndEpoch), last), taken, func(at spot, block []byte) error {
		for packed := range record.All(block) {
			if matches, _ := taken.matches(packed); matches { // The block has matched its digest.
				_, n, err := s.tracer.record(ctx, at)
				if err != nil {
					return err
				}
				whole.WriteString(n.detail.Value)
			}
			at.Index++
		}
		return nil
	})
	return whole.String(), err
}

// inputList matches a request up to the start of a swept input's values. A session may have had it as text, with its quotes escaped.
var inputList = regexp.MustCompile(`"inputs\\?": ?\{[^{}]*"([^"\\]+)\\?": ?\[$`)

// firstChange names the first word or number in which two texts differ.
func firstChange(a, b string) string {
	const leadBytes = 48
	isBreak := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._-+", r)
	}
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	start := strings.LastIndexFunc(a[:same], isBreak) + 1
	word := func(text string) string {
		end := len(text)
		if rest := strings.IndexFunc(text[same:], isBreak); rest >= 0 {
			end = max(same+rest, start+1)
		}
		return cmp.Or(abbreviate(text[start:end]), "nothing")
	}
	head := strings.TrimRight(a[:start], "0123456789.eE+-, ")
	if list := inputList.FindStringSubmatch(head[max(strings.LastIndex(head, "{")-leadBytes, 0):]); list != nil {
		return fmt.Sprintf("row %d of %q: %s became %s", strings.Count(a[len(head):start], ","), abbreviate(list[1]), word(a), word(b))
	}
	return fmt.Sprintf("%s became %s, after: %s", word(a), word(b), strings.ToValidUTF8(a[max(start-leadBytes, 0):start], ""))
}
