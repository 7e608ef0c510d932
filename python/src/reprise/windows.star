# How a session gets device time, keeps it, and gives it back. This is the second half of session.star.
# One that may "renew" takes turns from the queue. Any other is a booking, and has one window of the calendar.

# A turn may be this short, to fill a gap or use the last of a quota.
SHORTEST_TURN = 1.0

# The queue takes back a turn that has been idle this long.
LONGEST_IDLE = 60.0

RECLAIM_LEAD = 0.1
MOMENT = 0.001

# An agent's successor keeps its devices closed for a few seconds, and others' turns may follow. A window whose place was not kept waits for that.
RECLAIM_PATIENCE = 120.0
RECLAIM_PAUSE = 1.0

# A window moves by a second or more. A result that seems less early shows only that an epoch has one time.
LEAST_MOVE = 0.1

# A session that may move, and waits to finish a command on one device, looks this often whether that is down. The gaps grow with the wait.
FIRST_LOOK = 2.0
RAREST_LOOK = 300.0

# The longest timeout that the language takes.
LONGEST_WAIT = 1e9

def describe(window):
    return {"id": window.id, "device": window.device, "start": window.start, "end": window.end}

def allowed_device(state, args):
    """A session on a domain keeps the first device that its client has "seen", as it may have calibrated for that one."""
    is_bound = state["seen"] and args["device"] == args["domain"] and not args["move"]
    return state["seen"] if is_bound else args["device"]

def join_queue(state, args, request):
    """Asks for a turn on a device that has what the session needs, and if there is a choice, what the request does."""
    device, options = state["stay"] or allowed_device(state, args), dict(args["queue"])
    if device == args["domain"] and "needs" in request.value:
        own, more = options["needs"], request.value["needs"]
        options["needs"] = dict(own, qubits = max(own.get("qubits", 0), more["qubits"]), gates = sorted(set(own.get("gates", []) + more["gates"])))
        if "avoid" in request.value:
            options["avoid"] = request.value["avoid"]
    least = args["seconds"] if state["cramped"] else min(SHORTEST_TURN, args["seconds"])
    idle = min(max(args["idle"], SHORTEST_TURN), LONGEST_IDLE)
    return book(device, args["seconds"], queue = True, at_least = least, idle = idle, wait = False, **options)

def await_turn(asked):
    return refresh(asked, wait = True)

def exchange(window, seconds, end, to):
    """Gives a window back for a new one that is over by "end", or for None.

    A stated start could be refused as late, and the time would then be free for others. So the grid chooses the start,
    and a window that a stall or maintenance has pushed past the end is exchanged again.
    """
    lead = RECLAIM_LEAD
    while True:
        # The grid takes both requests together, so nobody else can get that time.
        release(window)
        if seconds < RECLAIM_LEAD:
            return None
        window = book(window.device, seconds, at_least = MOMENT, movable = False, to = to)
        if not window.ok:
            return None
        if window.end <= end:
            return window
        lead *= 2
        seconds = end - max(window.start, now() + lead) - MOMENT

def reclaim(state, args, to):
    """Books what is left of a booking that was interrupted, once its device is back. Returns None if that is gone."""
    device, start = state["revoked"].device, max(state["start"], now() + RECLAIM_LEAD)
    seconds = state["end"] - start - MOMENT
    if seconds < RECLAIM_LEAD:
        return None
    if state["lost"] == "window_ended" and refresh(state["revoked"]).ok:
        return exchange(state["revoked"], seconds, state["end"], to)
    if args["at"] or state["start"] <= now():
        window, until = book(device, seconds, at = start, at_least = MOMENT, to = to), min(start + RECLAIM_PATIENCE, state["end"] - 3 * RECLAIM_PAUSE)
        while window.error in ("time_taken", "late") and now() < until:
            sleep(RECLAIM_PAUSE)
            start = now() + RECLAIM_PAUSE
            window = book(device, max(state["end"] - start - MOMENT, MOMENT), at = start, at_least = MOMENT, to = to)
    else:  # it may have been brought forward, to a time that the session has not seen
        window = book(device, seconds, to = to)
    return window if window.ok else None

