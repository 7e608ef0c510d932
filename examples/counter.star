# Keeps a running total of the numbers that clients send it.
#
#   reprise submit examples/counter.star
#   reprise send JOB 5 --reply
#   reprise finish JOB --wait

def main(args):
    total = args.get("start", 0)
    while True:
        message = recv()
        if message.kind == "finish":
            return {"total": total}
        if type(message.value) in ("int", "float"):
            total += message.value
            emit("total", total)
            reply(message.origin, total, tag = message.tag)
        else:
            reply(message.origin, {"error": "send a number"}, tag = message.tag)
