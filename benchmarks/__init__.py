"""The benchmarks, and the helpers that they share with the tests. README.md says what each one answers."""
