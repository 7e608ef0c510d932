"""Reading a number near the end of the range costs much fuel, and little time."""
# spec: millicores: 1000

def spin(depth):
    if depth:
        spin(depth - 1)
    while True:
        float("1e301")

def main(args):
    spin(30)
