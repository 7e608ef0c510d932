# How a session keeps its device at work. This is part of session.star.
#
# A task's next piece goes to the device with others behind it, which are its "flight". Each of those "follows", so the device passes
# over all that come after one that fails, and none overtakes a piece that is split or tried again. Each also "joins", so that a vendor may
# take them as one job.

# A flight has two pieces, and two more for each that has ended in this time. If the agent dies, the outcomes of all of them may be unknown.
RECENT_SECONDS = 0.03

# An agent is sent no more than these at once.
MOST_IN_FLIGHT, MOST_FLIGHT_BYTES = 256, 2000000

# A flight's outcomes may all wait in the mailbox. It has one shot for so many bytes of the session's room, and fewer if each is a message.
USUAL_ROOM, ROOM_PER_SHOT, ROOM_PER_STREAMED_SHOT = 96 << 20, 384, 12288

# A device says the first of a command that follows one which failed, and the agent of an earlier release the second of any that follows.
PASSED_OVER, CANNOT_FOLLOW = "device_error: passed over, as the command before it failed", 'unknown field "follows"'

# The last release's agent says this. It takes commands that follow as one job in any case.
CANNOT_JOIN = 'unknown field "joins"'

# A device says this of the commands that were taken back.
WITHDRAWN = "device_error: withdrawn before it began"

# A script's session that a loss has set back looks at least this often whether it may go on.
RAREST_ASKING = 30.0

def new_flight():
    """It is "open" while more may join it, and "broken" once a piece has failed. It leaves tasks to run "again", and may have "lost" its window.

    It is "set_back" if a recovery or restore has taken that, and then "waits" for leave to repeat its tasks.
    """
    return dict(tasks = {}, shots = 0, bytes = 0, open = True, broken = False, withdrawn = False, again = [], lost = None, set_back = False, waits = False, began = now(), done = 0)

def launch(state, args, request, flight, task):
    """Starts a task's next piece. Only one that is all of its task can be followed, since no success of that leads to another."""
    task["follows"] = bool(flight["tasks"] or flight["done"])
    task.update(timed = "clock" in request.value and state["is_told"], told = False, joins = task["follows"] and state["joins"] and state["together"] > 1)
    if is_sweep(task):
        ahead = max(state["pace"] * AHEAD_SECONDS, 0 if "once" in args else STREAMED_IN_FLIGHT)
        if state["together"] > 1:
            ahead = max(ahead, min(state["together"] * task["command"]["shots"], most_shots(state, args, request)))
        command = start_rows(args, task, state["window"], int(ahead))
        task["flying"] = task["rows"] * task["asked"]
    else:
        command = start_piece(args, request, task, state["window"])
        task["flying"] = task["asked"]
    flight["tasks"][command] = task
    flight["shots"] += task["flying"]
    flight["bytes"] += task["bytes"]
    flight["open"] = task["flying"] == all_shots(task) and not task["cuts"]

def most_shots(state, args, request):
    is_slow_to_take = request.value["stream"] and state["together"] == 1
    return args.get("room", USUAL_ROOM) // (ROOM_PER_STREAMED_SHOT if is_slow_to_take else ROOM_PER_SHOT)

def take_next_part(state, request, tasks):
    """A large batch comes as several requests. The first takes the next one's place, so that the device does not wait between them."""
    if state["backlog"] and is_commands(state["backlog"][0]) and state["backlog"][0].tag == request.tag:
        part = state["backlog"].pop(0)
        send(request.sender, {"retired": size_of(request.value)})
        request.value.update(commands = part.value["commands"], later = part.value.get("later"))
        tasks.extend(tasks_to_run(request, part))
    return tasks