def book_window(state, args, to):
    """Is a process of its own, since a booking waits for as long as its device is down. None says that no more is to be booked.

    Shots go "to" the session.
    """

    # The grid keeps a revoked window's place, and gives what is left of it to the next booking.
    return reclaim(state, args, to) if state["revoked"] else book(args["device"], args["seconds"], at = args["at"], to = to)

def check_turn(state, args, request):
    """Lets go of a turn that is over, or whose device is "unfit" for the request while the session may still take another."""
    turn = refresh(state["window"])
    if not turn.ok or state["end"] <= now():
        let_go(state, args, turn.error or "window_ended")
    elif turn.device in request.value.get("unfit", []) and allowed_device(state, args) == args["domain"]:
        let_go(state, args, "unfit")

def is_down(device):
    """The queue does not say, but the calendar leaves a booking unanswered while its device is down."""
    probe = book(device, MOMENT, wait = False)
    book(device + "/none", MOMENT)  # the grid refuses this once it has seen the first
    seen = refresh(probe)
    release(probe)
    return seen.ok and not seen.start

def watch_device(asked, device, session):
    """Is a process of its own, so that no message about its bookings reaches the session."""
    began = now()
    while True:
        sleep(min(max(FIRST_LOOK, (now() - began) / 4), RAREST_LOOK))
        turn = refresh(asked)
        if not turn.ok or turn.start:
            return
        if is_down(device):
            send(session, {"down": asked.id})
            return

def queue_up(state, args, request):
    state["asked"] = join_queue(state, args, request)
    state["booker"] = spawn(await_turn, state["asked"], domain = args["domain"], name = "queueing", watch = True)
    if state["stay"] and allowed_device(state, args) == args["domain"]:
        spawn(watch_device, state["asked"], state["stay"], me(), domain = args["domain"], name = "watching")

def hold(state, args, request):
    """Makes sure of a window, and returns why there is none, or None. If the request is cancelled, the booking goes on."""
    if state["window"] and args["renew"]:
        check_turn(state, args, request)
    if state["window"]:
        return None
    if not state["booker"] and args["renew"]:
        queue_up(state, args, request)
    elif not state["booker"]:
        if state["lost"] and not state["revoked"]:
            return state["lost"]
        state["booker"] = spawn(book_window, dict(state, backlog = None), args, [me()], domain = args["domain"], name = "booking", watch = True)
        state["revoked"] = None
    holds, cancelled = [], False
    while state["booker"] and not cancelled:
        m = recv()
        if m.kind == "exit":
            take_booking(state, m)
        elif m.kind == "message" and m.value == {"hold": True}:
            holds.append(m)
        elif m.kind == "message" and state["asked"] and m.value == {"down": state["asked"].id}:
            release(state["asked"])
            state.update(stay = None, lost = "revoked")
            queue_up(state, args, request)
        elif m.kind == "message" and m.value == {"cancel": True}:
            cancel_queued(state, m.tag)
            cancelled = m.tag == request.tag
        else:
            put_off(state, m)
    for m in holds:
        if state["window"]:
            answer_hold(state, m, None)
        else:
            state["backlog"].insert(0, m)
    if cancelled:
        return "cancelled"
    return None if state["window"] else state["lost"]

def take_booking(state, m):
    """Takes the end of a booking's process. One whose request was withdrawn is passed over."""
    if m.sender == state["booker"]:
        state.update(booker = None, asked = None, active = now())
        if m.value != None:
            adopt(state, m.value)

def adopt(state, window):
    if not window.ok:
        state["lost"] = window.error
        log("refused", error = window.error)
        return
    state.update(window = window, start = window.start, end = window.end, used = False, cramped = False, doubted = False)
    log("booked", **describe(window))

def answer_hold(state, request, error):
    body = {"error": error} if error else {"window": dict(describe(state["window"]), start = state["start"], end = state["end"])}
    if not error:
        state["seen"] = state["window"].device
    reply(request.origin, body, tag = request.tag)

