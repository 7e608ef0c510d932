//go:build !linux

package process

func unreadBytes(_, _ string) int64 { return usualBufferBytes }
