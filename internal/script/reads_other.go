//go:build !linux

package script

type readWatcher struct{}

func newReadWatcher(func(string)) *readWatcher { return nil }

func (*readWatcher) add(_, _ string) {}

func (*readWatcher) end() {}

type folderWatcher struct{}

func watchFolders([]string) *folderWatcher { return nil }

func (*folderWatcher) end() []string { return nil }
