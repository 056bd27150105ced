"""An implementation of docs/merge-spec.md that shares no code with the Rust one.

It is written from that page alone, favors clarity over speed, and holds everything in memory.
"""
