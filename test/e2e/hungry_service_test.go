package e2e

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// tooLarge is a call that the service has too little memory for.
const tooLarge = "'a ' * 200000"

// callHungryService sends a service that keeps nothing a call that it fails on, and then a plain one.
func callHungryService(t *testing.T, failing, main string) {
	const serve = "def serve():\n  while True:\n    m = recv(kind='call')\n    reply(m.origin, len([{'word': w} for w in m.value.split()]))\n"
	call := "def main(args):\n  sleep(0.1)\n  if call('words', " + failing + ").ok or call('words', 'a b').value != 2:\n    fail('unanswered')\n"
	j := journaltest.New(1, 1)
	service, err := j.Submit("ada", serve+"def main(args):\n  "+main+"\n", &reprisev1.JobSpec{Serves: "words", Allow: []string{"*"}, MemoryMib: 8})
	if err != nil {
		t.Fatal(err)
	}
	caller, err := j.Submit("bob", call, &reprisev1.JobSpec{Links: []string{"words"}})
	if err != nil {
		t.Fatal(err)
	}
	if j.Run(200); j.Jobs[service].EndEpoch != 0 {
		t.Errorf("one call has ended the service: %s", j.Jobs[service].Error)
	} else if j.Jobs[caller].State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		t.Errorf("the caller is %v: %s", j.Jobs[caller].State, j.Jobs[caller].Error)
	}
}

func TestASupervisedServiceOutlivesACallThatItHasNoMemoryFor(t *testing.T) {
	callHungryService(t, tooLarge, "listen([spawn(serve, supervisor=supervisor(restarts=1000, within=0.01))])\n  recv(kind='finish')")
}

func TestAnUnsupervisedServiceOutlivesACallThatItHasNoMemoryFor(t *testing.T) {
	callHungryService(t, tooLarge, "serve()")
}

func TestAnUnsupervisedServiceOutlivesAnErrorInOneCall(t *testing.T) {
	callHungryService(t, "7", "serve()")
}
