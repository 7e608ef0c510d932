# A member of the simulator's array or schedule, or the job that waits for that array.

def main(args):
    if "results" in args:
        return args["results"]
    if "device" in args:
        book(args["device"], 0.08)
    sleep(0.2)
    if random.random() < 0.3:
        fail("crashing on purpose")
    return random.random()
