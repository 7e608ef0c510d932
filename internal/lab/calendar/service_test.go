package calendar_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAnErrorInOneCallEndsNoUnsupervisedService(t *testing.T) {
	knownbug.Fails(t, "the service has ended.*zero")
	j := journaltest.New(1, 2)
	service, err := j.Submit("ana", "def main(args):\n    while True:\n        m = recv()\n        reply(m.origin, 1 // m.value)\n", &reprisev1.JobSpec{Serves: "inverse"})
	if j.Run(5); err == nil {
		_, err = j.Submit("ana", "def main(args):\n    call('inverse', 0)\n", &reprisev1.JobSpec{Links: []string{"inverse"}})
	}
	if err != nil {
		t.Fatal(err)
	}
	if j.Run(50); j.Jobs[service].EndEpoch != 0 {
		t.Errorf("the service has ended: %q", j.Jobs[service].Error)
	}
}
