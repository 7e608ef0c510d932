"""Tells the sessions that a script leaves open how it ended, so that one which expires can tell an exit from a death.

They are not closed, since another process may attach to a session, or run in a booking.
"""

import atexit
import multiprocessing
import traceback
from contextlib import closing, suppress
from typing import cast

from ._ending import UnknownEnding, fatal_error
from ._fork import PerProcess
from ._sender import Sender
from ._transport import Transport
from .errors import NotFound, RepriseError

_MAX_ERROR_LENGTH = 2000
_PATIENCE_S = 3.0


def error_text(error: BaseException) -> str:
    text = "".join(traceback.format_exception_only(error)).strip()
    return text[:_MAX_ERROR_LENGTH].encode(errors="replace").decode()


class _LeftOpen(PerProcess):
    def _enter_process(self) -> None:
        self.sessions: dict[tuple[int, int, int], Transport] = {}
        """Those that this process has opened or used, by lineage, job and key."""

    def say_farewell(self) -> None:
        if multiprocessing.parent_process():  # Its exceptions are caught before they can be seen here.
            return
        try:
            error = fatal_error()
        except UnknownEnding:  # A session that hears nothing says so.
            return
        word, sessions = {"exited": True if error is None else error_text(error)}, self.sessions.copy()
        for used in set(sessions.values()):
            make, arguments = used._recipe()  # The script may have closed its client.
            with suppress(RepriseError), closing(cast(Transport, make(*arguments))) as transport:
                transport.retry_for_s = min(transport.retry_for_s, _PATIENCE_S)
                for (lineage, job, key), its in sessions.items():
                    if its is used and lineage == transport.recovery:
                        with suppress(NotFound):
                            Sender(transport, job).send([word], 0, key, 0, want_reply=False)


left_open = _LeftOpen()
atexit.register(left_open.say_farewell)
