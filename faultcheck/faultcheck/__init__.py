"""Checks Obligo's promises from the outside. It knows the public documents, and nothing of the implementation."""
