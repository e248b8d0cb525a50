"""Benchmarks of real clusters; see docs/performance.md."""
