"""The job program of workloads/FORMAT.md, for every shape.

In each part, main books devices and gathers the final report. The workload's
processes come after it, dealt out to the parts in groups: even and odd pairs,
single processes, or a pipeline's runs of stages. A job that may fall behind with
its inputs has one more part, which has none of them and does all the booking.

A message's tag is its input's tag plus its position in the route:
0 entry, 1 call, 2 answer, and from 3, the hops.
"""

TALLY = ["count", "digest", "chain", "inputs", "proof", "timeouts", "told", "crossed"]
COUNT, DIGEST, CHAIN, INPUTS, PROOF, TIMEOUTS, TOLD, CROSSED = 0, 1, 2, 3, 4, 5, 6, 7

# What a process does with a message once the handler has run.
END, SERVE, LOOP_HEAD, SWEEP_HEAD, WIDE_HEAD, STAGE, ANSWER, SCATTER = 0, 1, 2, 3, 4, 5, 6, 7

# From the first word of one outgoing message to that of the next, before mixing.
STRIDE = 0x100000000

def role_of(shape, p):
    if shape == "stream":
        return END
    if shape == "service":
        return SERVE
    if shape == "pipeline":
        return STAGE
    if p % 2:
        return SCATTER if shape == "wide" else ANSWER
    return {"loop": LOOP_HEAD, "sweep": SWEEP_HEAD, "wide": WIDE_HEAD}[shape]

def locator(group, n, tally):
    """Returns a function from a process to its pid, which counts the uses that leave this part."""
    here = part()

    def locate(p):
        g = p // group
        if g % n != here:
            tally[CROSSED] += 1
        return pid(g % n, 1 + g // n * group + p % group)

    return locate

def logged(tally):
    """A terminated job has no result, so each process leaves its share in the log too."""
    emit_each("tally", tally)
    return tally

def told(records):
    emit_each("fault", word.counter(records))

def on_termination(tally, records):
    def terminated(tally = tally, records = records):
        told(records)
        logged(tally)

    at_exit(terminated)

def process(p, role, settings):
    half, group, fanout, step, work, size, slots, records, positions, last, link, servers, n = settings
    state, tally = word.stream(slots, p << 32), words(len(TALLY))
    locate = locator(group, n, tally) if n > 1 else None  # in one part, process p is pid p + 1
    answers = {} if role == SWEEP_HEAD else None
    on_termination(tally, records)
    while True:
        m = recv()
        tag = m.tag
        origin = m.origin
        at = tag & positions
        if at:
            x = m.value.sum()
        elif tag and m.value:
            x = words(m.value).sum()
            tally[INPUTS] += 1
            tally[PROOF] = word.add(tally[PROOF], x)
        elif m.kind == "finish":
            tally[DIGEST] = mix(state).sum()
            send(pid(part(), 0), logged(tally))
            return
        elif m.kind == "timeout":
            tally[TIMEOUTS] += 1
            continue
        else:
            tally[TOLD] += 1
            told(records)
            continue

        x = mix(x, work)
        tally[COUNT] += 1
        state.add_at(word.mod(x, slots), x)
        tally[CHAIN] = mix(tally[CHAIN] ^ x)
        if records:
            emit_each("t", word.stream(records, x))

        if not at:
            if tag & (positions + 1):  # it is sampled
                reply(origin, None, tag)
            if (role == END and not link) or m.noisy:
                if origin:
                    reply(origin, None, tag + 1)
                continue
            if link:
                request(link, word.stream(size, word.add(x, STRIDE)), word.mod(x, servers), tag + 1, origin)
                continue
            tag += 2
            at = 2
        elif at == 1:
            if role == SERVE:
                reply(origin, word.stream(size, word.add(x, STRIDE)))
                continue
            tag += 1  # an answer comes with its call's tag
            at = 2

        if at == last and role != SWEEP_HEAD:
            if origin:
                reply(origin, None, tag)
            continue
        if role == ANSWER:
            to = 0
        elif role == SCATTER:
            to = 2 * word.mod(x, half)
        elif role == STAGE:
            to = p + 1
        elif role == LOOP_HEAD:
            to = 2 * word.mod(x, half) + 1
        else:
            if at == 2:
                to = 2 * word.mod(x, half) + 1
                for _ in range(fanout):
                    tag += 1
                    x = word.add(x, STRIDE)
                    send(locate(to) if locate else to + 1, word.stream(size, x), tag, 0, origin)
                    to = (to + 2) % (2 * half)
            elif origin:
                left = 0 if role == WIDE_HEAD else answers.pop(tag - at, fanout) - 1
                if left:
                    answers[tag - at] = left
                else:
                    reply(origin, None, tag)
            continue
        send(locate(to) if locate else to + 1, word.stream(size, word.add(x, STRIDE)), tag + step, 0, origin)

def main(args):
    shape, processes, group, domains = args["shape"], args["processes"], args["group"], args["domains"]
    fanout, here, n = args["fanout"], part(), args["parts"]
    step = 1 if shape in ("loop", "pipeline") else fanout  # from a message to the one that follows it
    settings = (
        processes // 2, group, fanout, step, args["work"], args["message_words"], args["state_words"],
        args["telemetry"], args["sampled_bit"] - 1, 2 + 2 * fanout, args["link"], args["service_processes"], n,
    )
    one_entry = shape in ("loop", "sweep", "pipeline")

    entries, missing = [], 0 if here else parts() - 1  # reports, of processes and parts
    for first in range(here * group, processes if here < n else 0, n * group):
        for p in range(first, min(first + group, processes)):
            domain = "quantum" if shape == "service" else domains[p // 2 % len(domains)] if fanout and p % 2 else "compute"
            child = spawn(process, p, role_of(shape, p), settings, domain = domain)
            missing += 1
            if p == 0 or p == first and not one_entry:
                entries.append(child)
    if entries:
        listen(entries)

    seconds = args["window_ms"] / 1000

    def queue(device):
        book(device, seconds, wait = False, movable = True, spread = True)

    devices = args["devices"][here::n] if n == parts() else args["devices"] if here == n else []
    for _ in range(args["reservations"]):
        for device in devices:
            queue(device)

    tally, total = words(len(TALLY)), words(len(TALLY))
    at_exit(lambda: logged(tally))
    while missing or here == n:
        m = recv()
        if m.kind == "window":
            queue(m.value.device)
        elif m.kind == "message":
            total += m.value
            missing -= 1
        elif m.kind == "finish" and here == n:
            break
    total += logged(tally)
    if here:
        send(pid(0, 0), total)
    return dict(zip(TALLY, total))
