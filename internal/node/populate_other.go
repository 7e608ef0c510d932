//go:build !linux

package node

const canPopulate = false

func populate([]byte) {}
