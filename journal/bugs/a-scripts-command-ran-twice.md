# A script's command ran twice

- **Showed.** The tutorial's script ran on a device that counts its circuits. In 3 of 4 trials that killed the whole cluster with its agent, the device ran more than the script had asked for.
  So it did in 2 of 16 that paused them, and in 1 of 22 later ones, whose agent stayed away for over 5 s.
- **Cause.** A session tries again after `outcome_unknown`, `device_timeout` and `revoked`. Each could be given to a command that the device had finished.
- **Fix.** A script gets `outcome_unknown`, and nothing runs again unasked. `reprise rerun --continue` asks for it: the new job borrows everything but the batch whose outcome was lost. `reprise run --retry-unknown` asks in advance.
  At first a pause gave that error too. Now an agent that lives says what became of the command:

| When | What happens |
|---|---|
| It has had no news for 5 s | It asks the device to stop, and journals whatever that returns. Only a real stop is a timeout, whose whole time is refunded. |
| It wakes from a pause | The command gets up to 4 s more before that request. If the window is over, the device has a second to hand in its result. |
| The grid takes it for silent | Scripts use `run(once=True)`, whose commands stay open for a minute after the revocation. |
| It is stopped | It gives commands 3 s to finish, and reports its devices down, so that queued ones are known not to have run. `reprise down` stops agents first. |
| It died in an outage, between two commands | The script's job holds commands back for 7 s after an outage, by when the window is revoked. |

- **Cost.** A script that does not catch the error fails if its agent is killed under it: the tutorial's did in 10 of 16 trials. Each orderly stop of an agent logs a `provider_outage`.
- **Limit.** A command that was cut off is still tried again. That includes one on equipment which obeys the request to stop, so such a device counts two starts.
  Letting it run on would make every successor wait for the window's end, or share the device with it.
- **Commands that never began** are [told apart](a-command-that-never-began-was-unknown.md).
- **Tests.** `test_script_outages.py`, `test_script_crashes.py`, and `provider/outage_test.go`.
