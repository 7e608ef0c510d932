package rerun_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAWindowMayCloseInTheInputOfItsLastOutcome(t *testing.T) {
	underAllRules(t, func(l lab) {
		l.ClosesWithAnOutcome = true
		job := l.wait(l.submit(retrying, &reprisev1.JobSpec{}))
		if !strings.Contains(job.Result.GetJson(), "window_ended") {
			t.Fatalf("no window ended: %s", job.Result)
		}
		l.wantSame(job, retrying)
	})
}

func TestARerunHearsOfTheEndOfAServiceOfSeveralParts(t *testing.T) {
	const service = `
def main(args):
    while True:
        m = recv()
        if m.kind == "finish":
            return
        reply(m.origin, m.value * 2)
`
	const source = `
def main(args):
    for key in range(3):
        request("service", key, key = key)
    got = sorted([recv(kind = "answer").value for _ in range(3)])
    recv(kind = "client")
    return [got, call("service", 7).error]
`
	underAllRules(t, func(l lab) {
		served := l.submit(service, &reprisev1.JobSpec{Serves: "service", Parts: 2})
		id := l.submit(source, &reprisev1.JobSpec{Links: []string{"service"}})
		l.Run(30)
		l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(served)}})
		l.wait(served)
		l.Run(10)
		l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("1")})
		l.wantSame(l.wait(id), source)
	})
}

func TestPartsThatKeepTalkingFinishWhenTheJobsDid(t *testing.T) {
	const source = `
def main(args):
    ticks = 0
    while True:
        m = recv(timeout = random.uniform(0, 0.1))
        if m == None:
            ticks += 1
            send(pid(1 - part(), 0), ticks)
        elif m.kind == "finish":
            return [ticks, now()]
`
	underAllRules(t, func(l lab) {
		l.Lateness = 0.85
		for range 25 {
			id := l.submit(source, &reprisev1.JobSpec{Parts: 2})
			l.Run(20)
			l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
			l.wantSame(l.wait(id), source)
		}
	})
}
