"""Benchmarks of real clusters; see docs/evaluation/performance.md."""
