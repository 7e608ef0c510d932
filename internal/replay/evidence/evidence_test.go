package evidence

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"errors"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// Saves writing the expected output by hand. Off, as it would accept any bug: set it after an intended change, and read the
// difference. Gain not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "write the fixture of the present format again")

var (
	signer  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	trusted = signer.Public().(ed25519.PublicKey)
)

// adder has two parts. The second listens to a device, and the first adds up what clients send.
const adder = `
def main(args):
    if part() == 1:
        book("quantum", 0.2, wait = False)
        while True:
            send(pid(0, 0), recv().kind)
    total = 0
    while True:
        m = recv()
        if m.kind == "client":
            if len(m.value) == 0:
                return {"total": total}
            total += len(m.value)
            emit("total", total)
`

type scene struct {
	*testing.T
	journal *journaltest.Journal
	job     model.JobID
}

// newScene starts the adder, beside a job whose program, arguments and messages hold a secret.
func newScene(t *testing.T) scene {
	s := scene{T: t, journal: journaltest.New(1, 1)}
	s.journal.ResultsPerEpoch = 1
	s.journal.StartAgent("alpha", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	s.journal.Run(2)
	other, err := s.journal.Submit("secret-owner", adder+"# secret source\n", &reprisev1.JobSpec{Parts: 2, ArgsJson: `{"a": "secret"}`})
	if err != nil {
		t.Fatal(err)
	}
	if s.job, err = s.journal.Submit("ada", adder, &reprisev1.JobSpec{Parts: 2}); err != nil {
		t.Fatal(err)
	}
	s.journal.Run(3)
	s.journal.Send(other, 0, model.Item{Payload: []byte("secret message")})
	s.send("hello")
	s.journal.Run(30)
	return s
}

func (s scene) send(text string) { s.journal.Send(s.job, 0, model.Item{Payload: []byte(text)}) }

func (s scene) end() *reprisev1.Job {
	s.journal.Send(s.job, 0, model.Item{Flags: model.FlagJSON, Payload: []byte(`""`)})
	s.journal.Run(30)
	job := proto.CloneOf(s.journal.Jobs[s.job])
	if job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		s.Fatalf("the job did not succeed: %v", job)
	}
	return job
}

func (s scene) export(job *reprisev1.Job) []byte {
	var file bytes.Buffer
	if err := Write(s.Context(), &file, s.journal, job, signer); err != nil {
		s.Fatal(err)
	}
	return file.Bytes()
}

func verify(t *testing.T, file []byte, key ed25519.PublicKey) (*Verdict, error) {
	return Verify(t.Context(), bytes.NewReader(file), int64(len(file)), key, nil)
}

// agrees checks that a file's replay is that of the journal itself.
func (s scene) agrees(job *reprisev1.Job) {
	s.Helper()
	got, err := verify(s.T, s.export(job), trusted)
	if err != nil {
		s.Fatal(err)
	}
	want, err := replay.Job(s.Context(), s.journal, job, replay.JobOptions{})
	if err != nil {
		s.Fatal(err)
	}
	if *got.Report != *want || got.Divergence != nil || got.EpochsVerified == 0 || !proto.Equal(got.Job, job) {
		s.Fatalf("the file gives %+v, and the journal %+v", got.Report, want)
	}
}

func TestRunningAndEndedJobsVerify(t *testing.T) {
	s := newScene(t)
	s.agrees(s.journal.Jobs[s.job])
	s.agrees(s.end())
}

func TestJobLongerThanOneRunAndOneRange(t *testing.T) {
	s := newScene(t)
	for i := range 50 {
		s.send(strings.Repeat("x", 1+i*runBytes/200))
		s.journal.Run(100)
	}
	s.agrees(s.end())
}