def let_go(state, args, rule):
    window = state["window"] or state["revoked"]

    # A command that is longer than the rest of a window ends that early. A booking takes the rest as a new one, in which only that command fails.
    ended_early = rule == "window_ended" and note_times(state, window) and now() < state["end"]
    interrupted = not args["renew"] and (ended_early or rule in ("revoked", "outcome_unknown"))
    if not interrupted:
        release(window)
    log("detached", rule = rule, id = window.id)
    state.update(window = None, lost = "outcome_unknown" if state["doubted"] else rule, revoked = window if interrupted else None)

def leave(state, args, rule):
    """Gives back all that a session has, and leaves the queue."""
    if state["asked"]:
        release(state["asked"])
        state.update(asked = None, booker = None)
    if state["window"] or state["revoked"]:
        let_go(state, args, rule)

def put_off(state, m):
    """Keeps a message for later, unless it says whether the session's script is "absent", or is about a wait that is over."""
    if m.kind == "message" and "absent" in m.value:
        state["absent"] = m.value["absent"]
    elif m.kind != "message" or "down" not in m.value:
        state["backlog"].append(m)

def stand_down(state, args):
    """Frees the device of a script that is absent, and returns when it is back. Devices that were booked together could not be had again."""
    while state["absent"] and "together" not in args:
        window, until = state["window"] or state["revoked"], now() + LONGEST_WAIT
        if args["renew"]:
            leave(state, args, "interrupted")
        elif window and state["start"] > now():  # the script may be back before its booking opens
            until = state["start"]
        elif window and state["end"] - now() > RECLAIM_LEAD:
            args.update(at = None, device = window.device, seconds = state["end"] - now())
            leave(state, args, "interrupted")
            state["lost"] = None
        elif window:
            leave(state, args, "interrupted")
            state["lost"] = "window_ended"
        m = recv_until(until)
        if m and m.kind == "exit":
            take_booking(state, m)
        elif m:
            put_off(state, m)

def note_times(state, window):
    """The grid may have brought a window forward while its commands waited. Says whether it is still held."""
    current = refresh(window)
    if current.ok and current.start < state["start"]:
        state.update(start = current.start, end = current.end)
    return current.ok

def note_open(state):
    """A result can come before the word that its window has moved."""
    note_times(state, state["window"])
    early = state["start"] - now()
    if early > LEAST_MOVE:
        state.update(start = state["start"] - early, end = state["end"] - early)

def new_state(backlog, seen = None):
    return {"seen": seen, "window": None, "asked": None, "cramped": False, "doubted": False, "booker": None, "lost": None, "revoked": None, "stay": None, "start": 0.0, "end": 0.0, "backlog": backlog, "used": False, "absent": False, "pace": 0.0, "chains": None, "together": 1, "recent": [], "due": 0.0, "clock": {"tag": None}, "ends": {}, "is_told": "timed" in dir(run), "joins": "joins" in dir(run), "active": now()}

def recv_until(time):
    return recv(timeout = min(max(time - now(), 0.0), LONGEST_WAIT))

def next_message(state, args):
    """Waits for a message. None says that the session has expired. A booking that a restore has overtaken may have run any later command."""
    m = await_message(state, args)
    if m and m.kind == "fault" and m.error == "outcome_unknown" and not args["renew"]:
        if state["lost"] and not state["window"]:
            state.update(doubted = True, lost = m.error)
        elif state["window"] and state["window"].id in m.value.revoked:
            state["doubted"] = True
    return m

def await_message(state, args):
    """Applies the rules for a silent client."""
    if state["backlog"]:
        return state["backlog"].pop(0)
    if state["asked"]:
        leave(state, args, "cancelled")
    if state["booker"]:
        return recv()
    if state["window"] or state["revoked"]:
        # Waiting for a window to open is not idleness, and a booking is kept to its end.
        until = max(state["active"], state["start"]) + min(args["idle"], LONGEST_IDLE) if args["renew"] else state["end"]
        m = recv_until(until)
        if m:
            return m
        let_go(state, args, "idle" if args["renew"] else "window_ended")
        state["active"] = now()
    return recv_until(max(state["active"] + args["expire"], state["due"]))

def book_together(args):
    return book([each["device"] for each in args["together"]], args["seconds"], at = args["at"])
