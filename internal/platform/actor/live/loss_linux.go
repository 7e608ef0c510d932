package live

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func countPackets(conn net.Conn) (counts packets, ok bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return counts, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return counts, false
	}
	err = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = packets{sent: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups}, true
		}
	})
	return counts, ok && err == nil
}
