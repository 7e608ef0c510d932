# The main process of a session that is a job of its own. session.star lists its requests.
#
# The main process is the door. It never waits for anything but messages, so the mailbox does not fill while
# a session waits for a device. It alone decides that a session is over, so none ends with commands that were taken.

# A batch's room and its first messages are kept at least this long for its next one.
PROMISE_LIFE = 60.0

def end_if_idle(queue, rule):
    if not queue["requests"] and not queue["over"]:
        queue["over"] = True
        send(queue["pid"], {"close": rule})

def refuse(m, why, free):
    if "later" in m.value:
        reply(m.origin, {"first": m.value["first"], "refused": why, "free": free}, tag = -m.tag)
        return
    for i, command in enumerate(m.value["commands"]):
        reply(m.origin, dict(index = m.value["first"] + i, total = m.value["total"], label = command["label"], error = "limit: the session is " + why), tag = m.tag)

def admit(room, queue, m):
    """Queues commands as text, which takes a fraction of their memory, unless there is no room. A batch is kept until it is whole."""
    date(m.value)
    request = dict(m.value, commands = json.encode(m.value["commands"]))
    size, later = size_of(request), request.get("later", 0)
    earlier = room["kept"].pop(m.tag, None)
    room["kept"] = {tag: kept for tag, kept in room["kept"].items() if kept["until"] > now()}
    batch = earlier or dict(requests = [], size = 0, next = 0)
    free = room["free"] - sum([kept["size"] + kept["later"] for kept in room["kept"].values()])

    # The client's text is not quite this program's, so what it said would come may be a little more.
    if batch["size"] + size + later > free + (room["slack"] if earlier else 0) or ("later" in request and request["first"] != batch["next"]):
        refuse(m, "full", free)
        return
    batch["requests"].append(request)
    batch.update(size = batch["size"] + size, later = later, next = request["first"] + len(m.value["commands"]), until = now() + PROMISE_LIFE)
    if later:
        room["kept"][m.tag] = batch
        reply(m.origin, {"first": request["first"]}, tag = -m.tag)
        return
    room["free"] -= batch["size"]
    queue["requests"] += len(batch["requests"])
    if "later" in request:
        about = {"about": request["timed"].get("about")} if "timed" in request else {}
        reply(m.origin, dict(about, first = request["first"], total = request["total"]), tag = -m.tag)
    while batch["requests"]:
        send(queue["pid"], batch["requests"].pop(0), tag = m.tag, origin = m.origin)

def take_request(room, queues, m):
    queue = queues[m.key % len(queues)]
    if not queue["over"]:
        queue["exited"] = m.value.get("exited") if type(m.value) == "dict" else None
    if type(m.value) != "dict":
        reply(m.origin, {"error": "not a request of a session"}, tag = m.tag)
    elif "exited" in m.value or all([each["over"] for each in queues]):
        pass  # the client is gone, or hears that the job has ended
    elif "raised" in m.value:
        queue["raised"] = m.value["raised"]
        log("raised", error = m.value["raised"])
    elif "close" in m.value:
        queue["closing"] = True
        end_if_idle(queue, "closed")
    elif queue["over"]:
        if "commands" in m.value:
            refuse(m, "closed", 0)
        elif "cancel" not in m.value:
            reply(m.origin, {"error": "closed"}, tag = m.tag)
    elif "commands" in m.value:
        admit(room, queue, m)
    else:
        if "cancel" in m.value:
            room["kept"].pop(m.tag, None)
        send(queue["pid"], m.value, tag = m.tag, origin = m.origin)

def take_news(room, queue, news):
    if "retired" in news:
        room["free"] += news["retired"]
        queue["requests"] -= 1
        queue.update(ran = queue["ran"] or "ran" in news, error = queue["error"] or news.get("error"))
    due = max([0.0] + [kept["until"] for kept in room["kept"].values()])
    if "expired" in news and due > now() and not queue["closing"]:
        send(queue["pid"], {"due": due})
    elif queue["closing"] or "expired" in news:
        end_if_idle(queue, "closed" if queue["closing"] else "expired")

def failure_of(queue, args):
    """Says why a session that is over did not succeed, or returns None."""
    abandoned = queue["rule"] == "expired" and not queue["closing"] and queue["exited"] != True
    raised = queue["raised"] or (abandoned and queue["exited"])
    if raised:
        return "the session's script raised %s" % (raised,)
    if abandoned:
        return "the session expired, as nobody used or closed it for %g s; how its script ended is not known, and if it is still alive, give it a longer expire" % args["expire"]
    if queue["error"] and not queue["ran"]:
        return "no command has a result: " + queue["error"]
    return None

def main(args):
    sessions = [(args, None)]
    if "together" in args:
        # The booker ends, so that each session can take back its own window after a fault.
        spawn(book_together, args, watch = True)
        windows = recv(kind = "exit").value
        sessions = [(dict(args, at = w.start, **each), w) for each, w in zip(args["together"], windows)]
    pids = [spawn(serve, own, window, me(), domain = own["domain"], name = "session", watch = True) for own, window in sessions]
    queues = [dict(pid = each, requests = 0, closing = False, over = False, rule = None, raised = None, exited = None, ran = False, error = None) for each in pids]
    room, left = {"free": args["room"], "slack": args["room"] // 8, "kept": {}}, len(pids)
    while left:
        m = recv()
        if m.kind == "client":
            take_request(room, queues, m)
        elif m.kind == "message":
            take_news(room, queues[pids.index(m.sender)], m.value)
        elif m.kind == "exit":
            queues[pids.index(m.sender)].update(over = True, rule = m.value)
            rule, left = m.value, left - 1
        m = None  # commands would otherwise stay in memory until the next message
    log("ended", rule = rule)
    for failure in [failure_of(each, args) for each in queues]:
        if failure:
            fail(failure)
    return {"rule": rule}
