"""A noisy processor with a real lattice, which Aer simulates. ``reprise up --aer`` serves one."""
