//go:build !linux

package live

import "net"

func countPackets(net.Conn) (packets, bool) { return packets{}, false }
