"""What runs inside a script under ``reprise run``. internal/script is its other half, and has the design."""
