"""Makes more crossings and requests in one step than a cell keeps open."""
# spec: parts: 3

def main(args):
    if part() == 0:
        for key in range(256):
            request("absent", key, key = key)
        for n in (1, 2, 1, 2):
            send(pid(n, 0), n)
        request("absent", 0)
        for _ in range(520):
            book("p/q", 1, wait = False, spread = True)
    call("absent", 0)
    sleep(0)
