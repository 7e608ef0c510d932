# Holds device time for a client, and runs its commands in order. Every outcome
# is a reply, and so is in this job's log. The Python package submits this program.
#
# Requests                                           Replies, under the request's tag
#   {"hold": true}                                     {"window": {...}} or {"error": ...}
#   {"commands": [...], "first", "total", "stream"}    for each command: {"index", "total", "label",
#                                                        "device", "noisy", "value" or "error"};
#                                                        before it, if streamed: {"index", "from", "shots"}
#   {"close": true}                                    none

ATTEMPTS = 3
IN_FLIGHT = 256
MAX_REPLY_BYTES = 4000000
SHOTS_REPLY_BYTES = 500000
RECLAIM_LEAD = 0.5
MOMENT = 0.001

# These errors say that the window is gone, and nothing about the command.
WINDOW_LOST = ("revoked", "window_ended", "window_missed", "outcome_unknown")

def log(event, **details):
    emit("session", dict(event = event, **details))

def describe(window):
    return {"id": window.id, "device": window.device, "start": window.start, "end": window.end}

def reclaim(lost):
    """Books what is left of a revoked window, once its device is back. Returns None if that is gone.

    The calendar still counts that time as taken, so a whole new window would start only after it.
    """
    while lost.end - now() >= 2 * RECLAIM_LEAD:
        start = now() + RECLAIM_LEAD
        window = book(lost.device, lost.end - start - MOMENT, at = start)
        if window.ok:
            return window
        if window.error != "window_missed":
            break
    return None

def book_afresh(state, args):
    if state["down"] and args["renew"]:
        # A window that opens while its device is down is lost, yet fills the calendar. So lose a short one.
        probe = book(args["device"], MOMENT)
        if probe.ok:
            release(probe)
        state["down"] = False
    return book(args["device"], args["seconds"], at = args["at"])

def hold(state, args):
    """Makes sure of a window, and returns why there is none, or None."""
    if state["window"] and args["renew"] and state["window"].end <= now():
        let_go(state, args, "window_ended")
    if state["window"]:
        return None
    window = state["revoked"] and reclaim(state["revoked"])
    state["revoked"] = None
    if not window:
        if state["lost"] and not args["renew"]:
            return state["lost"]
        window = book_afresh(state, args)
    if not window.ok:
        state["lost"] = window.error
        log("refused", error = window.error)
        return window.error
    state["window"] = window
    log("booked", **describe(window))
    return None

def let_go(state, args, rule):
    window = state["window"]
    release(window)
    log("detached", rule = rule, id = window.id)
    state.update(window = None, lost = rule)

    # A session on a whole domain moves to another device instead.
    if rule in ("revoked", "outcome_unknown") and (window.device == args["device"] or not args["renew"]):
        state.update(revoked = window, down = True)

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
        if m.kind != "result" and m.kind != "timeout":
            state["backlog"].append(m)
        elif not m.last:
            if m.command in running:
                take_shot(request, running[m.command], m.value)
        else:
            task = running.pop(m.command)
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
    window = state["window"]
    if window:
        # Waiting for a window to open is not idleness, and a booking is kept to its end.
        until = max(state["active"], window.start) + args["idle"] if args["renew"] else window.end
        m = recv(timeout = max(until - now(), 0.0))
        if m:
            return m
        let_go(state, args, "idle" if args["renew"] else "window_ended")
        state["active"] = now()
    return recv(timeout = max(state["active"] + args["expire"] - now(), 0.0))

def serve(args):
    state = {"window": None, "lost": None, "revoked": None, "down": args["down"], "backlog": [], "active": now()}
    while True:
        m = next_message(state, args)
        if m == None:
            return "expired"
        if m.kind == "finish":
            return "finished"
        if m.kind == "fault" and state["window"] and state["window"].id in m.value.revoked:
            let_go(state, args, "revoked")
        if m.kind != "client":
            continue
        if type(m.value) != "dict":
            reply(m.origin, {"error": "not a request of a session"}, tag = m.tag)
        elif "close" in m.value:
            return "closed"
        elif "commands" in m.value:
            run_batch(state, args, m)
        else:
            error = hold(state, args)
            reply(m.origin, {"error": error} if error else {"window": describe(state["window"])}, tag = m.tag)
        state["active"] = now()

def main(args):
    listen([spawn(serve, args, domain = args["domain"], name = "session", watch = True)])
    rule = recv(kind = "exit").value
    log("ended", rule = rule)
    return {"rule": rule}
