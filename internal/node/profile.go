package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"
)

const profileFor = 5 * time.Second

// ProfileOnSignal writes cpu.prof and heap.prof into dir whenever the process gets SIGUSR1.
func ProfileOnSignal(ctx context.Context, dir string, log *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	defer signal.Stop(signals)
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			log.Info("profiled", "folder", dir, "error", profile(dir))
		}
	}
}

func profile(dir string) error {
	cpu, err := os.Create(filepath.Join(dir, "cpu.prof"))
	if err != nil {
		return err
	}
	defer cpu.Close()
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return err
	}
	time.Sleep(profileFor)
	pprof.StopCPUProfile()
	heap, err := os.Create(filepath.Join(dir, "heap.prof"))
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(heap), heap.Close())
}
