# Holds device time for a client, and runs its commands in order. Every outcome
# is a reply, and so is in this job's log. The Python package submits this program.
#
# Requests                                           Replies, under the request's tag
#   {"hold": true}                                     {"window": {...}} or {"error": ...}
#   {"commands": [...], "first", "total", "stream"}    for each command: {"index", "total", "label",
#                                                        "device", "noisy", "value" or "error"};
#                                                        before it, if streamed: {"index", "from", "shots"}
#   {"close": true}                                    none
#
# Devices that were booked together have a session each. A request's key says which it is for.

ATTEMPTS = 3
IN_FLIGHT = 256
MAX_REPLY_BYTES = 4000000
SHOTS_REPLY_BYTES = 500000
RECLAIM_LEAD = 0.1
MOMENT = 0.001

REQUESTS = ("client", "message")

# These errors say that the window is gone, and nothing about the command.
WINDOW_LOST = ("revoked", "window_ended", "window_missed", "outcome_unknown")

def log(event, **details):
    emit("session", dict(event = event, **details))

def describe(window):
    return {"id": window.id, "device": window.device, "start": window.start, "end": window.end}

def reclaim(state, args):
    """Books what is left of a revoked window, once its device is back. Returns None if that is gone."""
    device, start = state["revoked"].device, max(state["start"], now() + RECLAIM_LEAD)
    seconds = state["end"] - start - MOMENT

    # A session on a whole domain may move to another device instead.
    if seconds < RECLAIM_LEAD or (args["renew"] and device != args["device"]):
        return None
    if args["at"] or state["start"] <= now():
        window = book(device, seconds, at = start, at_least = MOMENT)
    else:  # it may have been brought forward, to a time that the session has not seen
        window = book(device, seconds)
    return window if window.ok else None

def hold(state, args):
    """Makes sure of a window, and returns why there is none, or None."""
    if state["window"] and args["renew"] and state["end"] <= now():
        let_go(state, args, "window_ended")
    if state["window"]:
        return None

    # The grid keeps a revoked window's place, and gives what is left of it to the next booking.
    window = state["revoked"] and reclaim(state, args)
    state["revoked"] = None
    if not window:
        if state["lost"] and not args["renew"]:
            return state["lost"]
        window = book(args["device"], args["seconds"], at = args["at"])
    return adopt(state, window)

def adopt(state, window):
    if not window.ok:
        state["lost"] = window.error
        log("refused", error = window.error)
        return window.error
    state.update(window = window, start = window.start, end = window.end)
    log("booked", **describe(window))
    return None

def answer_hold(state, request, error):
    body = {"error": error} if error else {"window": dict(describe(state["window"]), start = state["start"], end = state["end"])}
    reply(request.origin, body, tag = request.tag)

def let_go(state, args, rule):
    window = state["window"] or state["revoked"]
    interrupted = rule in ("revoked", "outcome_unknown")
    if not interrupted:
        release(window)
    log("detached", rule = rule, id = window.id)
    state.update(window = None, lost = rule, revoked = window if interrupted else None)

def note_open(state):
    """A window opens early if the grid has brought it forward while its commands waited."""
    early = max(state["start"] - now(), 0.0)
    state.update(start = state["start"] - early, end = state["end"] - early)

def answer(request, task, **outcome):
    body = dict(index = task["index"], total = request.value["total"], label = task["command"]["label"], **outcome)
    if len(json.encode(body)) > MAX_REPLY_BYTES:
        body.update(value = None, error = "limit: the result is too large; take fewer shots")
    reply(request.origin, body, tag = request.tag)

def flush_shots(request, task):
    if task["shots"]:
        reply(request.origin, {"index": task["index"], "from": task["sent"], "shots": task["shots"]}, tag = request.tag)
        task.update(sent = task["sent"] + len(task["shots"]), shots = [], size = 0)

def take_shot(request, task, shot):
    if "bits" in shot:
        task["shots"].append(shot["bits"])
        task["size"] += 3 + len(shot["bits"])
    else:
        task["shots"].append(shot["phases"])
        task["size"] += 25 * len(shot["phases"])
    if task["size"] >= SHOTS_REPLY_BYTES:
        flush_shots(request, task)

