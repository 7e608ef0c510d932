# A member of the simulator's array or schedule, the job that waits for that array, a service without a supervisor, or its caller.

def serve():
    seen = []
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "call":
            seen.append(m.value)
            reply(m.origin, [word.upper() for word in seen])

def pester():
    good = []
    for value in ["a", 1, "b", 2, "c"]:
        answer = call("fussy", value)
        if answer.ok:
            good.append(value.upper())
            if answer.value != good:
                fail("the service has kept", answer.value)
        elif answer.error != "program_error":
            return 0
    return 2

def main(args):
    if "role" in args:
        return {"serve": serve, "pester": pester}[args["role"]]()
    if "results" in args:
        return args["results"]
    if "device" in args:
        book(args["device"], 0.08)
    sleep(0.2)
    if random.random() < 0.3:
        fail("crashing on purpose")
    return random.random()
