"""Keeps tokens out of pickles, which people store and pass on. Only multiprocessing's own pipes carry one."""

import hashlib
from contextlib import suppress
from dataclasses import replace
from multiprocessing.reduction import ForkingPickler
from typing import Any

from .config import Config, files_by_token, users_by_login
from .errors import ConfigError

NO_TOKEN = "none"
"""Stands for a token that was not found. Unpickling must not fail, so its first use does."""

_in_use: dict[str, Config] = {}


def _name(token: str) -> str:
    return hashlib.sha256(b"pickled " + token.encode()).hexdigest()


class Withheld(Config):
    """Is unpickled as a plain one, with the token that this process or that user's file has."""

    def __reduce__(self) -> tuple[Any, ...]:
        bare = replace(Config(**vars(self)), token=NO_TOKEN, renewal="")
        return _completed, (bare, _name(self.token), files_by_token.get(self.token), users_by_login.get(self.token))


def remember(config: Config) -> None:
    _in_use[_name(config.token)] = config


def _completed(config: Config, name: str, file: str | None, user: str | None = None) -> Config:
    """A file must have the very token, unless it is that of a login, and has a newer one of the same user."""
    found = _in_use.get(name)
    for path in (file, None):
        with suppress(ConfigError):
            if not found and (read := Config.load(path)).ca == config.ca:
                is_newer = path and user and users_by_login.get(read.token) == user
                found = read if is_newer or _name(read.token) == name else None
    return replace(config, token=found.token, renewal=found.renewal) if found else config


ForkingPickler.register(Withheld, lambda withheld: (replace, (Config(**vars(withheld)),)))
