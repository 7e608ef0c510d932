package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, f File, offset int64, text string) {
	t.Helper()
	_, err := f.WriteAt([]byte(text), offset)
	check(t, err)
}

func contents(fsys FS, name string) string {
	data, err := ReadFile(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing"
	}
	return string(data)
}

// saved returns a disk with one durable file, open.
func saved(t *testing.T, seed uint64, text string) (*Mem, File) {
	t.Helper()
	m := NewMem(seed)
	check(t, WriteFile(m, "log/a", []byte(text)))
	f, err := m.Open("log/a")
	check(t, err)
	return m, f
}

func TestMemBehavesLikeDir(t *testing.T) {
	dir, err := OpenDir(filepath.Join(t.TempDir(), "nœud", "1"))
	check(t, err)
	defer dir.Close()
	for name, fsys := range map[string]FS{"dir": dir, "mem": NewMem(1)} {
		t.Run(name, func(t *testing.T) {
			f, err := fsys.Create("log/deep/b")
			check(t, err)
			put(t, f, 2, "hello")
			check(t, errors.Join(f.Truncate(5), f.Sync(), f.Close(), fsys.Rename("log/deep/b", "log/b")))
			check(t, errors.Join(WriteFile(fsys, "log/a", []byte("x")), WriteFile(fsys, "top", nil)))
			if got := contents(fsys, "log/b"); got != "\x00\x00hel" {
				t.Errorf("read %q", got)
			}
			for folder, want := range map[string][]string{"log": {"a", "b"}, "none": nil, "": {"top"}} {
				if names, err := fsys.List(folder); err != nil || !slices.Equal(names, want) {
					t.Errorf("List(%q) = %v, %v", folder, names, err)
				}
			}
			check(t, fsys.Remove("log/a"))
			if err := fsys.Remove("log/a"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("second Remove: %v", err)
			}
			if f.Sync() == nil {
				t.Error("synced a closed file")
			}
			if free, err := fsys.Free(); err != nil || free <= 0 {
				t.Errorf("Free() = %d, %v", free, err)
			}
		})
	}
}

func TestDirIsLocked(t *testing.T) {
	name := t.TempDir()
	first, err := OpenDir(name)
	check(t, err)
	if _, err := OpenDir(name); !errors.Is(err, ErrLocked) {
		t.Fatalf("second OpenDir: %v", err)
	}
	check(t, first.Close())
	second, err := OpenDir(name)
	check(t, err)
	check(t, second.Close())
}

func TestCrashKeepsSyncedAndVariesTheRest(t *testing.T) {
	tail, seen := bytes.Repeat([]byte{'x'}, 2000), map[string]bool{}
	for seed := range uint64(200) {
		m, f := saved(t, seed, "safe")
		put(t, f, 4, string(tail))
		_, err := m.Create("log/new")
		check(t, err)
		m.Crash()
		got, ok := bytes.CutPrefix([]byte(contents(m, "log/a")), []byte("safe"))
		if !ok || f.Sync() == nil {
			t.Fatalf("seed %d: lost synced bytes, or the old handle works", seed)
		}
		seen["lost"] = seen["lost"] || len(got) == 0
		seen["kept"] = seen["kept"] || bytes.Equal(got, tail)
		seen["torn"] = seen["torn"] || len(got) > 0 && len(got) < len(tail)
		seen["hole"] = seen["hole"] || bytes.Contains(got, []byte{0})
		seen["entry "+contents(m, "log/new")] = true
	}
	for _, want := range []string{"lost", "kept", "torn", "hole", "entry ", "entry missing"} {
		if !seen[want] {
			t.Errorf("no crash gave %q", want)
		}
	}
}

// aheadClock lets the caller run ahead of the moment of the crash.
type aheadClock struct{ now, caller time.Duration }

func (c *aheadClock) Now() time.Duration { return c.now }

func (c *aheadClock) Spend(d time.Duration) time.Duration {
	c.caller += d
	return c.caller
}

func TestWriteFileIsAtomicAtEveryMoment(t *testing.T) {
	for seed := range uint64(1000) {
		m, _ := saved(t, seed, "old")
		clock := &aheadClock{}
		m.SetClock(clock)
		m.SetSpeed(Speed{Access: 10, Sync: 10})
		check(t, WriteFile(m, "log/a", []byte("newer")))
		clock.now = time.Duration(seed % 70)
		done := clock.now >= clock.caller
		if seed%3 == 0 {
			m.Kill()
		}
		m.Crash()
		got := contents(m, "log/a")
		if got != "old" && got != "newer" || done && got != "newer" || clock.now < 30 && got != "old" {
			t.Fatalf("seed %d: a crash at %d left %q", seed, clock.now, got)
		}
	}
}

func TestKillKeepsUnsyncedWritesUntilACrash(t *testing.T) {
	m, f := saved(t, 1, "abc")
	check(t, f.Truncate(1))
	put(t, f, 1, "XYZ")
	m.Kill()
	killed := contents(m, "log/a")
	m.CrashLosingAll()
	if crashed := contents(m, "log/a"); killed != "aXYZ" || crashed != "abc" {
		t.Fatalf("%q after the kill and %q after the crash", killed, crashed)
	}
}

func TestFullFlipRestoreAndWipe(t *testing.T) {
	m, f := saved(t, 1, "abc")
	backup := m.Clone()
	m.SetCapacity(5)
	if n, err := f.WriteAt([]byte("defg"), 3); n != 2 || !errors.Is(err, ErrFull) {
		t.Errorf("write to a full disk = %d, %v", n, err)
	}
	if name, _, _ := m.FlipBit("log/"); name != "log/a" || contents(m, name) == "abcde" {
		t.Error("no bit flipped")
	}
	m.Restore(backup)
	restored := contents(m, "log/a")
	m.Wipe()
	if wiped := contents(m, "log/a"); restored != "abc" || wiped != "missing" {
		t.Errorf("%q after Restore and %q after Wipe", restored, wiped)
	}
}

func TestALargeWriteAtAnyOffsetIsWhole(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	check(t, err)
	defer dir.Close()
	f, err := dir.Create("a")
	check(t, err)
	defer f.Close()
	var want []byte
	for i, size := range []int{7, 1<<20 - 7, 1 << 19, 3<<20 + 1, 0} {
		data := bytes.Repeat([]byte{byte(i), 1, 2}, size)[:size]
		if n, err := f.WriteAt(data, int64(len(want))); err != nil || n != size {
			t.Fatalf("wrote %d of %d bytes: %v", n, size, err)
		}
		want = append(want, data...)
	}
	if contents(dir, "a") != string(want) {
		t.Error("the file has other bytes")
	}
}
