// Package sysmon slows the Go runtime's monitor thread.
//
// While a process keeps making system calls that block, such as a journal's syncs, that thread wakes every 70 µs, and
// causes half of the process's context switches. Go has no setting for it. But Linux lets each thread's sleeps
// run over by a "timer slack", which a thread inherits from its creator. See journal/monitor-thread.md.
package sysmon
