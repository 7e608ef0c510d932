"""The test cluster keeps its ports from other clusters that are founded on this machine."""

import errno
import socket
from urllib.parse import urlsplit

import pytest


def test_the_udp_twins_of_the_clusters_ports_are_held(cluster):
    for endpoint in cluster.config.endpoints:
        with socket.socket(type=socket.SOCK_DGRAM) as other, pytest.raises(OSError) as refusal:
            other.bind(("127.0.0.1", urlsplit(endpoint).port))
        assert refusal.value.errno == errno.EADDRINUSE
