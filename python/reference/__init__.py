"""An implementation of docs/reference/merge-spec.md that shares no code with the Rust one.

It follows the wording of that page, favors clarity over speed, and holds everything in memory.
"""
