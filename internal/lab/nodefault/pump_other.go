//go:build !linux

package nodefault

import "net"

func pumped(a, b net.Conn) (_, _ end, free func()) { return plainEnd{a}, plainEnd{b}, func() {} }
