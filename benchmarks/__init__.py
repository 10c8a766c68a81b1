"""The benchmarks. README.md says what each one answers."""
