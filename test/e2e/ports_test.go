package e2e

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
)

var (
	loopbackAddress = regexp.MustCompile(`127\.0\.0\.1:\d+`)
	heldPorts       sync.Map
)

// holdPorts keeps other clusters from taking the port of a node that is down. They pass over one whose UDP twin is held.
func (u user) holdPorts() {
	settings, _ := os.ReadFile(filepath.Join(u.dir, ".reprise", "reprise.toml")) // The cluster may be elsewhere.
	for _, address := range loopbackAddress.FindAllString(string(settings), -1) {
		if held, err := net.ListenPacket("udp", address); err == nil {
			heldPorts.Store(address, held)
		}
	}
}
