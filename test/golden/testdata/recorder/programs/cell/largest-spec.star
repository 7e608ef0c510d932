# spec: millicores: 5000 memory_mib: 100000
def main(args):
    sleep(0)
