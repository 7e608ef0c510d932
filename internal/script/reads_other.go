//go:build !linux

package script

type readWatcher struct{}

func newReadWatcher(func(string)) *readWatcher { return nil }

func (*readWatcher) add(_, _ string) {}

func (*readWatcher) end() {}
