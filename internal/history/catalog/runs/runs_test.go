package runs

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const tables, ids = 3, 40

// fill makes random writes, and returns what the table should hold after each mark.
func fill(t *testing.T, table *Table, writes, valueBytes int, afterEach func()) []map[Key][]byte {
	random, states := rand.New(rand.NewPCG(3, 4)), []map[Key][]byte{{}}
	for n := 1; n <= writes; n++ {
		changes := map[Key][]byte{}
		for range random.IntN(30) {
			changes[Key{random.Uint64N(tables), random.Uint64N(ids)}] = fmt.Appendf(make([]byte, random.IntN(valueBytes)), "%d", n)
		}
		var rows []Row
		for key, value := range changes {
			rows = append(rows, Row{key, value})
		}
		if err := errors.Join(table.Write(rows, Mark{uint64(n)}), table.Tidy(t.Context())); err != nil {
			t.Fatal(err)
		}
		states = append(states, maps.Clone(states[n-1]))
		maps.Copy(states[n], changes)
		afterEach()
	}
	return states
}

// readAll fails the test at a wrong answer, and returns the first error.
func readAll(t *testing.T, fs disk.FS, states []map[Key][]byte) (Mark, error) {
	table, err := Open(fs, "t")
	if err != nil {
		return Mark{}, err
	}
	defer table.Close()
	want := states[table.Mark()[0]]
	for number := range uint64(tables) {
		rows, err := table.Rows(Key{number, ids}, ids)
		if err != nil {
			return Mark{}, err
		}
		for id := range uint64(ids) {
			key := Key{number, ids - 1 - id}
			value, err := table.Get(key)
			if err != nil {
				return Mark{}, err
			}
			listed := len(rows) > 0 && rows[0].Key == key
			if !bytes.Equal(value, want[key]) || listed != (value != nil) || listed && !bytes.Equal(rows[0].Value, value) {
				t.Fatalf("%v is wrong at mark %d", key, table.Mark())
			}
			if listed {
				rows = rows[1:]
			}
		}
	}
	return table.Mark(), nil
}

func open(t *testing.T, fs disk.FS) *Table {
	table, err := Open(fs, "t")
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestEveryWriteOutlivesACrashInFewFiles(t *testing.T) {
	fs := disk.NewMem(1)
	var crashed []*disk.Mem
	states := fill(t, open(t, fs), 60, 2000, func() {
		if crashed = append(crashed, fs.Clone()); len(fs.Names()) > 8 {
			t.Fatalf("the table has the files %v", fs.Names())
		}
	})
	for i, fs := range crashed {
		fs.CrashLosingAll()
		if mark, err := readAll(t, fs, states); err != nil || mark[0] != uint64(i+1) {
			t.Fatalf("after write %d: mark %v, %v", i+1, mark, err)
		}
	}
}

func TestDamageToAnyByteIsNoticed(t *testing.T) {
	for _, size := range []struct{ valueBytes, flips int }{{2, 1 << 20}, {2000, 50}} {
		fs := disk.NewMem(1)
		states := fill(t, open(t, fs), 6, size.valueBytes, func() {})
		historytest.EachDamage(t, fs, size.flips, func(t *testing.T, damaged *disk.Mem) {
			mark, err := readAll(t, damaged, states)
			if emptied := !slices.Contains(damaged.Names(), "t/"+manifestFile); !errors.Is(err, ErrDamaged) && (!emptied || mark != Mark{}) {
				t.Fatalf("got mark %v, %v", mark, err)
			}
		})
	}
}
