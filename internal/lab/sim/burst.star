# Large messages between parts, and then large results.

def main(args):
    for i in range(args["messages"]):
        send(pid((part() + 1) % parts(), 0), str(i % 10) * args["bytes"])
        while recv(timeout = 0.04) != None:
            pass
    return "r" * args["bytes"]