def run_round(state, args, request, tasks):
    """Runs tasks in the present window, and returns those to try again."""
    window, running = state["window"], {}
    for task in tasks:
        command = task["command"]
        task.update(sent = 0, shots = [], size = 0)
        id = run(
            window,
            command["program"],
            shots = command["shots"],
            inputs = command["inputs"],
            stream = request.value["stream"],
            wait = False,
        )
        running[id] = task

    again, lost = [], None
    while running:
        m = recv()
        if m.kind in REQUESTS and m.value == {"hold": True} and not lost:
            answer_hold(state, m, None)  # the commands may wait for days
        elif m.kind != "result" and m.kind != "timeout":
            state["backlog"].append(m)
        elif not m.last:
            if m.command in running:
                take_shot(request, running[m.command], m.value)
        else:
            task = running.pop(m.command)
            if m.error not in WINDOW_LOST:
                note_open(state)
            error = "device_timeout" if m.kind == "timeout" else m.error

            # The commands behind the one that met the window's end never began.
            if not (lost and error in WINDOW_LOST):
                task["attempts"] += 1
            if error in WINDOW_LOST:
                lost = error
            if (error in WINDOW_LOST or error == "device_timeout") and task["attempts"] < ATTEMPTS:
                log("retry", error = error, tag = request.tag, index = task["index"])
                again.append(task)
            else:
                flush_shots(request, task)
                answer(request, task, device = window.device, noisy = m.noisy, value = m.value, error = error)
    if lost:
        let_go(state, args, lost)
    return again

def run_batch(state, args, request):
    commands = request.value["commands"]
    tasks = [{"index": request.value["first"] + i, "command": c, "attempts": 0} for i, c in enumerate(commands)]
    while tasks:
        error = hold(state, args)
        if error:
            for task in tasks:
                answer(request, task, error = error)
            return
        tasks = run_round(state, args, request, tasks[:IN_FLIGHT]) + tasks[IN_FLIGHT:]

def next_message(state, args):
    """Waits for a message, and applies the rules for a silent client. None ends the session."""
    if state["backlog"]:
        return state["backlog"].pop(0)
    if state["window"] or state["revoked"]:
        # Waiting for a window to open is not idleness, and a booking is kept to its end.
        until = max(state["active"], state["start"]) + args["idle"] if args["renew"] else state["end"]
        m = recv(timeout = max(until - now(), 0.0))
        if m:
            return m
        let_go(state, args, "idle" if args["renew"] else "window_ended")
        state["active"] = now()
    return recv(timeout = max(state["active"] + args["expire"] - now(), 0.0))

def serve(args, window):
    state = {"window": None, "lost": None, "revoked": None, "start": 0.0, "end": 0.0, "backlog": [], "active": now()}
    if window:
        adopt(state, window)
    while True:
        m = next_message(state, args)
        if m == None:
            return "expired"
        if m.kind == "finish":
            return "finished"
        if m.kind == "fault" and state["window"] and state["window"].id in m.value.revoked:
            let_go(state, args, "revoked")
        if m.kind not in REQUESTS:
            continue
        if type(m.value) != "dict":
            reply(m.origin, {"error": "not a request of a session"}, tag = m.tag)
        elif "close" in m.value:
            return "closed"
        elif "commands" in m.value:
            run_batch(state, args, m)
        else:
            answer_hold(state, m, hold(state, args))
        state["active"] = now()

def book_together(args):
    return book([each["device"] for each in args["together"]], args["seconds"], at = args["at"])

def pass_on(pids):
    """Gives the sessions the requests that came before they listened."""
    while True:
        m = recv(kind = "client", timeout = 0)
        if m == None:
            return
        send(pids[m.key % len(pids)], m.value, tag = m.tag, origin = m.origin)

def main(args):
    sessions = [(args, None)]
    if "together" in args:
        # The booker ends, so that each session can take back its own window after a fault.
        spawn(book_together, args, watch = True)
        windows = recv(kind = "exit").value
        sessions = [(dict(args, at = w.start, **each), w) for each, w in zip(args["together"], windows)]
    pids = [spawn(serve, own, window, domain = own["domain"], name = "session", watch = True) for own, window in sessions]
    listen(pids)
    pass_on(pids)
    for _ in pids:
        rule = recv(kind = "exit").value
    log("ended", rule = rule)
    return {"rule": rule}
