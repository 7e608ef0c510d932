//go:build !linux

package script

func watchReads(map[string]string, func(name string)) (end func()) { return func() {} }
