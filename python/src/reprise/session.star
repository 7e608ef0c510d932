# Holds device time for a client, and runs its commands in order. Every outcome
# is a reply, and so is in this job's log. It is joined with clocks.star, flights.star, windows.star, sweeps.star, and with the main of door.star or script.star.
#
# Requests                                           Replies, under the request's tag
#   {"hold": true}                                     {"window": {...}} or {"error": ...}
#   {"commands": [...], "first", "total", "stream"}    for each command: {"index", "total", "label",
#                                                        "device", "noisy", "under", "value" or "error", "after"};
#                                                        before it, if streamed: {"index", "from", "shots", "noisy"}
#                                                        or if split or large: {"index", "part"}
#                                                        or if it has "rows", those of sweeps.star
#                                                        and for each new id in "under": {"index", "id", "settings"}
#   {"cancel": true}, under a batch's tag              the error "cancelled", for each command that is left
#   {"close": true}                                    none
#   {"raised": text}, the client's exception           none
#   {"exited": true, or the exception that ended it}   none
#
# Commands with "later", the bytes of their batch that are still to come, get a receipt at once, under the negated tag:
# {"first"}, with "refused" if they are not taken, and with "total" if they complete their batch. None of a batch runs until then.
#
# Commands with "then", a number of seconds, go on in turns of that length, under their "queue" options, if they outlast a booking.
# With "device" too, they run on no other. "needs", "unfit" and "avoid" choose the device of a turn.
# With "counts_only", nothing else of a split command's outcome is wanted.
# With "timed", each outcome has the "time" of its batch so far: the seconds "spent" on the device, when it "began", when that was, "at", and "until" when the window lasts.
# Its "most" seconds end the batch. With "within", a name and seconds, it does not begin later than that after the first of that name.
# Its "about" comes back in the batch's last receipt and in its outcome 0.
# With "alone", the session is theirs only, and fails if none of them has a result.
# It also fails if its client has raised an exception, or if it expires and the client that used it last has not exited cleanly.
# In a script's continuation, a command whose outcome was borrowed is None, and a sweep with borrowed rows has "begun".
# Devices that were booked together have a session each. A request's key says which it is for.

ATTEMPTS = 3

# A busy machine can sleep through several short turns. All that a command loses within this time are one attempt.
STALL_SECONDS = 5.0
MAX_REPLY_BYTES = 4000000
PART_BYTES = 1000000
STREAMED_IN_FLIGHT = 65536
MAX_ERROR_BYTES = 10000
TOO_LARGE = "limit: the result is too large; take fewer shots"
UNCOUNTED = "limit: the device leaves out shots, and nothing says how many it had tried when it was cut off; take fewer shots, or a longer window"
TOO_HEAVY = "limit: a shot or the outcome is too large for the session; give it more memory_mib"

# A reply may be nested 200 deep, and has three levels around a value.
MAX_NESTING = 197

# Shots wait for their reply until they may take this much, in JSON or in memory. The mailbox may fill half of the memory beside them.
SHOTS_REPLY_BYTES = 500000

# A waiting shot takes this much besides its content, and a byte of JSON such as [[]] can take this much as a value.
SHOT_BYTES = 80
BYTES_PER_JSON = 32

# Settings that are longer than this are compared once in an epoch, and not at each shot.
SHORT_SETTINGS = 4096

# A queued request takes this much besides its commands.
REQUEST_BYTES = 1024

# These errors say that the window is gone, and nothing about the command.
WINDOW_LOST = ("revoked", "window_ended", "window_missed", "outcome_unknown")

# These say nothing about its shots either, so others in their place are a fair sample.
CUT_OFF = WINDOW_LOST + ("device_timeout",)

# These say that another try may work.
TRANSIENT = CUT_OFF + ("mailbox_full",)

# A device that refuses a command as too long or too large ends its error with this, and a number.
SHOTS_THAT_FIT = "shots that fit: "

# A piece takes this fraction of what fits, since the one that meets a window's end is lost.
PIECES = 8

# A script's session asks for only about this long a stretch of rows, so that it can soon free the device without cutting one off.
AHEAD_SECONDS = 2.0

def log(event, **details):
    emit("session", dict(event = event, **details))

