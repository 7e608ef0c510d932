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
//
// # Sessions
//
// A [Session] gets each reply once, and each part's in order, also through a failover. Once open, it keeps listening for as long as
// some node answers, even through an outage of lane 0. Other streams give up after RetryingFor. Close may be called from a callback.
//
// After an error from [Session.Send], send the same message again before any other to that part, and it is saved once.
// If other goroutines send to that part meanwhile, call [PendingError.Wait] instead. Never do both, since after Wait an equal
// message is a new one. If an equal one came first and was taken for the retry, Wait fails, and you send yours again.
//
// ResumeSession repeats an earlier session's messages from another process. It gets new replies while it reads the old ones,
// so if it has sent a job one message, FirstReply tells which reply was the first.
//
// # After a recovery or restore
//
// Sessions and streams end with [ErrRecovered], even if nothing of theirs was lost. Wait, Follow, Cancel and Finish go on only if
// their job has survived. A call that begins after the client has heard of the recovery finds no job under a lost id.
package client
