package cell

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// Lineage names each process of a part by who spawned it, and as which of its children. Unlike
// a pid, that is the same in a run in which the processes take their turns in another order.
type Lineage struct {
	of btree.Map[uint64, ancestor]
	// heard sums, by name, the messages that each has taken. A process with the same sum in two runs has been given the same tasks.
	heard btree.Map[uint64, uint64]
}

type ancestor struct{ name, children uint64 }

// Add notes a new process. The first is its own parent.
func (l *Lineage) Add(pid, parent uint64) {
	a, _ := l.of.Get(parent)
	a.children++
	l.of.Set(parent, a)
	name := xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a.name), a.children))
	l.of.Set(pid, ancestor{name: name})
	l.heard.Set(name, name)
}

// Hear adds a message to a process's sum.
func (l *Lineage) Hear(pid, print uint64) {
	name := l.Name(pid)
	if sum, known := l.heard.Get(name); known {
		l.heard.Set(name, sum+print)
	}
}

// Heard returns the sum of the process with that name, or 0.
func (l *Lineage) Heard(name uint64) uint64 {
	sum, _ := l.heard.Get(name)
	return sum
}

func (l *Lineage) remove(pid uint64) {
	if a, known := l.of.Delete(pid); known {
		l.heard.Delete(a.name)
	}
}

// Name returns 0 for a process that it does not know.
func (l *Lineage) Name(pid uint64) uint64 {
	a, _ := l.of.Get(pid)
	return a.name
}

func (l *Lineage) walk(k *codec) {
	walkMap(k, &l.of, func(a *ancestor) { numbers(k, &a.name, &a.children) })
	walkMap(k, &l.heard, func(sum *uint64) { numbers(k, sum) })
}
