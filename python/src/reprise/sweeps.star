# How a session runs a sweep, which is a command with "rows". This is part of session.star.
#
# Rows are streamed from the device, and each is passed on at once, so none that has finished is lost or run again.
# A task's "done" counts the shots of all its rows, and so says where its next piece begins.
#
# A row's reply is {"index", "row", "device", "under", "part"}, with "noisy" if it is. Before the first comes {"index", "label"}.
# A row that runs in pieces has a reply for each: "from" a shot unless it is the first, and with "more" and "to" unless it is the last.

ROWS_IN_FLIGHT = 8192

def is_sweep(task):
    return "rows" in task["command"]

def all_shots(task):
    return task["command"].get("rows", 1) * task["command"]["shots"]

def start_rows(args, task, window, ahead):
    """Runs whole "rows" with about so many shots in all, or else part of one row."""
    command, shots = task["command"], task["command"]["shots"]
    if task["device"] != window.device:  # one row never mixes two devices
        task["done"] -= task["done"] % shots
    first, asked = task["done"] // shots, min(shots - task["done"] % shots, task["most"])
    if command["packed"]:  # a fault then takes no more than this
        asked = min(asked, max(ahead, STREAMED_IN_FLIGHT))
    rows = max(min(ahead // shots, command["rows"] - first, task.get("most_rows", ROWS_IN_FLIGHT)), 1) if asked == shots else 1
    task.update(rows = rows, came = 0, short = False, refused = None)
    inputs = {name: value[first:first + rows] if type(value) == "list" else value for name, value in command["inputs"].items()}
    return send_piece(args, task, window, asked, inputs = inputs, stream = True, packed = command["packed"])

def refusal_of(task, part):
    """An agent that is not built on a kit may send anything, and a row must not be taken for another."""
    is_next = type(part) == "dict" and part.get("row") == task["came"] and task["came"] < task["rows"] and not task["short"]
    if not is_next or type(part.get("shots")) != "int" or part["shots"] < 1 or part["shots"] > task["asked"]:
        return "device_error: it gave something other than the sweep's next row"
    return TOO_LARGE if json_bytes(part, MAX_REPLY_BYTES) > MAX_REPLY_BYTES else None

def take_row(request, task, m):
    task["refused"] = task["refused"] or refusal_of(task, m.value)
    if task["refused"]:
        return
    shots = task["command"]["shots"]
    if not task["done"]:
        reply(request.origin, {"index": task["index"], "label": task["command"]["label"]}, tag = request.tag)
    later, under = m.value.get("later_settings"), []
    for text in [settings_of(m)] + (later if type(later) == "list" else []):
        note_settings(request, task, text if type(text) == "string" else "null")
        under.append(task["under"][-1])
    part = {key: entry for key, entry in m.value.items() if key not in ("row", "shots", "later_settings")}
    body = dict(index = task["index"], row = task["done"] // shots, device = task["device"], part = part, under = under)
    if task["done"] % shots:
        body["from"] = task["done"] % shots

    # Shots that a device leaves out are not replaced, as that would be no fair sample.
    task.update(done = task["done"] + task["asked"], came = task["came"] + 1, short = m.value["shots"] < task["asked"])
    if task["done"] % shots:
        body.update(more = True, to = task["done"] % shots)
    else:
        task["moves"] = 0
    if m.noisy:
        body["noisy"], task["noisy"] = True, True
    reply(request.origin, body, tag = request.tag)

def end_rows(args, request, task, error, counts):
    """Is take_outcome for a sweep. Once every row has come, it does not matter how the command ended."""
    if task["refused"] or task["done"] == all_shots(task):
        answer(request, task, error = task["refused"])
        return False
    if not error and not task["came"]:
        error = "device_error: it gave none of the sweep's rows"
    if not error or task["short"] or task["came"] == task["rows"]:
        return go_on(task)
    if error == "mailbox_full":
        task["most_rows"] = max(task["came"] // 2, 1)
    return try_again(args, request, task, None, TOO_HEAVY if error == "limit" else error, counts)
