"""Reads the client.json that ``reprise up`` and ``reprise token`` write."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path

from ._text import read_text
from .errors import ConfigError

_DEFAULT_PATH = ".reprise/client.json"
_ADVICE = "set REPRISE_CONFIG to the client.json that `reprise up` wrote"


@dataclass(frozen=True)
class Config:
    """Where a cluster is, the PEM certificate of its authority, and the caller's token."""

    endpoints: tuple[str, ...]
    ca: str = field(repr=False)
    token: str = field(repr=False)
    growth: str = field(default="", repr=False)
    """The cluster's word that it has grown, which keeps an old copy of a founder from taking inputs."""
    cluster_key: str | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        if not self.endpoints or not all(str(endpoint).startswith("https://") for endpoint in self.endpoints):
            raise ConfigError('"endpoints" must list the journal nodes, each like "https://host:7400"')
        if not (isinstance(self.token, str) and self.token.isascii() and self.token.isprintable() and self.token):
            raise ConfigError('"token" must be one line, as `reprise token` printed it')
        if not (isinstance(self.growth, str) and self.growth.isascii() and self.growth.isprintable()):
            raise ConfigError('"growth" must be as the cluster gave it; delete it')

    @classmethod
    def load(cls, path: str | os.PathLike[str] | None = None) -> "Config":
        """Reads ``path``, or else ``$REPRISE_CONFIG``, or else ``.reprise/client.json``."""
        file = Path(path or os.environ.get("REPRISE_CONFIG") or _DEFAULT_PATH)
        try:
            content = json.loads(read_text(file))
            optional = content.get("growth", ""), content.get("cluster_key")
            return cls(tuple(content["endpoints"]), content["ca"], content["token"], *optional)
        except OSError as error:
            raise ConfigError(f"cannot read {file}: {error.strerror}; {_ADVICE}") from error
        except KeyError as error:
            raise ConfigError(f"{file} has no {error}; {_ADVICE}") from error
        except (ValueError, TypeError) as error:
            raise ConfigError(f"{file} is not a client configuration: {error}; {_ADVICE}") from error
