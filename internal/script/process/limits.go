package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	watchEvery   = 100 * time.Millisecond
	maxProcesses = 1024
	// A script that has been stopped for longestStop is taken for dead.
	longestStop = 10 * time.Second
	// niceness keeps scripts from delaying nodes on the same machine.
	niceness = 10
)

// Exceeded is the error of a script that has passed a limit, and so would again.
type Exceeded string

func (e Exceeded) Error() string { return string(e) }

// watch returns why the processes below root must end, or nil once the context has.
func (s *Script) watch(ctx context.Context, root int, asked *requests) error {
	yield(root)
	pace, last := newThrottle(s.Cores), new(look)
	for ticks, stoppedFor := time.Tick(watchEvery), 0; ; stoppedFor++ {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		if !pace.holds() && last.stillTrue() {
			continue
		}
		all := family(root)
		last = &look{time.Now(), all, statsOf(all)}
		resident, stopped := kilobytes(all, "status", "VmRSS:")
		if held := s.Cores > 0 && pace.hold(last); held || !stopped {
			stoppedFor = 0
		}
		files, left := s.scratchKilobytes(all)+descriptorsKilobytes(all)+s.SystemV.kilobytes(), s.MemoryMiB<<10-(asked.bytes.Load()+s.recordBytes())>>10
		if resident += files; resident > left {
			// This is slower to read, but counts a page once however many processes share it, and none that the kernel can read again from a file.
			resident, _ = kilobytes(all, "smaps_rollup", "Pss_Anon:")
			mapped, _ := kilobytes(all, "smaps_rollup", "Pss_Shmem:")
			resident += max(files, mapped)
		}
		switch {
		case len(all) > maxProcesses:
			return Exceeded(fmt.Sprintf("the script passed the limit of %d processes", maxProcesses))
		case resident > left:
			return Exceeded(fmt.Sprintf("the script passed its memory limit of %d MiB, with %d MiB of files and %d MiB of requests and outcomes; give it a higher --memory",
				s.MemoryMiB, files>>10, s.recordBytes()>>20))
		case time.Duration(stoppedFor)*watchEvery > longestStop:
			return errors.New("its script was stopped by a signal")
		}
	}
}

func (s *Script) recordBytes() int64 {
	if s.RecordBytes == nil {
		return 0
	}
	return s.RecordBytes()
}

// look is what /proc said of a family.
type look struct {
	at            time.Time
	family, stats []string
}

func statsOf(processes []string) (stats []string) {
	for _, pid := range processes {
		stats = append(stats, procFile(pid, "stat"))
	}
	return stats
}

// stillTrue spares a script that sleeps a full look, for up to a second. Computing, forking and taking memory all change a process's stat.
func (l *look) stillTrue() bool {
	return time.Since(l.at) < time.Second && slices.Equal(l.stats, statsOf(l.family))
}

// yield has a process and its offspring give way to nodes, and be the first to go if the machine runs out of memory.
func yield(root int) {
	for _, each := range family(root) {
		pid, _ := strconv.Atoi(each)
		// It may have ended, or be lower already.
		_ = errors.Join(syscall.Setpriority(syscall.PRIO_PROCESS, pid, niceness), os.WriteFile(filepath.Join("/proc", each, "oom_score_adj"), []byte("1000"), 0))
	}
}

// scratchKilobytes sums a script's files. The second process of its family is the sandbox's first, whose mounts are in place once there is a third.
func (s *Script) scratchKilobytes(family []string) (sum int64) {
	for _, folder := range s.scratch() {
		var use syscall.Statfs_t
		if len(family) > 2 && syscall.Statfs(filepath.Join("/proc", family[1], "root", folder), &use) == nil {
			sum += int64((use.Blocks-use.Bfree)*uint64(use.Bsize)>>10 + use.Files - use.Ffree) // The kernel needs a kilobyte for each.
		}
	}
	return sum
}

// family lists a process and those below it, until they are too many.
func family(root int) []string {
	all := []string{strconv.Itoa(root)}
	for i := 0; i < len(all) && len(all) <= maxProcesses; i++ {
		threads, _ := os.ReadDir(filepath.Join("/proc", all[i], "task")) // Any process may have ended.
		for _, thread := range threads {
			all = append(all, strings.Fields(procFile(all[i], "task", thread.Name(), "children"))...)
		}
	}
	return all
}

func procFile(names ...string) string {
	text, _ := os.ReadFile(filepath.Join("/proc", filepath.Join(names...))) // Any process may have ended.
	return string(text)
}

// liveThread returns the folder in /proc that tells of a process. Its own says little once its main thread has ended, though others may run on.
func liveThread(pid string) string {
	hasMemory := func(folder string) bool { return !strings.HasPrefix(procFile(folder, "statm")+"0", "0") }
	if !hasMemory(pid) {
		threads, _ := os.ReadDir(filepath.Join("/proc", pid, "task")) // It may have ended.
		for _, thread := range slices.Backward(threads) {
			if folder := filepath.Join(pid, "task", thread.Name()); hasMemory(folder) {
				return folder
			}
		}
	}
	return pid
}

// ofStatus has the field of a process's status that bounds each other.
var ofStatus = map[string]string{"VmRSS:": "VmRSS:", "Pss_Anon:": "RssAnon:", "Pss_Shmem:": "RssShmem:"}

// kilobytes sums a field of a file of each process, and says whether such a file shows one as stopped.
func kilobytes(processes []string, file, field string) (sum int64, stopped bool) {
	for _, pid := range processes {
		thread := liveThread(pid)
		text := procFile(thread, file)
		_, rest, found := strings.Cut(text, "\n"+field)
		if !found { // A process can hide its maps, but not its status.
			_, rest, _ = strings.Cut(procFile(thread, "status"), "\n"+ofStatus[field])
		}
		var size int64
		_, _ = fmt.Sscan(rest, &size) // One that has ended has none.
		sum, stopped = sum+size, stopped || strings.Contains(text, "\nState:\tT")
	}
	return sum, stopped
}

// endStrays kills the processes that were started with a setting in their environment. It stands in for a sandbox, whose end takes all with it.
func endStrays(setting string) {
	killed := map[int]bool{}
	for before := -1; len(killed) > before; {
		before = len(killed)
		entries, _ := os.ReadDir("/proc") // Without it, only the group ends.
		for _, entry := range entries {
			if pid, err := strconv.Atoi(entry.Name()); err == nil && strings.Contains(procFile(entry.Name(), "environ"), setting+"\x00") {
				killed[pid] = syscall.Kill(pid, syscall.SIGKILL) == nil
			}
		}
	}
}
