package cell

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// Lineage names each process of a part by who spawned it, and as which of its children. Unlike
// a pid, that is the same in a run in which the processes take their turns in another order.
type Lineage struct{ of btree.Map[uint64, ancestor] }

type ancestor struct{ name, children uint64 }

// Add notes a new process. The first is its own parent.
func (l *Lineage) Add(pid, parent uint64) {
	a, _ := l.of.Get(parent)
	a.children++
	l.of.Set(parent, a)
	l.of.Set(pid, ancestor{name: xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a.name), a.children))})
}

// Name returns 0 for a process that it does not know.
func (l *Lineage) Name(pid uint64) uint64 {
	a, _ := l.of.Get(pid)
	return a.name
}

func (l *Lineage) walk(k *codec) {
	walkMap(k, &l.of, func(a *ancestor) { numbers(k, &a.name, &a.children) })
}
