"""Reads the client.json that ``reprise up``, ``reprise token`` and ``reprise login`` write."""

import json
import os
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from ._text import read_text
from .errors import ConfigError

_DEFAULT_PATH = Path(".reprise/client.json")
_ADVICE = "set REPRISE_CONFIG to the client.json that `reprise up` wrote, or run `reprise login`"

files_by_token: dict[str, str] = {}
"""Where this process has read each."""
users_by_login: dict[str, str | None] = {}
"""Whose each is, if ``reprise login`` gave it."""


@dataclass(frozen=True)
class Config:
    """Where a cluster is, the PEM certificate of its authority, and the caller's token."""

    endpoints: tuple[str, ...]
    ca: str = field(repr=False)
    token: str = field(repr=False)
    growth: str = field(default="", repr=False)
    """The cluster's word that it has grown, which keeps an old copy of a founder from taking inputs."""
    cluster_key: str | None = field(default=None, repr=False)
    renewal: str = field(default="", repr=False)
    """Is set by ``reprise login``. A client presents it with the token, and so has that renewed when it is due."""

    def __post_init__(self) -> None:
        if not self.endpoints or not all(str(endpoint).startswith("https://") for endpoint in self.endpoints):
            raise ConfigError('"endpoints" must list the journal nodes, each like "https://host:7400"')
        if not (_is_line(self.token) and _is_line(self.renewal) and self.token):
            raise ConfigError('"token" must be one line, as `reprise token` printed it; or run `reprise login`')
        if not _is_line(self.growth):
            raise ConfigError('"growth" must be as the cluster gave it; delete it')

    @property
    def bearer(self) -> str:
        """What follows ``Bearer`` in a request's Authorization."""
        return f"{self.token}+{self.renewal}" if self.renewal else self.token

    @classmethod
    def load(cls, path: str | os.PathLike[str] | None = None) -> "Config":
        """Reads ``path``, or else ``$REPRISE_CONFIG``, or else ``.reprise/client.json``, or else the user's login."""
        file = Path(path or os.environ.get("REPRISE_CONFIG") or _usual_path())
        try:
            content = json.loads(read_text(file))
            optional = content.get("growth", ""), content.get("cluster_key"), content.get("renewal", "")
            config = cls(tuple(content["endpoints"]), content["ca"], content["token"], *optional)
            files_by_token[config.token] = str(file.absolute())
            users_by_login[config.token] = content.get("user") if config.renewal else None
            return config
        except OSError as error:
            raise ConfigError(f"cannot read {file}: {error.strerror}; {_ADVICE}") from error
        except KeyError as error:
            raise ConfigError(f"{file} has no {error}; {_ADVICE}") from error
        except (ValueError, TypeError) as error:
            raise ConfigError(f"{file} is not a client configuration: {error}; {_ADVICE}") from error


def _is_line(text: object) -> bool:
    return isinstance(text, str) and text.isascii() and text.isprintable()


def _usual_path() -> Path:
    with suppress(RuntimeError, OSError):  # There is no home folder, or it is closed.
        login = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config", "reprise", "client.json")
        if login.exists() and not _DEFAULT_PATH.exists():
            return login
    return _DEFAULT_PATH
