# The job of a Python script. It logs the script's record, and runs its sessions, each as a process of session.star.
#
# One incarnation of the script holds the job at a time, and numbers its messages in their keys.
# A message is a dict, which is empty for a heartbeat:
#
#   "begin", "turn": number       makes the sender the next incarnation, unless a later turn has begun. Only a runner has a turn.
#   "log": [[name, value], ...]   is emitted
#   "open": args, "session": id   opens a session, or several that are booked together
#   "request", "session", "key"   goes to a session under the message's tag
#                                 but {"hold", "present"} gets {"present": [[from, until or None], ...]}, the latest times for which the script ran
#   "borrowed", "session", "key"  is a reply from the job that this one continues, and is given again under the message's tag
#   "more"                        keeps the request or reply back until a message without it, so that a batch is taken whole
#   "interrupt": why              ends the incarnation
#   "end": {"result" or "error"}  ends the job
#   "confirm"                     is answered under DOOR_TAG with {"serial", "incarnation"}
#
# Whoever submits a script for a runner sends {"uploaded": False} while its files are on their way, and then {"uploaded": True}.
#
# An incarnation that loses the job gets {"dismissed": why} under DOOR_TAG.

DOOR_TAG = -1

# A script is interrupted after so many silent beats. They are counted, so that an outage of the cluster is only one.
BEAT, SILENT_BEATS = 1.0, 4

# The clock is read at each glance, so a leap of it shows an outage. By so long after one, the grid has noticed each agent that died in it.
GLANCE, LEAP, AGENTS_NOTICED = 0.25, 1.0, 7.0

# A submitted job fails if nothing is heard of its files for so many.
UPLOAD_BEATS = 60

MOST_PRESENCES = 1000

def set_state(script, state, why = None):
    present = script["present"]
    if script["state"] == "running":
        present[-1][1] = now()
    if state == "running":
        script["present"] = present[1 - MOST_PRESENCES:] + [[now(), None]]
    script["state"] = state
    emit("script.state", dict(state = state, incarnation = script["incarnation"], **({"why": why} if why else {})))
    for each in script["served"]:
        send(each, {"absent": state == "interrupted"})

def dismiss(script, why):
    if script["holder"]:
        reply(script["origin"], {"dismissed": why}, tag = DOOR_TAG)
    script.update(holder = None, kept = [])

def begin(script, m):
    why, turn = "the job was resumed elsewhere", m.value.get("turn", math.inf)
    if turn < script["turn"]:
        reply(m.origin, {"dismissed": why}, tag = DOOR_TAG)
        return
    script["turn"] = turn
    dismiss(script, why)
    script.update(holder = m.sender, origin = m.origin, serial = m.key - 1, incarnation = script["incarnation"] + 1)
    set_state(script, "running")

def start_serving(script, id, windows):
    """Starts a process for each device of a session, and gives them the requests that have waited."""
    session = script["sessions"][id]
    args = session["args"]
    for each, window in zip(args.get("together", [{}]), windows):
        own = dict(args, expire = LONGEST_WAIT, once = script["once"], **each)
        session["pids"].append(spawn(serve, dict(own, at = window.start) if window else own, window, me(), domain = own["domain"], name = "session", watch = True))
        script["served"][session["pids"][-1]] = id
    for key, request, tag, origin in session.pop("early"):
        send(session["pids"][key], request, tag = tag, origin = origin)

def pass_on(script, id, key, request, tag):
    if "present" in request:
        reply(script["origin"], {"present": script["present"]}, tag = tag)
        return
    session = script["sessions"].get(id)
    if not session or (key in session["closed"] and "cancel" not in request):
        turn_away(script, request, tag)
        return
    if "close" in request:
        session["closed"].append(key)
        request["leave"] = True
    if session["pids"]:
        send(session["pids"][key], request, tag = tag, origin = script["origin"])
        return
    session["early"].append((key, request, tag, script["origin"]))
    if session["borrowed"] and (session["args"].get("at") or math.inf) < now() + RECLAIM_LEAD:
        session["args"]["at"] = None
    if "together" not in session["args"] or all(["close" in each[1] for each in session["early"]]):
        start_serving(script, id, [None] * len(session["args"].get("together", [{}])))
    elif len(session["early"]) == 1:
        script["booking"][spawn(book_together, session["args"], watch = True)] = id

def turn_away(script, request, tag):
    """Answers a request for a session that another of the script's processes has closed."""
    if "hold" in request:
        reply(script["origin"], {"error": "closed"}, tag = tag)
    for i, command in enumerate(json.decode(request.get("commands", "[]"))):
        if command:
            reply(script["origin"], dict(index = request["first"] + i, total = request["total"], label = None, error = "closed"), tag = tag)

