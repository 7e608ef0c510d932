"""Lets objects that were made before a fork be used after it, as in a multiprocessing pool."""

import os
import weakref
from abc import ABC, abstractmethod


class PerProcess(ABC):
    """Has state that two processes must not share: sockets, locks, threads, or the numbers of messages."""

    def __init__(self) -> None:
        self._enter_process()
        _ALL.add(self)

    @abstractmethod
    def _enter_process(self) -> None:
        """Makes that state anew. It runs in every forked child, so it is quick and leaves the network alone."""


_ALL: weakref.WeakSet[PerProcess] = weakref.WeakSet()


def _enter_child() -> None:
    for each in list(_ALL):
        each._enter_process()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_enter_child)
