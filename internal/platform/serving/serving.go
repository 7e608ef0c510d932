// Package serving has the options with which every Connect service is mounted.
package serving

import "connectrpc.com/connect"

// Unbounded is the size of request for a service that only journal nodes and operators can reach.
const Unbounded = 0

// Options refuses requests of more than so many bytes, and all compressed ones. Compression costs more than it saves on
// a fast network, and a small request could unpack to a thousand times its size before any limit saw it.
func Options(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
}