func TestEveryChangedByteFails(t *testing.T) {
	s := newScene(t)
	file := s.export(s.end())
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 1 << (i % 8)
		if _, err := verify(t, changed, trusted); err == nil {
			t.Fatalf("byte %d of %d changed, and the file still verifies", i, len(file))
		}
	}
	for name, changed := range map[string][]byte{
		"empty": nil, "cut short": file[:len(file)-1], "beheaded": file[1:], "extended": append(slices.Clone(file), '\n'), "doubled": slices.Concat(file, file),
	} {
		if _, err := verify(t, changed, trusted); !errors.Is(err, ErrNotEvidence) && !errors.Is(err, ErrSignature) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyTheTrustedKeyCounts(t *testing.T) {
	s := newScene(t)
	other := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	file := s.export(s.end())
	if _, err := verify(t, file, other); !errors.Is(err, ErrSignature) {
		t.Errorf("another key: got %v", err)
	}
	if _, err := verify(t, file, nil); err == nil {
		t.Error("no key verified the file")
	}
}

// A signature alone is not enough: these files are signed, and wrong.
func TestSignedFalsehoodsFail(t *testing.T) {
	s := newScene(t)
	job := s.end()
	for want, falsify := range map[string]func(*reprisev1.Job){
		"the result":  func(j *reprisev1.Job) { j.Result.Value = &reprisev1.Payload_Json{Json: `{"total":6}`} },
		"the program": func(j *reprisev1.Job) { j.ProgramHash[0]++ },
	} {
		falsified := proto.CloneOf(job)
		falsify(falsified)
		if _, err := verify(t, s.export(falsified), trusted); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s changed: got %v", want, err)
		}
	}

	var altered model.Epoch
	for epoch, inputs := range s.journal.Lanes[1].Epochs {
		for _, in := range inputs {
			if at := bytes.Index(in.Body, []byte("hello")); in.Kind == model.KindClient && at >= 0 {
				in.Body[at], altered = 'j', model.Epoch(epoch)
			}
		}
	}
	verdict, err := verify(t, s.export(job), trusted)
	if err != nil || model.Epoch(verdict.Divergence.GetEpoch()) != altered || altered == 0 {
		t.Fatalf("an input of epoch %d changed: got %+v, %v", altered, verdict, err)
	}
}

func TestNothingOfOtherJobs(t *testing.T) {
	s := newScene(t)
	file := s.export(s.end())
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	var all bytes.Buffer
	for _, member := range archive.File {
		in, err := member.Open()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.Copy(&all, in); err != nil {
			t.Fatal(err)
		}
	}
	if text := all.String(); strings.Contains(text, "secret") || !strings.Contains(text, "hello") || !strings.Contains(text, adder) {
		t.Error("the file should hold the job's own source and messages, and no other's")
	}

	cells := cellsOf(s.journal.Jobs[s.job])
	src, err := openSource(archive, cells, s.journal.Epoch())
	if err != nil {
		t.Fatal(err)
	}
	results := 0
	err = src.Tape(t.Context(), cells[1], 1, s.journal.Epoch(), func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindResults {
				if results++; in.Seq != 0 || in.Prev != 0 {
					t.Errorf("result %d keeps its place among the agent's other results", results)
				}
			}
		}
		return nil
	})
	if err != nil || results == 0 {
		t.Fatalf("read %d results: %v", results, err)
	}
}

func TestFormat1StillVerifies(t *testing.T) {
	const path = "testdata/format1.evidence"
	if *update {
		s := newScene(t)
		if err := os.WriteFile(path, s.export(s.end()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := verify(t, file, trusted)
	if err != nil || verdict.Divergence != nil || verdict.Job.Result.GetJson() != `{"total":5}` {
		t.Fatalf("got %+v, %v", verdict, err)
	}
	newer := bytes.Replace(file, []byte(label(1)), []byte(label(Version+1)), 1)
	if _, err := verify(t, newer, trusted); err == nil || !strings.Contains(err.Error(), "newer reprise") {
		t.Errorf("a later format: got %v", err)
	}
}
