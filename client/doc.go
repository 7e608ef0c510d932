// Package client is the Go client of a Reprise cluster.
//
//	config, err := client.LoadConfig("") // from REPRISE_CONFIG
//	c, err := client.New(config)
//	job, err := c.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: source})
//	job, err = c.Wait(ctx, job.Id)
//
// Any journal node serves the API, and every request may be repeated. So a call
// that is slow to answer is also sent to the next node, a call that fails is
// retried for a bounded time, and a stream resumes where it broke off. A busy
// client leaves a node that is steadily a few milliseconds slower than another.
// Errors from the cluster wrap a *connect.Error.
package client