def no_progress():
    """Of the shots that are "done", the outcomes of pieces have "covered" some, each with the same "sums".

    They came "singly" or not, and are "bare" if one of them had no bits. The device has "left_out" others. So many "parts" have been sent.
    The first "cuts" are the errors of pieces that gave shots and no outcome. The device gave its latest shot that "number".
    """
    return dict(done = 0, cuts = [], number = None, left_out = 0, parts = 0, spare = False, covered = 0, sums = None, singly = False, bare = False, noisy = False, shots = [], distrusted = [], size = 0)

def tasks_of(request):
    """A request may have thousands, so each gets the rest of its entries only as it is begun. Its "bytes" are their mean."""
    commands = json.decode(request.value["commands"])
    each = len(request.value["commands"]) // max(len(commands), 1)
    return [dict(index = request.value["first"] + i, command = c, bytes = each) for i, c in enumerate(commands) if c]

def begun(task):
    """A task asks for at "most" so many of its command's shots at once, which may grow back to "regain". It is "oversized" if one of them fits in no reply.

    It has had so many "moves" that threw shots away, and is "restarted" if it began again for want of a piece's outcome.
    """
    if "done" in task:
        return task
    command = task["command"]
    task = dict(task, attempts = 0, tried = 0.0, moves = 0, restarted = False, oversized = False, most = command["shots"], regain = 0, device = None, **no_progress())
    if "begun" in command:
        task.update(command["begun"], done = command["begun"]["rows"] * command["shots"])
    return task

def size_of(request):
    return REQUEST_BYTES + len(request["commands"])

def retire(request):
    """Tells the door that every command of a request has been answered, and how those of a batch that is alone fared."""
    fared = {key: request.value[key] for key in ("ran", "error") if key in request.value and request.value.get("alone")}
    send(request.sender, dict(fared, retired = size_of(request.value)))

def json_bytes(value, most):
    """Returns the length of a value's JSON, or any number above "most". Encoding all of an outcome can pass the limit on fuel."""
    level, elements = [[value]], 0
    for _ in range(MAX_NESTING):
        level = [e for each in level for e in (each.values() if type(each) == "dict" else each) if type(e) in ("list", "dict")]
        if not level:
            return len(json.encode(value))
        elements += sum([len(each) for each in level])
        if 2 * elements > most:
            break
    return most + 1

