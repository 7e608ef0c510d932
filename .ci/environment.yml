# The conda-forge packages that .ci/run installs into .tools.
channels: [conda-forge, nodefaults]
dependencies:
  - buf=1.66
  - golangci-lint=2.12
  - ruff=0.16
  - mypy
  # The sandbox of scripts.
  - bubblewrap
  # What installs their packages.
  - uv
  # Real peers for the tests of the archive and of the metrics.
  - seaweedfs
  - prometheus
  # The Python client, its examples and its tests.
  - python=3.12
  - cirq-core
  - h2
  - hatchling
  - httpx
  - ipykernel
  - ipython
  - matplotlib-base
  - nbclient
  - nbformat
  - numpy
  - pandas
  - pexpect
  - pip
  - psutil
  - pyarrow
  - pyscf
  - pytest
  - pytest-xdist
  - qiskit=2.5
  - qiskit-aer=0.17.*=cpu*
  - scipy
