package bench

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/node"
)

// siteUsages follows the sites' own reports, for their agents' stages and their machines' stolen time.
type siteUsages struct {
	mu    sync.Mutex
	sites []*siteUsage
}

// siteUsage has a site's latest report, and the one that was latest at the last sample.
type siteUsage struct{ sampled, latest *reprisev1.NodeUsage }

// tellUsage is a site's part. It ends with the context or the connection.
func tellUsage(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for err := error(nil); err == nil; {
		if _, err = protodelim.MarshalTo(conn, node.Usage()); err == nil {
			err = sleep(ctx, sampleEvery/4)
		}
	}
}

func (s *siteUsages) follow(conn net.Conn) {
	defer conn.Close()
	site, reader := new(siteUsage), bufio.NewReader(conn)
	s.mu.Lock()
	s.sites = append(s.sites, site)
	name := fmt.Sprint("site-", len(s.sites))
	s.mu.Unlock()
	for {
		usage := new(reprisev1.NodeUsage)
		if protodelim.UnmarshalFrom(reader, usage) != nil {
			return
		}
		s.mu.Lock()
		usage.Node, site.latest = name, usage
		s.mu.Unlock()
	}
}

// addTo takes a sample, which only counts if there are probes.
func (s *siteUsages) addTo(p *probes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, site := range s.sites {
		if p != nil && site.sampled != nil {
			p.add(site.sampled, site.latest)
		}
		site.sampled = site.latest
	}
}
