# Go's monitor thread made a third of the context switches

## The problem

At the load of `corvane` a cluster switched context 85,000 times a second, and on a virtual machine each switch to an idle core costs tens of microseconds.
We expected hand-offs between actors. `perf record -e context-switches -g` on three journal nodes and three workers, under a tenth of `stream`, showed otherwise:

| A thread went to sleep | A second |
|---|---|
| As Go's monitor thread | 15,300, of which 15,000 in journal nodes |
| In `fdatasync`, three times for each | 8,200 |
| In `epoll_wait` | 5,800 |
| Because it was preempted | 5,200 |
| With no goroutine to run | 3,600 |

The monitor takes a thread's share of `GOMAXPROCS` away when the thread blocks in a system call. Each time that it does, it goes back to its shortest sleep, 20 µs, to which Linux adds
the thread's "timer slack" of 50 µs. A journal node always has a sync under way, so its monitor never slows down.

## Options

| Option | Verdict |
|---|---|
| Sync without telling the scheduler, as the mesh's sockets do | A stalled disk would hold up the next collection, and so the whole node. Not built |
| A longer slack for all threads | Every timer would be that much later. Not built |
| Write the monitor's slack in `/proc` | Needs `CAP_SYS_NICE`. Not built |
| `syscall.AllThreadsSyscall` | Not available in a build with cgo. Not built |
| **Set a slack of 500 µs, start the program again in the same process, and give the other threads their usual slack** | Chosen |

Our first way to reach the other threads was to lock a goroutine to each of them, once. Its test showed that later threads inherit the long slack again, as the runtime starts them from threads that
run no goroutines. So a timer restores the usual slack, 20 times a second, on whichever thread it wakes. Until it has reached a new thread, that thread's timers can be half a millisecond late.

## Measured

`reprise bench workloads/small.json --duration 5` on four cores of a busy machine, twice in turn, with that first way:

| | Context switches a second | Cores in journal nodes | Median route, ms |
|---|---|---|---|
| Before | 42,200 and 43,400 | 1.42 and 1.69 | 10.1 and 8.7 |
| After | 29,000 and 30,600 | 1.30 and 1.23 | 9.2 and 7.9 |

The price is that a journal node initialises twice, and wakes 20 more times a second when idle. If all of its threads block at once, other goroutines wait about a millisecond, not a tenth of one.
Workers seldom block, so they are left as they were.

## The codec is not the cost

In the same nodes, decoding frames takes 5% of the processor time and 16% of the allocations, and measuring and encoding them about 3%. Indexes take 2%. Generated codecs might save half of
the first two, for thousands of generated lines, and would still allocate each message. Letting messages point into their frame would allocate as many bytes, since each replica keeps its entries. Neither was built.

## At the full load

`corvane` with five replicas for 10 s, on 32 otherwise idle cores, at f390ca73 and with the change reverted, in turn. The host took processor time from half of the runs. In the others, the slack saved about 0.3 cores and some milliseconds,
so it stays. That rests on one quiet run with the slack and two without.

| | With the slack | Without |
|---|---|---|
| Waiting for the host, s | 93, 9, 36 | 9, 82, 13 |
| Route p99, ms | 97, 20, 61 | 25, 80, 28 |
| Cores in journal nodes | 5.7, 5.6, 5.6 | 5.9, 5.3, 5.8 |
| Context switches a second | 52,000, 81,000, 60,000 | 87,000, 48,000, 75,000 |
