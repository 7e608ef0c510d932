package rerun_test

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// Its result depends on the order in which the parts' messages meet.
const scattering = `
def main(args):
    chain, quiet = 0, 99
    for other in range(parts() if part() != quiet else 0):
        send(pid(other, 0), 6)
    while True:
        m = recv(timeout = 1)
        if not m:
            return chain
        chain = mix(chain + m.sender + m.value)
        if m.value:
            send(pid(word.mod(chain, parts()), 0), m.value - 1)
`

func TestAJobWhoseCrossingsWereGatheredRerunsAlike(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(scattering, &reprisev1.JobSpec{Parts: 6}))
	l.wantSame(job, scattering)

	recording, short := l.record(job), false
	recording.Files = func(int64) (stored.File, error) { return new(stored.Buffer), nil }
	cramped := replay.WithRoom(t.Context(), func(int64) error {
		if short = !short; short {
			return errors.New("too little memory")
		}
		return nil
	})
	got, err := recording.Run(cramped, rerun.Program{Filename: "new.star", Source: scattering})
	if err != nil || got.Result.GetJson() != job.Result.GetJson() {
		t.Errorf("with parts on the disk, the rerun gives %v, %v", got.Rerun, err)
	}

	// The crossings that were to follow are then never sent.
	for _, quiet := range []string{"1", "3", "5"} {
		if got := l.rerun(job, l.changed(scattering, "99", quiet)); got.State != rerun.Succeeded {
			t.Errorf("with part %s quiet, the rerun gives %v", quiet, got.Rerun)
		}
	}
}
