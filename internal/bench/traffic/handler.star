"""The job program of workloads/FORMAT.md, for every shape.

In each part, main books devices and gathers the final report. The workload's
processes come after it, dealt out to the parts in groups: even and odd pairs,
or single processes in a stream or a service.

A message's tag is its input's tag plus its position in the route:
0 entry, 1 call, 2 answer, and from 3, the hops.
"""

TALLY = ["count", "digest", "chain", "inputs", "proof", "timeouts", "told", "crossed"]

# What a process does with a message once the handler has run.
END, SERVE, LOOP_HEAD, SWEEP_HEAD, WIDE_HEAD, STAGE, ANSWER, SCATTER = range(8)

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

def locator(group, crossed):
    """Returns a function from a process to its pid, which counts the uses that leave this part."""
    here, n = part(), parts()

    def locate(p):
        g = p // group
        if g % n != here:
            crossed[0] += 1
        return pid(g % n, 1 + g // n * group + p % group)

    return locate

def logged(tally):
    """A terminated job has no result, so each process leaves its share in the log too."""
    emit_each("tally", tally)
    return tally

def process(settings, p):
    shape, processes, group, fanout, work, size, slots, records, sampled, link, servers = settings
    role, half, positions, last = role_of(shape, p), processes // 2, sampled - 1, 2 + 2 * fanout
    step = 1 if shape == "loop" else fanout  # from a message to the one that follows it
    state = word.stream(slots, p << 32)
    count, chain, inputs, proof, timeouts, told, crossed = 0, 0, 0, 0, 0, 0, [0]
    locate = locator(group, crossed) if parts() > 1 else None  # in one part, process p is pid p + 1
    direct = role == END and not link
    answers = {}

    def tally(digest):
        return logged(words([count, digest, chain, inputs, proof, timeouts, told, crossed[0]]))

    def terminated(records = records):
        emit_each("fault", word.counter(records))
        tally(0)

    at_exit(terminated)
    while True:
        m = recv()
        tag = m.tag
        origin = m.origin
        at = tag & positions
        if at:
            s = m.value.sum()
        elif tag and m.value:
            s = words(m.value).sum()
            inputs += 1
            proof = word.add(proof, s)
        elif m.kind == "finish":
            send(pid(part(), 0), tally(mix(state).sum()))
            return
        elif m.kind == "timeout":
            timeouts += 1
            continue
        else:
            told += 1
            emit_each("fault", word.counter(records))
            continue

        x = mix(s, work)
        count += 1
        state.add_at(word.mod(x, slots), x)
        chain = mix(chain ^ x)
        if records:
            emit_each("t", word.stream(records, x))

        if not at:
            if tag & sampled:
                reply(origin, None, tag)

            # main marks the noisy results that it forwards with a key.
            if m.noisy or direct or (locate and m.kind == "message" and m.key):
                if origin:
                    reply(origin, None, tag + 1)
                continue
            if link:
                request(link, word.stream(size, word.add(x, 0x100000000)), word.mod(x, servers), tag + 1, origin)
                continue
            tag, at = tag + 2, 2
        elif at == 1:
            if role == SERVE:
                reply(origin, word.stream(size, word.add(x, 0x100000000)))
                continue
            tag, at = tag + 1, 2  # an answer comes with its call's tag

        if at == last and role != SWEEP_HEAD:
            if origin:
                reply(origin, None, tag)
            continue
        if role == ANSWER:
            to, tag = 0, tag + step
        elif role == SCATTER:
            to, tag = 2 * word.mod(x, half), tag + step
        elif role == STAGE:
            to, tag = p + 1, tag + 1
        elif role == LOOP_HEAD:
            to, tag = 2 * word.mod(x, half) + 1, tag + 1
        else:
            if at == 2:
                first = word.mod(x, half)
                for j in range(fanout):
                    to = 2 * ((first + j) % half) + 1
                    tag += 1
                    x = word.add(x, 0x100000000)
                    send(locate(to) if locate else to + 1, word.stream(size, x), tag, 0, origin)
            elif origin:
                left = 0 if role == WIDE_HEAD else answers.pop(tag - at, fanout) - 1
                if left:
                    answers[tag - at] = left
                else:
                    reply(origin, None, tag)
            continue
        send(locate(to) if locate else to + 1, word.stream(size, word.add(x, 0x100000000)), tag, 0, origin)

def main(args):
    shape, processes, group, domains = args["shape"], args["processes"], args["group"], args["domains"]
    settings = (
        shape, processes, group, args["fanout"], args["work"], args["message_words"], args["state_words"],
        args["telemetry"], args["sampled_bit"], args["link"], args["service_processes"],
    )
    here, n = part(), parts()
    one_entry = shape in ("loop", "sweep", "pipeline")

    entries = []
    for first in range(here * group, processes, n * group):
        for p in range(first, first + group):
            domain = "quantum" if shape == "service" else domains[p // 2 % len(domains)] if p % group else "compute"
            child = spawn(process, settings, p, domain = domain)
            if p == 0 or p == first and not one_entry:
                entries.append(child)
    if entries:
        listen(entries)

    # A window's results come to the part that holds it, so where the entries
    # are spread over parts, main takes them and sends them on.
    receivers = entries if n == 1 or one_entry else [me()]
    seconds = args["window_ms"] / 1000
    devices = args["devices"][here::n] if not one_entry else args["devices"] if here == 0 else []
    for _ in range(args["reservations"]):
        for device in devices:
            book(device, seconds, to = receivers, wait = False)

    timeouts, locate = 0, locator(group, [0])

    def tally():
        return logged(words([timeouts if name == "timeouts" else 0 for name in TALLY]))

    at_exit(tally)
    total = words(len(TALLY))
    missing = len(range(here * group, processes, n * group)) * group + (n - 1 if here == 0 else 0)
    while missing:
        m = recv()
        if m.kind == "result":
            send(locate(m.key * group), m.value, m.tag, int(m.noisy), m.origin)
        elif m.kind == "window":
            book(m.value.device, seconds, to = receivers, wait = False)
        elif m.kind == "timeout":
            timeouts += 1
        elif m.kind == "message":
            total += m.value
            missing -= 1
    total += tally()
    if here:
        send(pid(0, 0), total)
    return dict(zip(TALLY, total))
