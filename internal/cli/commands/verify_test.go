package commands

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestStatusAndVerifySayThatAFaultyWorkerTouchedAJob(t *testing.T) {
	journal := journaltest.New(1, 1)
	journal.Run(2)
	id, err := journal.Submit("ada", "def main(args):\n    return 6\n", nil)
	if err != nil {
		t.Fatal(err)
	}
	journal.Run(10)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, mismatch := range []*reprisev1.Mismatch{nil, {Fault: 9, Epoch: 4}} {
		job := proto.CloneOf(journal.Jobs[id])
		job.Mismatch = mismatch
		var file, stdout bytes.Buffer
		if err := evidence.Write(t.Context(), &file, journal, job, key); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "evidence")
		if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		verify := newVerifyCommand()
		verify.SetOut(&stdout)
		verify.SetErr(new(bytes.Buffer))
		verify.SetArgs([]string{path, "--json", "--key", base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))})
		err := verify.ExecuteContext(t.Context())
		touched, status := mismatch != nil, describeJob(job).String()
		if (err != nil) != touched || strings.Contains(stdout.String(), `"verified":true`) == touched || touched && !strings.Contains(err.Error(), "fault 9") {
			t.Errorf("with mismatch %v, verify gives %v and %s", mismatch, err, &stdout)
		}
		for command, flags := range map[*cobra.Command][]string{newCommandsCommand(): nil, newRerunCommand(): {"--program", "-"}} {
			command.SetIn(strings.NewReader("def main(args):\n    return 7\n"))
			command.SetOut(new(bytes.Buffer))
			command.SetErr(new(bytes.Buffer))
			command.SetArgs(append(flags, path, "--key", verify.Flag("key").Value.String()))
			if err := command.ExecuteContext(t.Context()); (err != nil) != touched || touched && !strings.Contains(err.Error(), "is untrusted: by fault 9") {
				t.Errorf("with mismatch %v, %s gives %v", mismatch, command.Name(), err)
			}
		}
		if strings.Contains(status, "fault 9, a divergence") != touched {
			t.Errorf("with mismatch %v, status gives:\n%s", mismatch, status)
		}
		if err := (&printer{verify}).showOutcome(job); (err != nil) != touched || strings.Contains(noteOn(job), "untrusted") != touched {
			t.Errorf("with mismatch %v, waiting gives %v, and the list notes %q", mismatch, err, noteOn(job))
		}
	}
}
