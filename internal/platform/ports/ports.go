// Package ports chooses loopback ports for servers.
//
// A TCP port is claimed by holding its UDP twin, so that another cluster being founded on this machine passes it over while no node listens there.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
)

const loopback = "127.0.0.1:"

// claims keeps those sockets open until the process ends.
var claims sync.Map

// claim takes an address that nobody has claimed, if it is wanted.
func claim(address string, wanted func() bool) bool {
	held, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	if !wanted() {
		held.Close()
		return false
	}
	claims.Store(address, held)
	return true
}

// claimFree takes an address on which nothing listens either.
func claimFree(address string) bool {
	return claim(address, func() bool { return canBind(netip.MustParseAddrPort(address)) })
}

// canBind tries an address as a server would. No child may start meanwhile: it would hold the socket, and so the port, until its exec.
// Package net cannot be used, since it takes the same lock on some systems.
func canBind(address netip.AddrPort) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(socket)
	return syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}) == nil
}

// Claim keeps loopback addresses from other clusters until this process ends, also while nothing listens there.
func Claim(addresses ...string) {
	for _, address := range addresses {
		if strings.HasPrefix(address, loopback) {
			claim(address, func() bool { return true })
		}
	}
}

// Free returns loopback addresses that nothing listens on. They lie
// below the ports that outgoing connections take, so they are still free after a restart.
func Free(n int) ([]string, error) {
	const firstPort, ports, tries = 16384, 16000, 1000
	var addresses []string
	for range n + tries {
		address := fmt.Sprint(loopback, firstPort+rand.IntN(ports))
		if claimFree(address) {
			addresses = append(addresses, address)
		}
		if len(addresses) >= n {
			return addresses, nil
		}
	}
	return nil, errors.New("cannot find free ports on 127.0.0.1")
}
