package cell_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func wantResult(t *testing.T, source, want string) {
	t.Helper()
	if ended, failure := started(t, source, &reprisev1.JobSpec{}).outcome(1 << 40); ended.GetResult().GetJson() != want {
		t.Errorf("got %v with %v, want %s", ended, failure, want)
	}
}

// The parent is restarted after its recv has been given the child's exit, and before it has woken.
const restartedParent = `
def child(parent, sibling):
    send(sibling, "fail now")
    send(parent, "data")

def parent(sibling):
    first = recv(timeout = 0)
    if first:  # its second life
        send(0, [m.value or m.kind for m in [first] + [recv(timeout = 0) for _ in range(3)] if m])
        return
    pass
    spawn(child, me(), sibling, watch = True)
    recv(kind = "exit")

def sibling():
    fail(recv().value)

def main(args):
    both = supervisor(strategy = "all")
    spawn(parent, spawn(sibling, supervisor = both), supervisor = both)
    return recv().value
`

func TestARestartKeepsTheMailboxInOrder(t *testing.T) {
	wantResult(t, restartedParent, `["data","exit"]`)
	wantResult(t, strings.Replace(restartedParent, "pass", `send(me(), "note")`, 1), `["note","data","exit"]`)
}

func TestAMessageIsACopyEvenOfAGlobal(t *testing.T) {
	wantResult(t, `
ITEMS = [1]
TABLE = (struct(d = {"k": ITEMS}, s = set([1]), a = ints([1])), ITEMS)

def taker():
    items, table = recv().value, recv().value[0]
    items.append(2)
    table[0].d["k"].append(3)
    table[0].s.add(4)
    table[0].a[0] = 5
    send(0, [items, table[1], list(table[0].s), list(table[0].a)])

def main(args):
    p = spawn(taker)
    send(p, ITEMS)
    send(p, (TABLE,))
    return [recv().value, ITEMS]
`, "[[[1,2],[1,3],[1,4],[5]],[1]]")
}
