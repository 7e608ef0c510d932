package client

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// endpointsHeader holds the version of a cluster's topology, and then each journal node's URL.
const endpointsHeader = "Reprise-Endpoints"

// endpoints is one list of a cluster's journal nodes. It never changes.
type endpoints struct {
	version uint64
	urls    []string
	// apis share one connection to each node. plain ones take a connection for each call under way.
	apis, plain []API
	// control are for calls that change jobs.
	control   []API
	standings []standing
}

func (c *cluster) newEndpoints(version uint64, urls []string) *endpoints {
	// Responses have no limit on size, since one may hold a command with all that it streamed.
	options := connect.WithAcceptCompression("gzip", nil, nil)
	over := func(transport http.RoundTripper) *http.Client {
		return &http.Client{Transport: authorizer{c, transport, nil}}
	}
	all := &endpoints{version: version, urls: urls, standings: newStandings(len(urls))}
	for i, url := range urls {
		url = strings.TrimRight(url, "/")
		api := reprisev1connect.NewRepriseServiceClient(over(c.transport), url, options)
		messages := &pipes{cluster: c, url: url, heard: func() {}}
		all.apis = append(all.apis, piping{api, messages})
		all.plain = append(all.plain, piping{reprisev1connect.NewRepriseServiceClient(over(c.plainTransport), url, options), messages})
		batches := reprisev1connect.NewBatchServiceClient(over(c.batchTransport), url, options)
		all.control = append(all.control, newBatching(api, batches, &pipes{cluster: c, url: url, heard: all.standings[i].hear}))
	}
	return all
}

func (c *cluster) apis() []API { return c.endpoints.Load().apis }

// learn follows the cluster as its journal nodes are replaced. A client that
// uses none of the cluster's own addresses goes through a proxy, and keeps to that.
func (c *cluster) learn(header string) {
	digits, list, _ := strings.Cut(header, " ")
	version, err := strconv.ParseUint(digits, 10, 64)
	known := c.endpoints.Load()
	if err != nil || c.config.Pinned || version <= known.version {
		return
	}
	urls := strings.Fields(list)
	direct := slices.ContainsFunc(known.urls, func(url string) bool { return slices.Contains(urls, strings.TrimRight(url, "/")) })
	if !direct || (Config{Endpoints: urls}).validate() != nil {
		urls = known.urls
	}
	c.endpoints.CompareAndSwap(known, c.newEndpoints(version, urls))
}
