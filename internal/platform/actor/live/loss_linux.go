package live

import (
	"net"

	"golang.org/x/sys/unix"
)

func countPackets(conn net.Conn) (counts packets, ok bool) {
	raw := rawOf(conn)
	if raw == nil {
		return counts, false
	}
	err := raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = packets{sent: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups}, true
		}
	})
	return counts, ok && err == nil
}
