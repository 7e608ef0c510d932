# Asks the service in calibration.star about a device.
#
#   reprise submit examples/calibrated.star --link calibration --wait

def main(args):
    answer = call("calibration", args.get("device", "alpha/q0"), timeout = 30.0)
    if not answer.ok:
        fail("the service did not answer:", answer.error)
    return answer.value
