# How a session counts and limits the time of a "timed" batch. This is part of session.star.
#
# It "is_told" by the agent for how long the device has worked, so no wait counts. If the language or the agent is too old for that,
# it counts the time for which its window is open and a command is out.

OVERTIME = "limit: the job has used its max_execution_time"
TOO_LATE = "limit: its session's max_time is over"
CANNOT_TIME = 'unknown field "timed"'

# A job that is cancelled gives no last outcome, so its time is logged whenever it has grown by so much.
LOGGED_SECONDS = 0.1

def date(request):
    """Adds to what a request says "about" itself when it was taken."""
    if "about" in request.get("timed", {}):
        request["timed"]["about"]["created"] = now()

def start_clock(state, request):
    """The requests of one batch share a clock. While a flight is out, its time has been counted up to "since"."""
    if "timed" in request.value:
        if state["clock"]["tag"] != request.tag:
            state["clock"] = dict(tag = request.tag, spent = 0.0, logged = 0.0, began = None, since = None, until = None)
        request.value["clock"] = state["clock"]

def add_time(state, request, since, seconds):
    clock = request.value["clock"]
    clock.update(spent = clock["spent"] + seconds, began = clock["began"] or since, since = now(), until = state["end"])
    name, most = request.value["timed"].get("within", (None, None))
    if most:
        state["ends"].setdefault(name, since + most)
    if clock["spent"] >= clock["logged"] + LOGGED_SECONDS:
        clock["logged"] = clock["spent"]
        log("spent", tag = request.tag, seconds = clock["spent"])

def note_time(state, request, least = 0.0):
    """Is for a session that is not told. An epoch has one time, so a piece may end when its window opens, or seemingly before.

    Its batch has then spent at "least" so much.
    """
    clock = request.value.get("clock")
    if clock and not state["is_told"] and clock["since"] != None and (now() >= state["start"] or least):
        since = min(max(clock["since"], state["start"]), now())
        add_time(state, request, since, max(min(now(), state["end"]) - since, least - clock["spent"], 0.0))

def next_look(state, request):
    """When a session that is not told looks at its clock, if nothing comes."""
    left = time_left(request) or math.inf
    if state["start"] <= now() and now() < state["end"]:
        return now() + min(left, SHORTEST_TURN)
    return min(now() + max(left, SHORTEST_TURN), state["start"] if now() < state["start"] else math.inf)

def await_timed(state, request, flight):
    """Returns the next message, or None if only the batch's time has changed."""
    m = recv() if state["is_told"] else recv_until(next_look(state, request))
    task = flight["tasks"].get(getattr(m, "command", None))
    if m == None:
        note_times(state, state["window"])
    elif task and task["timed"] and m.last:
        state["is_told"] = state["is_told"] and (task["told"] or bool(m.error))  # an agent that is not built on a kit may pass over the option
    elif task and task["timed"] and type(m.value) == "dict" and type(m.value.get("device_seconds")) in ("int", "float"):
        task["told"], seconds = True, max(m.value["device_seconds"], 0)
        add_time(state, request, max(now() - seconds, request.value["clock"]["since"]), seconds)
        return None
    note_time(state, request)
    return m

def time_of(request, task):
    clock = request.value["clock"]
    time = dict(spent = clock["spent"], began = clock["began"], at = now(), until = clock["until"])
    return time if task["index"] else dict(time, about = request.value["timed"].get("about"))

def time_left(request):
    most = request.value.get("timed", {}).get("most")
    return None if most == None else most - request.value["clock"]["spent"]

def out_of_time(state, request):
    """Returns why a batch may not go on, or None."""
    if "timed" not in request.value:
        return None
    if time_left(request) != None and time_left(request) <= 0:
        return OVERTIME
    name, _ = request.value["timed"].get("within", (None, None))
    return TOO_LATE if not request.value["clock"]["began"] and now() > state["ends"].get(name, math.inf) else None
