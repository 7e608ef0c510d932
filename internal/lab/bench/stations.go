package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"

	"github.com/reprise-grid/reprise/internal/lab/bench/floor"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// StationCommand is the subcommand that calls ServeStation.
const StationCommand = "bench-station"

// ServeStation runs a station of the floor until the context ends. dir holds the configuration of the
// cluster under test, and data should be on the disk of this machine's node. It admits only holders of the authority's key.
func ServeStation(ctx context.Context, dir, data string, listener net.Listener) (err error) {
	defer listener.Close()
	c := new(cluster)
	if c.Cluster, err = local.Open(dir); err != nil {
		return err
	}
	credentials, err := c.siteCredentials()
	if err != nil {
		return err
	}
	if data, err = os.MkdirTemp(data, "floor-"); err != nil {
		return err
	}
	defer os.RemoveAll(data)
	fs, err := disk.OpenDir(data)
	if err != nil {
		return err
	}
	defer fs.Close()
	return floor.Serve(ctx, stationListener{listener, credentials}, stationDialer(credentials), fs)
}

type stationListener struct {
	net.Listener
	credentials *pki.Credentials
}

func (l stationListener) Accept() (net.Conn, error) {
	plain, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &vetted{Conn: tls.Server(plain, l.credentials.MeshServer())}, nil
}

// vetted learns who has dialled at the first read, so that a stray connection holds up no other.
type vetted struct {
	*tls.Conn
	admitted bool
}

func (v *vetted) Read(data []byte) (int, error) {
	if v.admitted = v.admitted || isSite(context.Background(), v.Conn); !v.admitted {
		return 0, errors.New("the caller is no part of the benchmark")
	}
	return v.Conn.Read(data)
}

// stationDialer tries again, since a station ends a handshake that it finds too slow.
func stationDialer(credentials *pki.Credentials) floor.Dial {
	const tries = 5
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: clusterWait / tries}, Config: credentials.MeshClient(siteIdentity.Node)}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		for try := 1; err != nil && try < tries && sleep(ctx, 4*statusPoll) == nil; try++ {
			conn, err = dialer.DialContext(ctx, "tcp", address)
		}
		return conn, err
	}
}

// startStation runs one as a process, as each node is, until stop is called or this process ends.
func (c *cluster) startStation(progress io.Writer) (address string, stop func(), err error) {
	command := exec.Command(c.Binary, StationCommand, "--cluster", c.Resolve("."), "--data", c.Resolve("."), "--listen", "127.0.0.1:0", "--stop-with-stdin")
	command.Stderr, command.Env = progress, append(os.Environ(), "GOMAXPROCS=2")
	stdin, err := command.StdinPipe()
	if err != nil {
		return "", nil, err
	}
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return "", nil, err
	}
	stop = func() {
		stdin.Close()
		_ = command.Wait() // It has said why, if it failed.
	}
	if address, err = bufio.NewReader(stdout).ReadString('\n'); err != nil {
		stop()
		return "", nil, fmt.Errorf("a station of the floor did not start: %w", err)
	}
	return strings.TrimSpace(address), stop, nil
}
