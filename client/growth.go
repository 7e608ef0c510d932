package client

import "net/http"

// growthHeader holds word that the cluster has grown, which only its journal nodes can read.
const growthHeader = "Reprise-Growth"

func (c *cluster) keepGrowth(header http.Header) {
	if word := header.Get(growthHeader); word != "" {
		c.growth.Store(&word)
	}
}

// showGrowth returns the request with the latest word, by which an old copy of a founder learns that it is one.
func (c *cluster) showGrowth(r *http.Request) *http.Request {
	if word := *c.growth.Load(); word != "" {
		r = r.Clone(r.Context())
		r.Header.Set(growthHeader, word)
	}
	return r
}
