"""The type aliases of a history."""

from typing import Any

# One line of a history, or one JSON object of a response.
Entry = dict[str, Any]
# The weight of each contribution id of a version.
Weights = dict[str, float]
