# A wrecked refresh became current with last night's scores (kn18)

**Found by** an outside test of the known limits.

**How it showed.** 80,000 random rows among under a twentieth of the nodes held a full night, and passed with `--incremental`.

**The cause.** A refresh that changed so few nodes set no exams, so as to collect only their arcs. But a few nodes may have any share of the edges.

**The fix.** The shortcut is gone, and every refresh is scored. A limit in edges would have kept it for most hours, but no such limit sees a small relation or an hour that is all noise, or many small refreshes that add up.

**The cost.** A small refresh collects every arc and sets the exams, as a larger one did.

**The test** is `test_noise_among_a_few_nodes_is_held`.

**Timed.** A refresh that adds 5,000 rows to 20 M took 7.3 s and 66 CPU seconds, where it took 6.0 and 40. Those are medians of three alternating runs each of dd7a0527 and 9a4aec29, on an idle machine of 32 cores, so they include the other fixes between those. `plan` has not been fitted again.