def send_ahead(state, args, request, flight, tasks):
    """Adds the tasks that the device will soon need, and that fit the window at its pace so far."""
    most = min(max(state["together"], 2 + 2 * len(state["recent"])), MOST_IN_FLIGHT)
    shots = min(most_shots(state, args, request), state["pace"] * (state["end"] - now()) * state["together"])
    bytes = min(MOST_FLIGHT_BYTES, args.get("room", USUAL_ROOM) // 16)
    while flight["open"] and len(flight["tasks"]) < most and (tasks or take_next_part(state, request, tasks)):
        task = tasks[-1]
        is_begun = task.get("done") or task.get("left_out") or task.get("spare") or "begun" in task["command"]
        if is_begun or flight["shots"] + all_shots(task) > shots or flight["bytes"] + task["bytes"] > bytes:
            return
        launch(state, args, request, flight, begun(tasks.pop()))

def withdraw(state, flight):
    """Takes back the pieces that the device has not begun. The last release's agent refuses that, and runs them."""
    if not flight["withdrawn"] and "withdraws" in dir(run):
        flight.update(withdrawn = True, broken = True)
        run(state["window"], "", shots = 1, wait = False, **{"withdraws": True})

def note_news(state, flight, m):
    flight["set_back"] = flight["set_back"] or (m.kind == "fault" and m.error == "outcome_unknown")
    put_off(state, m)

def is_restricted(window):
    """A command in a window that is over is told just that, unless a loss has set its job back, and its owner has not allowed repeats."""
    return not refresh(window).ok and run(window, "").error == "outcome_unknown"

def awaits_leave(state, args, flight):
    """Says whether an unknown outcome is that of a script's turn which a loss has taken. It would fail the script, and so free its bookings."""
    if not args["renew"] or "once" not in args:
        return False
    while True:
        m = recv(0, kind = "fault")
        if not m:
            return flight["waits"] or flight["set_back"] or is_restricted(state["window"])
        note_news(state, flight, m)

def await_leave(state, request):
    """Waits until the job's owner allows repeats. Returns False if the request is cancelled."""
    log("set back", tag = request.tag)
    began = now()
    while is_restricted(state["window"]):
        sleep(min(max(FIRST_LOOK, (now() - began) / 4), RAREST_ASKING))
        if cancelled_meanwhile(state, request):
            return False
    return True

def await_outcome(state, request, flight):
    """Takes shots and rows, and returns the last message of a piece, or None if the request is cancelled or out of time."""
    while True:
        m = await_timed(state, request, flight) if "clock" in request.value else recv()
        if out_of_time(state, request) == OVERTIME:
            if m and m.kind not in ("result", "timeout"):
                put_off(state, m)
            return None
        if m == None or m.kind == "window":
            continue
        elif m.kind == "message" and m.value == {"hold": True}:
            answer_hold(state, m, None)  # the commands may wait for days
        elif m.kind == "message" and m.value == {"cancel": True}:
            cancel_queued(state, m.tag)
            if m.tag == request.tag:
                return None
        elif m.kind != "result" and m.kind != "timeout":
            note_news(state, flight, m)
            if state["absent"] and len(flight["tasks"]) > 1:
                withdraw(state, flight)
        elif m.command not in flight["tasks"]:
            continue
        elif m.last:
            return m
        elif is_sweep(flight["tasks"][m.command]):
            take_row(request, flight["tasks"][m.command], m)
            state.update(used = True, seen = state["window"].device)
        else:
            take_shot(request, flight["tasks"][m.command], m)

def was_held_back(state, flight, task, m):
    """Says whether a piece failed only because of one before it or of an option that its agent lacks, and so has not had a try."""
    if m.error == WITHDRAWN and flight["withdrawn"]:
        return True
    if m.error and m.error.endswith(CANNOT_TIME) and task["timed"]:
        state["is_told"] = False
        return True
    if m.error and m.error.endswith(CANNOT_JOIN) and task["joins"]:
        state["joins"] = False
        return True
    if not m.error or not task["follows"] or task["done"] > task["before"]:
        return False
    if m.error.endswith(CANNOT_FOLLOW):
        state["chains"] = False
        return True
    is_behind = flight["broken"] or any([command < m.command for command in flight["tasks"]])
    return m.error == PASSED_OVER or (is_behind and m.error in WINDOW_LOST and m.error != "outcome_unknown")

def note_pace(state, flight, task, m):
    flight["done"] += task["flying"]
    state["pace"] = flight["done"] / max(now() - max(flight["began"], state["start"]), MOMENT)
    if m.error:
        return

    # An outcome's key is how many circuits its device takes as one job. The language that has "follows" also has this field.
    state.update(together = max(m.key, 1), chains = state["chains"] != False and hasattr(m, "later_settings"))
    recent = state["recent"]
    recent.append(now())
    while recent[0] < now() - RECENT_SECONDS or len(recent) > MOST_IN_FLIGHT:
        recent.pop(0)

def end_piece(state, args, request, flight, task, m):
    """Answers a task, or returns True if it is to run again."""
    window = state["window"]
    if m.error not in WINDOW_LOST or (is_sweep(task) and task["done"] > task["before"]):
        if not flight["done"]:
            note_open(state)
            note_time(state, request, least = MOMENT)
        state["used"] = True
    error = "device_timeout" if m.kind == "timeout" else m.error
    is_remnant = args["renew"] and state["end"] - state["start"] < 0.9 * args["seconds"]
    if is_remnant and error and ("its window" in error or (error == "window_ended" and not state["used"])):
        error, state["cramped"] = "window_ended", True

    # The command that meets a window's end is not to blame if others had its time.
    counts = not (state["used"] and error == "window_ended")
    if error == "outcome_unknown" and awaits_leave(state, args, flight):
        error, counts, flight["waits"] = "revoked", False, True
    again = take_outcome(args, request, task, m, error, counts)
    if not again and error not in TRANSIENT:
        state["seen"] = window.device
    if error in WINDOW_LOST:
        flight["lost"] = flight["lost"] or error
    elif task["done"]:
        note_pace(state, flight, task, m)
    if again and is_under_way(task) and (error == "window_ended" or error not in WINDOW_LOST):
        state["stay"] = window.device
    return again

def run_flight(state, args, request, tasks):
    """Runs the next tasks in the present window, for as long as none fails. Returns False if the request is cancelled or out of time."""
    state["stay"] = None
    if cancelled_meanwhile(state, request):
        return False
    task = begun(tasks.pop())
    if is_under_way(task) and task["device"] != state["window"].device:
        task["moves"] += 1
        if task["moves"] >= ATTEMPTS:
            answer(request, task, error = state["lost"] or "revoked")
            return True
    flight = new_flight()
    clock = request.value.get("clock", {})
    clock["since"] = now()
    launch(state, args, request, flight, task)
    while flight["tasks"]:
        # A device that takes many circuits as one job needs them all before it starts.
        if state["chains"] and not (flight["broken"] or state["absent"] or (flight["done"] and state["together"] > 1)):
            send_ahead(state, args, request, flight, tasks)
        m = await_outcome(state, request, flight)
        if not m:
            break
        task = flight["tasks"].pop(m.command)
        flight["shots"] -= task["flying"]
        flight["bytes"] -= task["bytes"]
        if was_held_back(state, flight, task, m) or end_piece(state, args, request, flight, task, m):
            flight["again"].append(task)
        if m.error or flight["again"]:
            flight["broken"], state["recent"] = True, []
    clock["since"] = None
    tasks.extend(sorted(flight["again"] + flight["tasks"].values(), key = index_of, reverse = True))
    goes_on = not flight["tasks"] and (not flight["waits"] or await_leave(state, request))
    if flight["lost"]:
        let_go(state, args, flight["lost"])
    elif flight["tasks"] and args["renew"]:
        let_go(state, args, "cancelled")  # only that stops the device
    elif flight["tasks"]:
        withdraw(state, flight)
    return goes_on

def index_of(task):
    return task["index"]

def run_tasks(state, args, request, tasks):
    """Runs tasks from the end of the list. Returns why there was no window for those that are left."""
    while tasks:
        stand_down(state, args)
        error = out_of_time(state, request) or hold(state, args, request)
        if error == TOO_LATE and args["renew"]:
            leave(state, args, "closed")
        if not error and request.value.get("device") not in (None, state["window"].device):
            error = "revoked"  # the window that the client saw is gone, so "then" applies
        if error:
            state["stay"] = None
            return error
        if not run_flight(state, args, request, tasks):
            return out_of_time(state, request) or "cancelled"
    return None
