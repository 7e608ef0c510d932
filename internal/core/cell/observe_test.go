package cell_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const relay = `
GREETING = "hello"

def second():
    emit("got", recv().value)
    sleep(5)

def main(args):
    helper = spawn(second)
    while True:
        send(helper, recv().value, tag=3)
`

func TestObserverTracesARecordToItsInput(t *testing.T) {
	l := started(t, relay, nil)
	causes := make(map[cell.Place]cell.Cause)
	l.set.Observe(func(_ model.CellID, place cell.Place, cause cell.Cause, _ cell.Detail) { causes[place] = cause })
	l.mark(1)
	l.push(model.Input{Kind: model.KindClient, Cell: job1, Source: session, Seq: 42, Body: new(model.Item).Append(nil)})
	l.end()

	if records := decode(t, l.blocks[1]); len(records) != 3 || records[2].GetTelemetry() == nil {
		t.Fatalf("unexpected records %v", records)
	}
	want := cell.Cause{Kind: model.KindClient, Epoch: 2, Source: session, Seq: 42}
	for index := range 3 { // the delivery to main, that to its helper, and the telemetry
		place := cell.Place{Epoch: 2, Index: index}
		if causes[place] != want {
			t.Errorf("record %d has cause %+v, want %+v", index, causes[place], want)
		}
		want.Delivery = place
	}
}

func TestInspectShowsStacksAndMailboxes(t *testing.T) {
	l := started(t, relay, nil)
	for _, json := range []string{"1", "[2]"} {
		l.client(job1, model.Item{Flags: model.FlagJSON, Payload: []byte(json)})
	}
	l.end()
	view := l.set.Inspect(job1)
	main, helper := view.Processes[0], view.Processes[1]
	if main.State != "recv" || main.Stack[0].Pos.Line != 11 || !slices.Contains(main.Stack[0].Locals, vm.Variable{Name: "helper", Value: "1"}) {
		t.Errorf("main is %+v", main)
	}
	if helper.State != "sleep" || helper.Until != origin+5e9 || !slices.Equal(helper.Mailbox, []cell.MessageView{{Kind: "message", Tag: 3, Value: "[2]"}}) {
		t.Errorf("the helper is %+v", helper)
	}
	if !slices.Equal(view.Globals, []vm.Variable{{Name: "GREETING", Value: `"hello"`}}) || l.set.Inspect(cellOf(2, 0)) != nil {
		t.Errorf("the globals are %+v", view.Globals)
	}
}

// What a service receives must not depend on what else its caller has done.
func TestACallRevealsNothingBeyondItsLink(t *testing.T) {
	const call = "    call('a', 'question', tag=5)\n"
	var bodies [][]byte
	for _, source := range []string{
		"def main(args):\n" + call,
		"def main(args):\n    request('b', 1)\n    book('p/q', 1, wait=False)\n    spawn(lambda: 0)\n    spawn(ask)\n    recv()\ndef ask():\n" + call,
	} {
		l := started(t, source, nil, &journalpb.Link{Name: "b", Job: 3, Parts: 1, Lanes: 1}, &journalpb.Link{Name: "a", Job: 2, Parts: 1, Lanes: 1})
		l.end()
		bodies = append(bodies, l.crossings[slices.IndexFunc(l.crossings, func(in model.Input) bool { return in.Cell.Job() == 2 })].Body)
	}
	if !bytes.Equal(bodies[0], bodies[1]) {
		t.Fatalf("the bodies differ: %x and %x", bodies[0], bodies[1])
	}
}