def give_again(script, id, body, tag):
    """The session keeps the device of a borrowed outcome or window, as the script may have calibrated for that one.

    A borrowed window whose stated time has passed starts when it is needed.
    """
    reply(script["origin"], body, tag = tag)
    session = script["sessions"].get(id, {})
    args = session.get("args", {})
    if not body.get("error"):
        session["borrowed"] = True
    device = body.get("window", body).get("device")
    if device and args.get("move") == False and not body.get("error"):
        args["device"] = device

def take(script, m):
    value = m.value
    if "commands" in value.get("request", {}) and now() < script.get("safe_at", 0):  # sent to a dead agent, their outcomes would be unknown
        sleep(script["safe_at"] - now())
        script["beat"] = now() + BEAT
    if "open" in value:
        script["sessions"][value["session"]] = dict(args = value["open"], pids = [], early = [], closed = [], borrowed = False)
    if "commands" in value.get("request", {}):  # as text, they take a fraction of the memory
        date(value["request"])
        value["request"]["commands"] = json.encode(value["request"]["commands"])
    if "request" in value or "borrowed" in value:
        script["kept"].append((value, m.tag))
    for name, each in value.get("log", []):
        emit(name, each)
    if "confirm" in value:
        reply(m.origin, {"serial": m.key, "incarnation": script["incarnation"]}, tag = DOOR_TAG)
    if "more" in value:
        return
    kept, script["kept"] = script["kept"], []
    for each, tag in kept:
        if "request" in each:
            pass_on(script, each["session"], each.get("key", 0), each["request"], tag)
        else:
            give_again(script, each["session"], each["borrowed"], tag)
    if "interrupt" in value:
        script["holder"] = None
        set_state(script, "interrupted", value["interrupt"])

def is_next(script, m):
    """Says whether a client's message is the next of the incarnation that holds the job."""
    if type(m.value) == "dict" and m.value.get("begin") == True:
        begin(script, m)
    if m.sender != script["holder"]:
        return False
    if m.key != script["serial"] + 1:  # What follows a gap could act without what led to it being on record.
        why = "the job rejected one of its script's messages"
        dismiss(script, why)
        set_state(script, "interrupted", why)
        return False
    script.update(serial = m.key, silent = 0, beat = now() + BEAT)
    if script["state"] == "interrupted":
        set_state(script, "running", "its script is heard again")
    return True

def take_exit(script, m):
    if m.sender in script["booking"]:
        start_serving(script, script["booking"].pop(m.sender), m.value)
        return
    id = script["served"].pop(m.sender)
    if not any([each in script["served"] for each in script["sessions"][id]["pids"]]):
        script["sessions"].pop(id)

def await_files():
    """Returns the other messages that came before a submitted script's files were saved."""
    early, silent = [], 0
    while silent < UPLOAD_BEATS:
        m = recv(BEAT)
        if m == None:
            silent += 1
        elif type(m.value) != "dict" or "uploaded" not in m.value:
            early.append(m)
        elif m.value["uploaded"]:
            return early
        else:
            silent = 0
    fail("its submission was cut off before its files had arrived; submit the script again")

def main(args):
    script = dict(once = not args["script"].get("retry_unknown"), state = None, incarnation = 0, turn = 0, holder = None, origin = 0, serial = 0, silent = 0, beat = now() + BEAT, kept = [], present = [], sessions = {}, served = {}, booking = {})
    hosted = args["script"].get("hosted")
    early = await_files() if hosted and "helps" not in args["script"] and "planned" not in args["script"] else []
    while True:
        absent = script["state"] == "interrupted" or (hosted and not script["state"])
        before = now()
        m = early.pop(0) if early else recv() if absent else recv_until(min(script["beat"], before + GLANCE))
        if script["once"] and script["state"] == "running" and now() > before + LEAP:
            script["safe_at"] = now() + AGENTS_NOTICED
        if m == None and now() < script["beat"] - MOMENT:
            continue
        elif m == None:
            script.update(silent = script["silent"] + 1, beat = now() + BEAT)
            if script["silent"] >= SILENT_BEATS:
                set_state(script, "interrupted", "nothing was heard of its script for %g s" % (SILENT_BEATS * BEAT))
        elif m.kind == "exit":
            take_exit(script, m)
        elif m.kind == "finish":
            fail("the job was finished before its script ended")
        elif m.kind != "client" or not is_next(script, m):
            continue
        else:
            take(script, m)
            if "error" in m.value.get("end", {}):
                fail(m.value["end"]["error"])
            if "end" in m.value:
                return m.value["end"].get("result")