def answer(request, task, value = None, error = None):
    flush_shots(request, task)
    body = dict(index = task["index"], total = request.value["total"], label = task["command"]["label"], device = task["device"], noisy = task["noisy"], value = value, error = error)
    if "under" in task:
        body["under"] = task["under"]
    if "clock" in request.value:
        body["time"] = time_of(request, task)
    if not error:  # so that the client can tell that it has all
        body["after"] = {"rows": task["command"]["rows"]} if is_sweep(task) else {"parts": task["parts"], "shots": task["done"] if task["singly"] else 0}
    if error and len(error) > MAX_ERROR_BYTES:
        body["error"] = "".join(error.codepoints()[:MAX_ERROR_BYTES // 4])
    if json_bytes(body, MAX_REPLY_BYTES) > MAX_REPLY_BYTES:
        body.update(value = None, error = TOO_LARGE)
    request.value.setdefault("error" if body["error"] else "ran", body["error"] or True)
    reply(request.origin, body, tag = request.tag)

def settings_of(m):
    return getattr(m, "settings", None) or "null"  # a cluster of an earlier release gives none

def has_new_settings(request, m):
    told, text = request.value["told"], settings_of(m)
    if len(text) > SHORT_SETTINGS and len(text) == len(told["settings"]) and told.get("at") == now():
        return False
    told["at"] = now()
    return text != told["settings"]

def note_settings(request, task, text):
    """Lists the settings that a task's shots were taken "under". They may be large, so a request's commands share one reply until it changes."""
    told = request.value.setdefault("told", {"settings": None, "count": 0})
    is_new = text != told["settings"]
    if is_new:
        told.update(settings = text, count = told["count"] + 1)
    id = "%d.%d" % (request.value["first"], told["count"])
    if is_new:
        reply(request.origin, {"index": task["index"], "id": id, "settings": text if len(json.encode(text)) <= MAX_REPLY_BYTES else "null"}, tag = request.tag)
    if task.setdefault("under", [])[-1:] != [id]:
        task["under"].append(id)

def send_entries(request, task, key, whole):
    """Sends a list or dict in parts, and says whether each entry fitted in one."""
    kind, entries = (dict, whole.items()) if type(whole) == "dict" else (list, whole)
    start, step = 0, min(len(entries), PART_BYTES // 2)
    while start < len(entries):
        some = kind(entries[start:start + step])
        most = PART_BYTES if len(some) > 1 else MAX_REPLY_BYTES
        if json_bytes(some, most) <= most:
            if start:
                sleep(0)  # one step has too little fuel for all
            reply(request.origin, {"index": task["index"], "part": {key: some}}, tag = request.tag)
            task["parts"] += 1
            start, step = start + len(some), step + 1 + step // 16
        elif len(some) == 1:
            return False
        else:
            step = len(some) // 2
    return True

def send_parts(request, task, value, always):
    """Sends counts or samples ahead of the outcome, if they are large or one piece's. Returns the rest of the value, and an error or None."""
    flush_shots(request, task)  # at shot 0 the client forgets earlier parts
    for key in ("counts", "samples"):
        if type(value) != "dict" or type(value.get(key)) not in ("dict", "list") or not value[key]:
            continue
        if not always and json_bytes(value[key], PART_BYTES) <= PART_BYTES:
            continue
        if not send_entries(request, task, key, value[key]):
            return None, TOO_LARGE
        value = {name: each for name, each in value.items() if name != key}
    return value, None

def flush_shots(request, task):
    if task["shots"]:
        reply(request.origin, {"index": task["index"], "from": task["done"] - len(task["shots"]), "shots": task["shots"], "noisy": task["distrusted"]}, tag = request.tag)
        task.update(shots = [], distrusted = [], size = 0)

def are_floats(values):
    """A comprehension would take as much memory again."""
    for each in values:
        if type(each) != "float":
            return False
    return True

def take_shot(request, task, m):
    if task["spare"]:  # it was taken for the sake of the outcome
        task.update(done = task["done"] + 1, spare = False)
        return
    shot = m.value
    task["number"] = shot.get("shot")
    has_bits, is_plain = type(shot.get("bits")) == "string", len(shot) == (2 if "shot" in shot else 1)
    if is_plain and has_bits:
        shot = shot["bits"]
        size = len(shot)
    elif is_plain and type(shot.get("phases")) == "list":
        shot = shot["phases"]
        size = 25 * len(shot) if are_floats(shot) else BYTES_PER_JSON * json_bytes(shot, MAX_REPLY_BYTES)
    else:  # a provider's own kind of shot
        if shot.get("shot") == task["done"] - task["before"]:  # each piece counts from 0
            shot = dict(shot, shot = task["done"])
        size = BYTES_PER_JSON * json_bytes(shot, MAX_REPLY_BYTES)
    if size >= SHOTS_REPLY_BYTES:  # it needs a reply of its own
        flush_shots(request, task)
        if has_bits or size >= MAX_REPLY_BYTES:  # but for escapes in bits, its JSON is no longer than its size
            task["oversized"] = task["oversized"] or json_bytes(shot, MAX_REPLY_BYTES) > MAX_REPLY_BYTES
    if task["oversized"]:
        return
    if task["done"] == task["before"] or has_new_settings(request, m):
        note_settings(request, task, settings_of(m))
    if m.noisy:
        task["noisy"] = True
        task["distrusted"].append(task["done"])
    task["shots"].append(shot)
    task["size"] += SHOT_BYTES + size
    if not has_bits:
        task["bare"] = True
    if not task["done"]:
        task["singly"] = True
    task["done"] += 1
    if task["size"] >= SHOTS_REPLY_BYTES:
        flush_shots(request, task)

def shots_wanted(task):
    return task["command"]["shots"] - task["left_out"]

def is_under_way(task):
    """Says whether a move would throw away some of a command or row."""
    return task["done"] % task["command"]["shots"] or task["left_out"]

def start_piece(args, request, task, window):
    """Runs the next piece of a task."""
    command, stream = task["command"], request.value["stream"]
    keeps_shots = task["done"] or task["spare"]
    if ((keeps_shots or task["left_out"]) and task["device"] != window.device) or (task["singly"] and not keeps_shots):  # one result never mixes two devices, or two tries
        reply(request.origin, {"index": task["index"], "from": 0, "shots": []}, tag = request.tag)
        task.update(no_progress(), under = [])
    asked = min(shots_wanted(task) - task["done"], task["most"], STREAMED_IN_FLIGHT if stream else task["most"])
    return send_piece(args, task, window, asked, inputs = command["inputs"], stream = stream)

def runs_once(args):
    """A script's job says that for all its sessions."""
    return args.get("once", True) and not args.get("retry_unknown")

def send_piece(args, task, window, shots, **options):
    task.update(device = window.device, asked = shots, before = task["done"], prompt_until = now() + (window.end - window.start) / PIECES)
    if task["follows"]:  # an earlier language lacks the name
        options["follows"] = True
    if task["joins"]:
        options["joins"] = True
    if task["timed"]:
        options["timed"] = True
    return run(window, task["command"]["program"], shots = shots, wait = False, once = runs_once(args), **options)

def has_more_turns(args, request):
    return args["renew"] or "then" in request.value

def split(args, request, task, error):
    """Makes a task's pieces smaller if the device asks for that, and says whether it did."""
    _, found, fit = error.rpartition(SHOTS_THAT_FIT)
    if not found or not fit.isdigit() or task["asked"] == 1:
        return False
    if "its window" in error and not has_more_turns(args, request):
        return False  # a booking has no more time to give

    # A device that stalls takes a piece for far longer than it is. Halving ends the tries if it was right.
    task["regain"] = task["asked"] // 2 if "its window" in error and task["most"] < task["command"]["shots"] else 0
    is_sure = is_sweep(task) and "its window" not in error and int(fit) < task["asked"] and task["most"] == task["command"]["shots"]
    task["most"] = max(min(int(fit), task["asked"]) // (1 if is_sure else PIECES), 1)
    log("split", tag = request.tag, index = task["index"], shots = task["most"])
    return True

def is_sum(key, entry):
    """Says whether an entry of an outcome is one that the client adds up over pieces."""
    if key == "counts":
        return type(entry) == "dict" and all([type(count) == "int" for count in entry.values()])
    return key == "samples" and type(entry) == "list"

def as_piece(request, task, value):
    """Returns what a piece's outcome gives to the whole command's, and the names of what cannot be joined."""
    if value != None and type(value) != "dict":
        return None, ["its outcome"]
    kept = {key: entry for key, entry in (value or {}).items() if key == "counts" or not request.value.get("counts_only")}
    if task["singly"] and not task["bare"] and "counts" in kept:
        kept["counts"] = None  # the client counts the shots

    # "phases" is the last shot, so the last piece has it. Shots that were streamed leave "samples" empty.
    latest = ["phases", "samples"] if task["singly"] and kept.get("samples") == [] else ["phases"]
    sums = sorted([key for key, entry in kept.items() if entry != None and key not in latest])
    if task["sums"] not in (None, sums):
        unjoinable = sorted(set(sums + task["sums"]))
    elif task["covered"] != task["before"] or task["done"] != task["before"] + task["asked"]:
        unjoinable = sums
    else:
        unjoinable = [key for key in sums if not is_sum(key, kept[key])]
        task["covered"] = task["done"]
    task["sums"] = sums
    return None if value == None else kept, [json.encode(key) for key in unjoinable]

def note_cut(task, error, counts):
    """Is for a piece that gave shots and no outcome. If outcomes are added up, or shots left out, it counts whole or not at all, like one that is not streamed."""
    skipped = type(task["number"]) == "int" and task["done"] - task["before"] < task["number"] and task["number"] < task["asked"]
    if error not in CUT_OFF or not (task["sums"] or task["restarted"] or task["left_out"] or skipped):
        task["cuts"] = task["cuts"][:1] + [error]
        return
    task["done"] = task["before"]
    if error == "window_ended" and counts and task["asked"] > 1:
        task.update(attempts = 0, most = max(task["asked"] // PIECES, 1), regain = max(task["regain"], task["asked"] // 2))

def restart(args, request, task):
    """Only a first outcome shows that a lost one is needed. The task begins again, unless that costs over two pieces or its time may run out, and this says whether it does."""
    if len(task["cuts"]) != 1 or task["cuts"][0] not in CUT_OFF or not has_more_turns(args, request):
        return False
    flush_shots(request, task)  # the client keeps them if no window is to be had
    task.update(restarted = True, done = 0)
    return True

def counts_nothing(request, value):
    if type(value) != "dict":
        return value == None
    counts = value.get("counts", {})
    others = [key for key in value if key != "counts" and value[key] not in (None, [])]
    return is_sum("counts", counts) and not any(counts.values()) and (request.value.get("counts_only") or not others)

def take_value(args, request, task, value):
    """Takes the outcome of a piece that did not fail. Returns what is left of it to send, and an error or None."""
    wanted, came = shots_wanted(task), task["done"] - task["before"]
    is_empty = not came and request.value["stream"] and task["asked"] < task["command"]["shots"] and counts_nothing(request, value)
    if task["cuts"] and came < task["asked"] and (came or is_empty):
        return None, None if restart(args, request, task) else UNCOUNTED
    if is_empty and (task["singly"] or not task["done"]):  # the device left out all of this piece
        if task["singly"]:  # the client may have more, of a piece that was cut off
            reply(request.origin, {"index": task["index"], "from": task["done"], "shots": []}, tag = request.tag)
        task["left_out"] += task["asked"]
        return None if task["singly"] else value, None
    if came > task["asked"] or (task["singly"] and not came) or (came and not task["singly"]):
        return None, "device_error: it gave %d of %d shots singly" % (task["done"] if task["singly"] else came, wanted)
    if not came:  # a device need not report single shots, even if they are asked for
        task["done"] += task["asked"]
    else:  # others in their place would not be a fair sample
        task.update(left_out = task["left_out"] + task["asked"] - came, asked = came)
    in_pieces = task["before"] > 0 or task["done"] < shots_wanted(task)
    if in_pieces:
        value, unjoinable = as_piece(request, task, value)
        adds_up = unjoinable and value != None and all([is_sum(key, value[key]) for key in task["sums"]])
        if adds_up and task["singly"] and restart(args, request, task):
            return None, None
        if unjoinable:
            return None, "limit: the command had to run in pieces, and there is no rule to join %s; take fewer shots, or a longer window" % ", ".join(unjoinable)
    return send_parts(request, task, value, always = in_pieces)

def lost_all_shots(request, task, value):
    """Before semantics 3, a job is not told of shots that overflow its mailbox. An analog outcome shows that some were streamed."""
    is_analog = type(value) == "dict" and value.get("phases") != None and value.get("samples") == []
    return is_analog and request.value["stream"] and task["done"] == task["before"]

def go_on(task):
    """Is for a task whose piece has succeeded, and that needs another."""
    task["attempts"] = 0
    if now() <= task["prompt_until"]:
        task["most"] = max(task["most"], min(2 * task["most"], task["regain"]))
    return True

def take_outcome(args, request, task, m, error, counts):
    """Answers a task, or returns True if it is to run again."""
    wanted, value = shots_wanted(task), m.value
    if is_sweep(task):
        return end_rows(args, request, task, error, counts)
    task["noisy"] = task["noisy"] or m.noisy
    if not error:
        note_settings(request, task, settings_of(m))
        if getattr(m, "later_settings", None):  # since semantics 6
            note_settings(request, task, m.later_settings)
    if task["oversized"]:
        answer(request, task, error = TOO_LARGE)
        return False
    if not error and lost_all_shots(request, task, value):
        value, error = None, "mailbox_full"
    if not error:
        value, error = take_value(args, request, task, value)
        if error or task["done"] == shots_wanted(task):
            answer(request, task, value, error)
            return False
        return go_on(task)

    flush_shots(request, task)  # each command that is to run again would otherwise keep some
    if error == "limit" and request.value["stream"]:
        error = TOO_HEAVY
    if error == "mailbox_full" and task["done"] > task["before"]:  # the device's time for the rest of such a piece is lost
        task.update(most = max(task["done"] - task["before"], task["asked"] // PIECES), regain = 0)
    if task["done"] > wanted:
        error = "device_error: it gave %d of %d shots singly" % (task["done"], wanted)
    if task["done"] > task["before"]:
        note_cut(task, error, counts)
    if error in TRANSIENT and task["done"] == wanted:  # only the outcome is missing, so the last shot is taken again
        task.update(done = wanted - 1, spare = error == "mailbox_full" and task["singly"])  # a large one is likelier to fill the mailbox, so that one stays
        task["singly"] = task["singly"] and (task["spare"] or task["done"] > 0)
    return try_again(args, request, task, value, error, counts)

def is_same_stall(args, task, error):
    """A device that knows a command to be too long says so, and this error may mean that it never began."""
    return args["renew"] and error == "window_ended" and task["attempts"] and now() < task["tried"] + STALL_SECONDS

def try_again(args, request, task, value, error, counts):
    """Answers a task whose piece has failed, or returns True if another may work."""
    if error == "outcome_unknown" and runs_once(args):  # it may have run
        answer(request, task, error = error)
        return False
    if task["done"] > task["before"]:
        task["attempts"] = 0
    elif counts and not is_same_stall(args, task, error):
        task.update(attempts = task["attempts"] + 1, tried = now())
    if split(args, request, task, error):
        task["attempts"] = 0
        return True
    elif error in TRANSIENT and task["attempts"] < ATTEMPTS:
        log("retry", error = error, tag = request.tag, index = task["index"])
        return True
    answer(request, task, value, error)
    return False

def is_commands(m):
    return m.kind == "message" and "commands" in m.value

def cancel_queued(state, tag):
    queued = list(state["backlog"])
    state["backlog"].clear()
    for m in queued:
        if is_commands(m) and m.tag == tag:
            for task in tasks_of(m):
                answer(m, begun(task), error = "cancelled")
            retire(m)
            sleep(0)  # replies take memory until their step ends
        else:
            state["backlog"].append(m)

def cancelled_meanwhile(state, request):
    """Takes the messages that are waiting, and says whether one cancels this request."""
    send(me(), "caught up")
    cancelled = False
    while True:
        m = recv(kind = "message")
        if m.value == "caught up":
            return cancelled
        if m.value == {"hold": True}:
            answer_hold(state, m, None)
        elif m.value == {"cancel": True}:
            cancel_queued(state, m.tag)
            cancelled = cancelled or m.tag == request.tag
        else:
            put_off(state, m)

def tasks_to_run(request, part):
    """Returns those of a part of a request's batch, the first last."""
    tasks = []
    for task in tasks_of(part):
        if "begun" in task["command"] and begun(task)["done"] == all_shots(task):
            answer(request, begun(task))
        else:
            tasks.append(task)
    return tasks[::-1]

def run_batch(state, args, request):
    start_clock(state, request)
    tasks = tasks_to_run(request, request)
    error = run_tasks(state, args, request, tasks)
    if tasks and error not in ("cancelled", OVERTIME, TOO_LATE) and "then" in request.value:
        after, renewing = new_state(state["backlog"], state["seen"]), dict(args, renew = True, at = None, idle = 0, seconds = request.value["then"])
        renewing.update(device = request.value.get("device", args["device"]), queue = request.value.get("queue", {"needs": {}}))
        after.update(absent = state["absent"], ends = state["ends"], is_told = state["is_told"])
        error = run_tasks(after, renewing, request, tasks)
        state["absent"] = after["absent"]
        leave(after, renewing, "idle")
    while tasks:
        answer(request, begun(tasks.pop()), error = error)
    retire(request)
    if request.value.get("alone") and args["renew"] and not request.value.get("later"):  # its client may never close the session
        leave(state, args, "closed")

def leave_for_good(state, args):
    """Is for a session whose job goes on, and would otherwise keep a window that is still being booked."""
    leave(state, args, "closed")
    while state["booker"]:
        take_booking(state, recv(kind = "exit"))
        leave(state, args, "closed")

def serve(args, window, door):
    state = new_state([])
    if window:
        adopt(state, window)
    while True:
        if not state["backlog"]:
            stand_down(state, args)
        m = next_message(state, args)
        if m == None:
            send(door, {"expired": True})
            m = recv()
        if m.kind == "finish":
            return "finished"
        if m.kind == "exit":
            take_booking(state, m)
        if m.kind == "fault" and state["window"] and state["window"].id in m.value.revoked:
            let_go(state, args, "revoked")
        if m.kind != "message":
            continue
        if "close" in m.value:
            if "leave" in m.value:
                leave_for_good(state, args)
            return m.value["close"]
        elif "absent" in m.value or "down" in m.value:
            put_off(state, m)
        elif "due" in m.value:  # the door awaits the rest of a batch until then
            state["due"] = m.value["due"]
            continue
        elif "cancel" in m.value:
            cancel_queued(state, m.tag)
        elif "commands" in m.value:
            run_batch(state, args, m)
        else:
            answer_hold(state, m, hold(state, args, m))
        state.update(active = now(), due = 0.0)
