# Bugs

Each file says how a bug showed, what caused it, how it was fixed and which test shows it. [The known issues](../../docs/known-issues.md) list those that are still open.

## Bugs of f82213be

Their files begin with the finder's id, such as `jo1` or `la2`. Their fixes took [the decisions of 0.7](../README.md#the-decisions-of-07). [What is left of them](../what-0.7-leaves-open.md) has its own page.

## Bugs of 9a4aec29

Their fixes took four decisions: [keeping older releases out](../keeping-older-releases-out.md), [holds that lapse](../holds-that-lapse.md), [what a restored catalog keeps](../what-a-restored-catalog-keeps.md) and [a server that waits for nobody](../a-server-that-waits-for-nobody.md).

| Area | Bugs |
|---|---|
| Followed up from leads | [a backup that retention overtook was not repeated](a-backup-that-retention-overtook-was-not-repeated.md), [a lost manifest stopped retention](a-lost-manifest-stopped-retention.md), [input that 0.2 rolled back returned](input-that-0.2-rolled-back-returned.md), [a dead multiplexer was not replaced](a-dead-multiplexer-was-not-replaced.md), [a number among times was a time](a-number-among-times-was-a-time.md), [a server ended as it became ready](a-server-ended-as-it-became-ready.md), [a lost blob was met after a partition was saved](a-lost-blob-was-met-after-a-partition-was-saved.md) |
| Found by reading | [de1](de1-a-reader-renamed-any-file.md), [de2](de2-an-offer-of-http-2.md), [de3](de3-the-runs-id-without-the-token.md), [de4](de4-a-cluster-backup-went-to-another-user.md), [de5](de5-a-cleaned-temporary-folder.md), [de6](de6-a-bad-sector-defeated-allow-missing.md), [de7](de7-a-stuck-successor.md), [de8](de8-a-deletion-vector-outside-its-table.md), [de9](de9-a-409-was-taken-for-success.md), [de10](de10-the-endpoints-password-was-recorded.md), [de11](de11-headers-over-the-limit.md) |
| Found by testers of the fixes | [uc1](uc1-an-upgraded-reader-held-nothing.md), [uc4](uc4-a-backup-needed-the-right-to-delete.md), [uc5](uc5-a-readers-table-shut-the-nightly-job-out.md), [uc6](uc6-an-older-reader-could-not-close.md), [ud4](ud4-empty-stores-vouched-for-a-snapshot.md), [ub1](ub1-the-server-did-not-start-on-condas-python.md), [ub2](ub2-a-large-stock-that-shrank-in-an-outage-failed-searches.md), [ub3](ub3-a-run-with-new-ids-was-served-with-the-old-stock-list.md), [ub4](ub4-a-withdrawn-stock-list-was-served-later.md), [ub5](ub5-a-stock-table-with-only-its-header-was-accepted.md), [wa1](wa1-old-parts-excused-the-missing-ones.md), [wa2](wa2-a-half-written-gzip-stopped-the-night.md), [wa3](wa3-one-part-condemned-every-day.md), [wa4](wa4-a-driver-gave-way-to-a-dead-one.md), [wa5](wa5-parked-scratch-outlasted-its-run.md), [wa6](wa6-giving-way-left-processes.md), [wa7](wa7-an-expired-part-stood-in.md), [wa8](wa8-a-denied-read-dropped-late-rows.md), [wb1](wb1-a-write-off-took-an-unreadable-copy.md), [wb3](wb3-a-restart-deleted-published-vectors.md), [wb4](wb4-a-repeated-rehearsal-exported.md), [wc14](wc14-compare-dropped-an-unnamed-history.md), [wc5](wc5-a-failed-writers-list-was-served.md), [wc6](wc6-a-tables-last-id-froze-the-stock.md), [wc7](wc7-a-footer-hid-a-table.md), [we3](we3-a-tokyo-day-lacked-its-first-part.md), [we4](we4-two-writes-completed-each-other.md) |
| Input | [in1](in1-two-windows-shared-one-entry.md), [in2](in2-an-until-doubled-the-attributes.md), [in3](in3-a-new-day-stopped-the-retry.md), [in4](in4-files-outside-stopped-the-night.md), [in5](in5-wrong-exclusions-passed-without-all.md), [in6](in6-a-shops-own-type-column.md), [in8](in8-the-graphs-own-file-was-refused.md), [in9](in9-cut-at-a-decimal-comma.md), [in10](in10-a-catalogues-time-was-ignored.md), [in11](in11-delta-lost-a-column-by-its-case.md), [in12](in12-deleted-rows-stayed-in-the-copy.md), [in13](in13-counted-parts-were-not-counted.md), [in14](in14-too-many-mappings.md), [in15](in15-ordinary-tables-were-refused.md), [in16](in16-a-named-iceberg-hint-lagged.md), [uf1](uf1-late-rows-were-dropped-for-their-folder.md), [uf2](uf2-no-upgrade-step-for-the-term-null.md), [uf3](uf3-null-attributes-held-the-upgrade.md), [uf5](uf5-counted-parts-outside-stopped-the-night.md), [uf6](uf6-three-sound-inputs-were-refused.md) |
| The method | [k6](k6-a-late-result-was-never-compared.md), [k14](k14-a-partly-wrecked-partition-was-published.md), [k20](k20-refreshes-handed-on-erased-rows.md), [the lift's worst seed](../the-lift-and-the-worst-seed.md), [ue1](ue1-many-private-neighbours-handed-a-history-back.md), [wd1](wd1-a-devices-sessions-handed-a-history-back.md), [wd7](wd7-a-refresh-missed-private-nodes-two-hops-away.md), [ni14](ni14-deep-or-divided-private-groups-keep-a-history.md) |
| Readers and the server | [re1](re1-an-empty-among-ignored-the-stock.md), [re2](re2-newcomers-got-only-unsold-products.md), [re3](re3-a-refresh-made-a-small-search-inexact.md), [re4](re4-one-tables-times-vouched-for-all.md), [re5](re5-compare-guessed-from-degrees.md), [re6](re6-an-unreadable-run-froze-the-stock.md), [re7](re7-a-busy-stock-list-was-never-read.md), [re8](re8-only-ten-lone-seeds-were-named.md), [re9](re9-a-busy-worker-was-killed.md), [re10](re10-a-weight-or-time-dropped-an-exclusion.md), [re11](re11-a-new-best-seller-was-called-rare.md), [re13](re13-sound-filters-were-refused.md), [re15](re15-a-switch-to-an-unreadable-run.md), [re16](re16-a-near-miss-column-in-a-filter.md), [re17](re17-a-large-graph-was-refused-as-exclusions.md), [re18](re18-unknown-ids-made-a-stock-inexact.md), [re19](re19-a-dead-worker-froze-the-stock.md), [re20](re20-compare-overlooked-edges-after-a-pause.md), [re21](re21-ids-in-other-forms-matched-nothing.md), [tb2](tb2-compare-dropped-a-type.md), [tb3](tb3-groups-marked-an-emptied-place.md), [tb4](tb4-a-removed-tls-key.md), [tb5](tb5-a-core-hid-its-ring.md), [tb6](tb6-sold-out-while-the-bucket-was-away.md), [tb7](tb7-a-window-dropped-other-exclusions.md), [tb8](tb8-groups-believed-a-409.md), [vb1](vb1-a-table-was-read-as-its-blank-rows.md), [vb2](vb2-one-word-froze-the-stock.md), [vb3](vb3-padded-ids-in-parquet.md), [vb4](vb4-analyses-judged-ids-anew.md), [vb5](vb5-compare-depended-on-its-order.md), [vb6](vb6-a-header-became-the-stock.md), [vb7](vb7-compare-left-a-type-out.md) |
| The catalog and the stores | [st1](st1-a-paused-catalog-leader-ended-a-hold.md), [st2](st2-surplus-copies-stalled-the-night.md), [st3](st3-a-killed-uploads-leftovers-stalled-the-night.md), [st5](st5-added-stores-hid-the-cache.md), [st7](st7-a-pause-of-under-two-minutes-lost-a-run.md), [st9](st9-a-member-ran-beneath-its-volume.md), [st10](st10-stores-that-were-down-changed-the-ids.md), [ta1](ta1-freed-scratch-stalled-the-repair.md), [ta2](ta2-the-cache-took-the-room-for-repairs.md) |
| Members, disks and write-offs | [kn13](kn13-a-restart-undid-a-write-off.md), [op3](op3-a-write-off-wanted-three-holders.md), [op4](op4-a-write-off-could-not-be-repeated.md), [op14](op14-a-dead-member-raised-no-warning.md), [st4](st4-a-full-zone-stopped-the-night.md), [st8](st8-a-bad-sector-killed-its-store.md), [ta3](ta3-a-replaced-holder-was-awaited.md), [ud1](ud1-a-replaced-machine-stopped-three.md), [ud2](ud2-a-paused-member-vouched-for-a-snapshot.md), [va3](va3-a-distant-member-kept-leading.md) |
| The driver and the nights | [dr1](dr1-another-spelling-lost-a-failed-run.md), [dr8](dr8-many-partitions-starved-unsold-products.md), [ni1](ni1-a-refresh-kept-erased-purchases.md), [ni2](ni2-an-address-handed-an-erased-history-back.md), [ni3](ni3-a-false-hub-among-few-targets-passed.md), [ni4](ni4-a-window-held-a-small-type.md), [ni5](ni5-an-old-copy-of-five-stores-passed.md), [ni6](ni6-one-erased-person-held-the-night.md), [ni7](ni7-a-market-that-came-by-refreshes-held-the-night.md), [ni8](ni8-a-small-relation-loaded-twice-passed.md), [ni9](ni9-a-listed-node-kept-a-random-start.md), [ni10](ni10-a-product-of-guests-had-a-false-bias.md), [ni11](ni11-closed-stores-were-taken-for-a-hub.md), [ni12](ni12-refreshes-kept-a-hash-of-an-erased-pair.md), [us1](us1-midnights-refresh-held-the-night.md), [us7](us7-a-table-lay-on-a-workers-disk.md), [us9](us9-a-new-day-in-delta-stopped-the-retry.md), [us10](us10-minutes-were-read-as-a-zone.md), [us11](us11-waiting-lookups-stalled-searches.md), [us12](us12-a-refresh-undid-a-night.md), [ng1](ng1-late-rows-were-taken-for-other-ids.md), [ng2](ng2-baskets-hid-an-old-copy.md), [ue2](ue2-a-deal-of-the-day-held-every-night.md), [ue3](ue3-days-after-an-import-were-thin.md), [ue4](ue4-a-delivery-was-taken-for-a-hub.md), [uf4](uf4-erasing-the-last-buyer-held-the-night.md), [uf7](uf7-a-run-lost-its-date.md), [wd2](wd2-an-import-with-other-ids-passed.md), [wd3](wd3-wrong-times-passed-in-a-short-log.md), [wd4](wd4-three-late-rows-held-a-night.md), [wd5](wd5-a-sale-hid-a-stopped-feed.md), [wd6](wd6-an-undated-refresh-failed-the-dag.md), [de12](de12-a-multiplexer-outlived-its-node.md), [dr2](dr2-a-paused-writer-hung-an-export.md), [dr3](dr3-a-paused-fetch-blocked-the-next-command.md), [dr6](dr6-a-killed-fork-server-stalled-its-machine.md), [dr7](dr7-a-large-request-to-a-stopped-process.md), [hi1](hi1-one-cut-off-store-stopped-the-others.md), [hi2](hi2-a-driver-without-workers-kept-the-run.md), [hi3](hi3-a-rejoining-driver-gave-up.md), [k21](k21-the-cache-did-not-give-way.md), [k36](k36-a-power-cut-took-a-checkpoint.md), [kn8](kn8-a-drain-of-all-workers-repeated-tasks.md), [kn9](kn9-a-drain-while-the-driver-was-away.md), [us2](us2-an-adaptive-dask-scaled-to-zero.md), [us3](us3-zombies-in-a-workers-container.md), [us6](us6-a-full-worker-did-not-leave.md), [us8](us8-a-job-without-input-blocked-the-home.md) |
| The operator's tools | [op1](op1-an-old-run-deleted-the-current-refresh.md), [op2](op2-a-forked-child-lost-its-run-to-a-restore.md), [op5](op5-a-restored-catalog-deleted-a-later-refresh.md), [op6](op6-a-copy-that-was-cut-short-was-restored.md), [op7](op7-a-second-catalog-beside-a-restored-home.md), [op8](op8-an-open-reader-exported-another-run.md), [op10](op10-a-lost-pointer-emptied-a-restored-home.md), [op11](op11-a-repeated-upload-disowned-a-folder.md), [op12](op12-a-graph-that-0.2-stored-was-refused.md), [op13](op13-unknown-runs-were-kept-and-not-repaired.md), [op15](op15-an-old-client-deleted-from-upgraded-stores.md), [tc1](tc1-one-bad-read-left-vectors-out-of-a-backup.md), [tc2](tc2-a-backup-from-mid-run-deleted-the-published-run.md), [tc3](tc3-a-table-waited-after-a-restore.md), [tc4](tc4-a-denied-rollback-had-taken-effect.md), [tc5](tc5-an-old-standby-deleted-the-current-run.md), [tc7](tc7-verify-passed-after-one-bad-read.md), [tc9](tc9-a-killed-restore-left-its-settings.md), [uc2](uc2-a-catalog-put-back-by-hand-deleted-a-published-run.md), [uc3](uc3-adopt-took-what-an-open-refresh-shared.md), [op9](op9-a-rehearsal-blocked-the-originals-restore.md), [tc8](tc8-upload-could-not-mend-an-older-graph.md), [uc7](uc7-a-cp-that-was-cut-short-was-restored.md), [uc9](uc9-one-lost-object-opened-the-barrier.md), [tc10](tc10-a-rehearsal-exported-a-cancelled-run.md), [vc2](vc2-a-power-cut-shut-an-old-fleet-out.md), [vc4](vc4-a-failed-night-lost-its-version.md), [vc7](vc7-one-lost-pointer-stopped-a-home-restored-twice.md), [a repeated removal](a-repeated-removal-took-a-new-graph.md), [an equal blob](a-backup-excused-an-equal-blob.md), [vc1](vc1-a-table-waited-for-itself.md), [vc5](vc5-listing-graphs-founded-a-catalog.md), [vc6](vc6-a-killed-tables-scratch-stalled-the-night.md) |
| Exports and scratch | [tb1](tb1-a-late-upload-overwrote-the-next-export.md), [tb9](tb9-another-homes-run-had-the-place.md), [tb10](tb10-promote-exported-beneath-a-missing-mount.md), [ud3](ud3-a-touched-folder-lost-its-stamp.md), [ud5](ud5-an-export-landed-on-another-server.md), [us13](us13-a-table-was-marked-after-a-rollback.md), [K40](K40-a-repeated-rollback-went-back-twice.md), [hi4](hi4-a-deadline-stood-still-in-an-outage.md), [va1](va1-a-late-request-reopened-an-export.md), [va2](va2-a-queued-export-was-written-twice.md), [vc3](vc3-an-older-clients-folder-had-no-stamp.md), [dr4](dr4-embedded-scratch-outlasted-its-run.md), [us4](us4-a-table-left-its-run-in-the-temporary-folder.md), [us5](us5-a-full-log-failed-a-published-night.md), [st6](st6-a-refresh-could-not-end-without-the-cache.md), [dr5](dr5-scratch-was-made-again-for-all-to-read.md), [kn27](kn27-low-disk-kept-no-checkpoint.md), [va4](va4-a-refresh-failed-for-two-unreached-stores.md), [tb11](tb11-any-export-ended-a-backfills-protection.md), [wc1](wc1-an-export-took-the-next-ones-mark.md), [wc2](wc2-a-finished-export-failed-every-rollback.md), [wc3](wc3-a-promotion-was-rolled-back-twice.md), [wc8](wc8-a-rollback-stopped-a-readers-groups.md), [wc11](wc11-a-late-tidying-failed-the-next-export.md), [wc16](wc16-a-retry-got-the-rest-of-a-passed-deadline.md) |
| Earlier promises that are not kept | [au1](au1-five-members-outlast-one-loss.md), [au2](au2-a-blocked-leader-gets-45-seconds.md), [au3](au3-a-slow-download-has-no-bound.md), [au4](au4-no-rolling-upgrade-from-0.4.0.md), [au5](au5-a-driver-does-not-wait-for-its-scheduler.md), [au6](au6-a-run-passes-an-older-one.md), [au7](au7-a-wrong-frame-gets-no-second-try.md), [au8](au8-plan-misses-a-measured-night.md), [au9](au9-a-later-rollback-only-warns.md), [au10](au10-verify-passes-without-the-cache.md), [au11](au11-a-slow-clock-holds-a-run.md), [au12](au12-the-server-needs-no-token-on-loopback.md) |
| What the limits admitted | [k5](k5-a-refresh-kept-outgrown-counts.md), [k17](k17-groups-of-centres-hid-the-best.md), [k31](k31-a-paused-restore-switched-to-a-copy-that-had-gone.md), [kn1](kn1-an-appended-part-was-left-out.md), [kn2](kn2-empty-text-parts-passed.md), [kn3](kn3-a-feed-stopped-beside-another.md), [kn4](kn4-a-lost-oldest-day-passed.md), [kn5](kn5-a-shuffled-day-passed.md), [kn6](kn6-wrong-times-blocked-the-sound-nights.md), [kn7](kn7-null-became-a-product.md), [kn11](kn11-no-worker-without-the-catalog.md), [kn12](kn12-a-server-cut-off-from-the-catalog-lost-its-run.md), [kn14](kn14-one-member-permitted-a-saved-partition.md), [kn15](kn15-an-empty-machine-vouched-for-a-snapshot.md), [kn17](kn17-a-large-catalogue-flooded-the-lists.md), [kn18](kn18-a-wrecked-refresh-passed.md), [kn19](kn19-the-runbook-restored-a-bucket-by-hand.md), [kn20](kn20-a-paused-reader-lost-its-run.md), [kn21](kn21-a-sound-store-lost-a-confirmed-upload.md), [kn22](kn22-an-export-landed-on-a-workers-disk.md), [kn23](kn23-a-ninth-relation-was-flooded.md), [kn24](kn24-the-judges-lists-were-not-real-ones.md), [kn25](kn25-verify-said-nothing-of-a-lost-cache.md), [kn26](kn26-idle-strangers.md), [kn28](kn28-a-rollback-of-0.3-was-confirmed-and-lost.md), [kn30](kn30-the-documents-differed-on-12.0.md), [kn31](kn31-one-reader-ended-anothers-hold.md), [kn34](kn34-a-lost-second-day-passed.md) |
| Found by an outside test | [A server stopped following, and a step became a night](a-server-stopped-following.md) |
| Found by the fault tests | [`verify` saw one copy, once](a-verify-saw-one-copy-once.md) |
| Found on the way to 0.5.1 | [pu2](pu2-a-note-a-second.md), [rd3](rd3-an-unreadable-note-stopped-every-commit.md), [rd4](rd4-a-copy-without-its-restore-is-backed-up.md), [rd1](rd1-verify-filled-the-gap-that-it-refused.md), [rd2](rd2-an-opened-copy-cannot-be-finished.md), [rb7](rb7-advice-that-had-been-followed.md), [rb8](rb8-a-retry-exports-what-0-3-rolled-back.md), [rc1](rc1-a-moments-room-costs-a-member-its-vote.md), [qa1](qa1-one-failure-of-rays-client-server.md), [rb3](rb3-verify-made-no-spares.md), [rb4](rb4-verify-missed-a-lost-note.md), [rb6](rb6-a-readers-verify-failed.md), [ra1](ra1-days-lost-after-few-stores-were-open.md), [ra2](ra2-a-long-loss-after-a-quiet-day.md), [ra3](ra3-a-live-table-is-heir-to-any-archive.md), [ra4](ra4-an-archived-successor-was-no-heir.md), [ra5](ra5-a-zstd-list-with-a-tail-of-zeros.md), [qb2](qb2-an-interrupted-restore-is-not-repeated.md), [qb3](qb3-a-restore-dropped-a-readers-hold.md), [qb4](qb4-a-full-disk-cost-a-member-its-vote.md), [cl1](cl1-a-write-off-left-out-a-tables-inputs.md), [cl2](cl2-status-advised-a-restart-for-an-older-member.md), [hm1](hm1-groups-passed-over-an-error.md), [hm2](hm2-a-refused-restore-had-switched.md), [hm3](hm3-a-reader-made-a-cut-copy-look-whole.md), [k28](k28-a-slow-store.md), [k38](k38-growth-was-taken-for-erasure.md), [k38](k38-missed-floors.md), [qb1](qb1-witnesses-in-two-zones.md), [qc1](qc1-another-users-blobs-were-never-deleted.md), [qc2](qc2-a-restore-let-a-rolled-back-run-be-marked.md), [qc3](qc3-a-reader-lost-its-run-in-a-folder-of-0-3.md), [qc4](qc4-reduced-vectors-turned-after-an-upgrade.md), [qc5](qc5-a-night-exported-what-0-3-had-rolled-back.md), [qc6](qc6-a-restored-run-refused-its-own-export.md), [qc7](qc7-adopt-deleted-a-cache-that-was-handed-on.md), [qc8](qc8-a-backup-did-without-what-retention-took.md), [qc9](qc9-a-table-without-workers-kept-the-turn.md), [qd1](qd1-a-sixth-store-let-lost-days-pass.md), [qd2](qd2-a-live-table-hid-another-feeds-stop.md), [qd3](qd3-a-longer-loss-passed.md), [qd4](qd4-one-erased-person-was-a-lost-day.md), [qd5](qd5-a-sound-gzip-was-half-written.md), [qd6](qd6-orders-in-delivery-hide-an-heir.md), [qd7](qd7-a-large-list-hid-a-failed-writer.md), [qe2](qe2-an-exported-refresh-was-taken-for-a-night.md), [qe3](qe3-a-table-wiped-a-killed-nights-scratch.md), [qe4](qe4-tls-cut-a-slow-answer-short.md), [qe5](qe5-a-night-is-backfilled-only-once.md), [rb1](rb1-a-late-writer-deleted-its-repeats-mark.md), [rb2](rb2-a-restore-hid-a-nights-delivery.md), [f22](f22-a-traceback-for-a-lost-scheduler.md), [zb1](zb1-replaced-workers-stopped-the-catalog.md), [zb2](zb2-an-upgrade-with-a-member-down.md), [zb3](zb3-an-empty-worker-agrees-with-a-resumed-member.md), [zb4](zb4-the-fence-shuts-out-the-same-format.md), [zc4](zc4-a-folders-rehearsal-exported.md), [zc5](zc5-a-verified-backup-is-refused.md), [zc6](zc6-a-throttled-note.md), [zc7](zc7-an-export-aborted-a-strangers-upload.md), [zc8](zc8-a-fence-that-named-itself.md), [ze1](ze1-an-open-order-made-the-archive-a-stopped-feed.md), [ze3](ze3-lost-days-passed-with-five-stores.md), [ze4](ze4-max-turnover-did-not-settle-a-states-move.md), [ze5](ze5-a-coarsened-day-is-taken-for-a-lost-one.md), [ze6](ze6-an-early-row-hides-an-heir.md), [ck1](ck1-a-day-lost-in-the-middle-passed.md), [ck2](ck2-a-repeat-as-a-backfill-cleared-every-concern.md), [f21](f21-a-socket-that-python-left-open.md), [k17](k17-a-table-missed-the-best.md), [k25](k25-a-split-catalog-waited-for-an-operator.md), [k3](k3-a-resumed-leader-overwrote-the-last-copy.md), [k48](k48-the-full-size-needs-more-memory.md), [ks17](ks17-one-list-can-miss-much.md), [le1](le1-one-path-on-two-disks.md), [le2](le2-a-repeated-removal-kept-the-record.md), [le3](le3-a-returning-type-had-an-old-stock.md), [le4](le4-a-failed-read-left-a-late-mark.md), [le5](le5-a-partial-export-freed-a-backfill.md), [le6](le6-adopt-read-what-retention-freed.md), [le7](le7-a-table-never-asked-for-its-turn.md), [me1](me1-a-trimmed-group-kept-its-score.md), [me2](me2-compare-assumed-a-type.md), [ni13](ni13-the-graph-hands-a-trace-back.md), [sw4](sw4-a-drain-as-the-leader-died.md), [uc8](uc8-older-releases-got-past-the-fence.md), [wb2](wb2-wb5-k39-ended-runs-keep-their-room.md), [wb6](wb6-a-copy-lacked-its-homes-restore.md), [we1](we1-a-write-off-trusted-a-restarted-store.md), [we2](we2-a-rehearsal-forgot-that-it-was-one.md), [we5](we5-two-machines-wait-for-an-empty-third.md), [x7](x7-kn16-only-stores-were-witnesses.md), [ya1](ya1-a-late-row-excused-a-missing-part.md), [ya2](ya2-the-dags-counted-a-rolled-back-night.md), [ya3](ya3-a-null-froze-the-stock.md), [ya4](ya4-a-failed-writers-table-was-served.md), [ya5](ya5-a-worker-that-died-at-the-start-froze-the-server.md), [ya6](ya6-groups-exited-0-after-a-rollback.md), [ya7](ya7-the-hourly-dag-lost-a-days-export.md), [yb1](yb1-a-snapshot-outlived-the-restored-order.md), [yb2](yb2-a-backup-lacked-the-current-runs-blob.md), [yb3](yb3-the-inputs-of-a-table-were-not-repaired.md), [yb4](yb4-older-edges-replaced-a-run-of-0.3.md), [yb5](yb5-a-revived-runs-vectors-were-not-repaired.md), [yb6](yb6-a-reader-exported-other-vectors.md), [yc1](yc1-a-reader-opened-without-a-hold.md), [yc2](yc2-a-refresh-depended-on-which-stores-answered.md), [yc3](yc3-a-slightly-distant-leader.md), [za2](za2-za6-more-half-written-lists.md), [za3](za3-a-hung-worker-kept-a-new-server-unready.md), [za4](za4-todays-write-refused-last-night.md), [za5](za5-a-harmless-restore-failed-a-retry.md), [zc1](zc1-one-rollback-locked-the-others-out.md), [zc2](zc2-no-export-behind-a-proxy.md), [zc3](zc3-a-late-table-of-biases.md), [zd1](zd1-a-revived-nights-shared-vectors.md), [zd2](zd2-a-flapping-link-left-no-hold.md), [zd3](zd3-a-resumed-refresh-lacked-a-shared-blob.md), [ze2](ze2-a-write-after-the-window-refuses-the-run.md) |

## Bugs of 3bd8dba

See also
[the recorded histories](../checking-the-frozen-list.md), [the home of 0.1](home-of-0.1-gave-a-traceback.md), [what they cost together](../what-the-fixes-cost.md), [relieving a leader](../relieving-a-leader.md), [the holds on sound nights](../holds-on-sound-nights.md), [which table is outdated](../which-table-is-outdated.md), [two weakened tests](../two-weakened-tests.md).

| Area | Bugs |
|---|---|
| The method | [m1](m1-the-space-turned.md), [m2](m2-a-wrong-date.md), [m2b](m2b-many-dates-in-the-future.md), [m3](m3-a-new-market-was-refused.md), [m4](m4-a-hub-fled-its-visitors.md), [m5](m5-new-nodes-adrift.md), [m6](m6-incremental-missed-changes.md), [m7](m7-published-untested.md), [m8](m8-no-retry-after-the-stitch.md), [m9](m9-few-anchors.md), [m9b](m9b-few-landmarks-refused-sound-nights.md), [m10](m10-sound-graphs-refused.md), [m10b](m10b-a-crowd-was-refused.md), [m11](m11-long-names.md), [m12](m12-very-small-weights.md), [m13](m13-leaves-that-form-communities.md) |
| The estimate | [e1](e1-plan-on-one-machine.md) |
| The driver | [d1](d1-cut-off-leader-retrained.md), [d1b](d1b-cut-off-leader-remakes-scratch.md), [d2](d2-a-disputed-result.md), [d3](d3-one-worker-refused-the-night.md), [d4](d4-thread-dies-unnoticed.md), [d5](d5-retries-stay-on-one-worker.md), [d6](d6-straggler-never-raced-again.md), [d7](d7-blocked-leader.md), [d8](d8-spinning-scheduler.md), [d9](d9-leader-without-stores.md), [d10](d10-leader-short-of-memory.md), [d11](d11-new-version-discards-saved-partitions.md), [d11b](d11b-old-leader-restarts-a-newer-run.md), [d12](d12-a-late-loss-of-last-night.md), [d13](d13-late-commit.md), [d14](d14-looping-task.md), [d15](d15-remake-was-not-called-off.md), [d16](d16-long-remake-gives-up.md), [d17](d17-zombies.md), [d18](d18-silent-stores-blame-workers.md) |
| Found in recorded histories | [p1](p1-leader-without-workers.md), [p1b](p1b-leader-with-few-workers.md), [p1c](p1c-slow-job-relieves-a-sound-leader.md), [p1d](p1d-waits-in-series.md), [p1e](p1e-lossy-machine.md), [p2](p2-a-rollback-across-a-cut-link.md), [p3](p3-a-leader-that-loses-large-packets.md), [p4](p4-a-pause-put-off-the-scrub.md) |
| Storage nodes | [s1](s1-verify-covered-one-run.md), [s1b](s1b-verify-passed-over-lost-blobs.md), [s2](s2-upload-with-lost-blobs.md), [s2b](s2b-partition-saved-with-no-copy.md), [s3](s3-requeued-run-was-not-repaired.md), [s4](s4-late-sweep-of-a-snapshot.md), [s5](s5-busy-stores-taken-for-lost.md), [s5b](s5b-vanished-volume.md), [s6](s6-dead-disk-counted.md), [s7](s7-verify-read-the-cache.md), [s8](s8-one-lost-part.md), [s9](s9-silent-stores-hung-a-read.md), [s10](s10-scrub-multiplied-copies.md), [s11](s11-surplus-copies.md), [s12](s12-another-catalog-took-a-store.md), [s13](s13-removed-graph-stayed.md), [s14](s14-unsynced-copy-counted.md), [s15](s15-slow-disk-held-up-repairs.md) |
| The catalog, and security | [x1](x1-iceberg-runs-code.md), [x1b](x1b-a-planted-token-server.md), [x1c](x1c-a-manifest-outside.md), [x2](x2-current-folder.md), [x2b](x2b-numba-overwrites-a-file.md), [x2c](x2c-a-planted-cache.md), [x3](x3-dasks-folder.md), [x3b](x3b-the-lock-for-compiling.md), [x4](x4-a-flipped-bit-in-one-member.md), [x4b](x4b-reads-failed-under-a-sick-leader.md), [x5](x5-one-voter.md), [x6](x6-two-voters.md), [x6b](x6b-racing-rejoins.md), [x7](x7-snapshot-of-a-stopped-machine.md), [x7b](x7b-the-only-listener-is-lost.md), [x7c](x7c-clients-that-reach-only-etcd.md), [x7d](x7d-a-snapshot-with-memory.md), [x7e](x7e-a-witness-from-another-cluster.md), [x7f](x7f-two-clusters-with-the-same-witnesses.md), [x8](x8-waiting-for-an-operator.md), [x9](x9-idle-connections-kill-etcd.md), [x10](x10-idle-connections-stall-dask.md), [x10b](x10b-strangers-crowd-etcd.md), [x11](x11-guest-scratch-folder.md), [x11b](x11b-a-taken-name.md), [x12](x12-secret-in-a-url.md), [x12b](x12b-more-urls-with-secrets.md), [x12c](x12c-a-reply-that-quotes-a-token.md), [x12d](x12d-a-password-in-a-readers-home.md), [x13](x13-readable-blobs.md), [x13b](x13b-a-swapped-disk-was-open.md), [x14](x14-a-stalled-leader-confirms-renewals.md), [x15](x15-the-current-disk-passed-over.md), [x16](x16-request-kills-a-store.md), [x16b](x16b-a-listing-that-swelled.md) |
| Dask, Ray, buckets and folders | [g1](g1-an-old-client-overwrites-a-new-catalog.md), [g2](g2-other-driver-discards-saved-partitions.md), [g3](g3-a-later-night-overtakes.md), [g4](g4-a-distant-writer-never-wins.md), [g5](g5-readers-starve-the-driver.md), [g6](g6-a-slow-bucket-stops-the-run.md), [g7](g7-a-paused-writer-locks-the-folder.md), [g8](g8-a-folder-home-on-two-machines.md), [g8b](g8b-the-move-strands-a-run.md), [g9](g9-first-failure-is-final.md), [g9b](g9b-no-process-for-a-task.md), [g10](g10-paused-ray-driver-keeps-the-port.md), [g11](g11-one-live-night-fails-another.md), [g12](g12-copied-home.md), [g13](g13-clock-steps-back.md), [g14](g14-plugin-sent-once.md), [g15](g15-one-store-of-two.md), [g16](g16-rays-head-kills-the-driver.md), [g17](g17-a-short-outage-ends-the-command.md), [g18](g18-a-damaged-log-locks-the-home.md), [g19](g19-read-error-taken-for-a-loss.md), [g20](g20-killed-drivers-leftovers.md), [g21](g21-a-reader-that-cannot-write.md), [g22](g22-a-deposed-driver-commits-rosters.md), [g23](g23-late-sweep-in-a-bucket.md), [g24](g24-given-client.md), [g25](g25-a-neighbour-under-catalog.md), [g26](g26-workers-without-the-folder.md), [g27](g27-ray-client-never-reconnects.md), [g28](g28-saved-into-an-empty-mount-point.md), [g29](g29-stamp-of-another-user.md), [g30](g30-one-port-resumed-run.md), [g31](g31-a-cluster-that-had-scaled-to-zero.md), [g32](g32-hidden-processes.md) |
| Runs and exports | [r1](r1-stale-input-replaced-a-newer-night.md), [r2](r2-a-refused-upload-broke-later-nights.md), [r3](r3-an-export-inside-an-export.md), [r4](r4-rejected-input-returned-under-another-name.md), [r4b](r4b-a-stamp-made-rejected-rows-new.md), [r5](r5-a-repeat-ignored-changed-settings.md), [r6](r6-a-rolled-back-night-was-delivered.md), [r6b](r6b-a-store-that-will-not-copy.md), [r6c](r6c-a-rollback-missed-an-earlier-place.md), [r7](r7-an-export-was-forgotten.md), [r8](r8-replaced-ids-were-published.md), [r8b](r8b-a-halved-night-was-said-to-have-wrong-ids.md), [r8b](r8b-guests-held-a-sound-night.md), [r9](r9-partly-permuted-ids-were-published.md), [r10](r10-a-lost-feed-was-excused.md), [r11](r11-an-unanswered-rollback-went-back-twice.md), [r12](r12-the-fleet-gave-up-an-export-in-seconds.md), [r13](r13-an-upload-failed-on-one-lost-answer.md), [r14](r14-paths-that-took-turns-were-held.md), [r15](r15-a-damaged-export-was-marked-complete.md), [r16](r16-a-child-ends-its-parents-hold.md), [r17](r17-an-export-needed-hard-links.md), [r17b](r17b-half-a-claim.md), [r18](r18-a-resumed-run-missed-an-unknown-relation.md), [r19](r19-settings-were-ignored-in-silence.md), [r20](r20-status-warned-of-a-sound-queued-run.md), [r21](r21-a-doubled-slash-crashed.md), [r22](r22-queued-runs-go-in-any-order.md), [r23](r23-another-spelling-of-an-old-path.md), [r24](r24-a-backfill-became-current.md), [r24b](r24b-a-fading-burst-was-held.md) |
| Inputs and readers | [i1](i1-a-forked-reader-ruins-the-catalog.md), [i2](i2-pandas-ids.md), [i3](i3-series-of-exclusions.md), [i4](i4-renamed-columns.md), [i5](i5-ids-that-changed-kind-were-published.md), [i6](i6-stray-quotes.md), [i6b](i6b-a-quote-in-an-unread-column.md), [i7](i7-exclude-edges.md), [i8](i8-window-bounds.md), [i9](i9-graph-without-edges.md), [i10](i10-a-forked-reader-of-a-bucket-hangs.md), [i11](i11-arrow-backed-times.md), [i12](i12-newer-encodings.md), [i13](i13-bad-row-not-skipped.md), [i14](i14-iceberg-schema-change.md), [i15](i15-times-of-spark-wrapped-around.md), [i16](i16-two-odd-frames-were-refused.md) |
| Found by testers of the core | [k1](k1-a-cancelled-runs-permits.md), [k2](k2-a-late-removal.md), [k3](k3-a-torn-file-of-compiled-code.md), [k4](k4-a-reader-kept-its-first-stores.md), [k5](k5-a-catalog-stayed-full.md), [k6](k6-a-late-receipt.md), [k7](k7-cancelled-runs-pushed-out-saved-partitions.md), [k8](k8-a-leader-did-not-know-new-stores.md), [k8b](k8b-a-new-node-left-scratch-behind.md), [k9](k9-refreshes-hid-a-backfill.md), [k10](k10-a-retry-was-not-counted.md), [k11](k11-a-reader-let-go-before-it-held-again.md), [k12](k12-old-pairs-were-scored-as-the-newest.md), [k13](k13-turned-back-onto-noise.md), [k14](k14-nights-forgotten-behind-refreshes.md), [k15](k15-erased-pairs-stayed-in-the-record.md), [k16](k16-the-record-of-pairs-took-too-much-memory.md), [k17](k17-an-old-pair-in-another-relation.md), [k17b](k17b-a-pair-that-tonight-trains-on.md), [k18](k18-a-long-rollback.md) |
| Found by testers of the clients and connectors | [c1](c1-an-undated-table-excused-a-backfill.md), [c2](c2-equal-dates-turned-the-checks-off.md), [c3](c3-a-killed-export-took-the-next-place.md), [c4](c4-the-index-missed-scattered-answers.md), [c5](c5-refreshes-had-sound-nights-held.md), [c6](c6-a-paused-reader-lost-its-run.md), [c7](c7-a-fresh-night-hid-a-backfill.md), [c8](c8-a-corrected-delta-table-was-held.md), [c9](c9-the-top-of-a-joined-file-became-a-row.md), [c10](c10-exclude-edges-and-a-file-of-tables.md), [c11](c11-an-empty-folder-on-each-worker.md), [c12](c12-a-paused-verify-called-a-deleted-run-sound.md), [c13](c13-ids-in-a-delta-partition.md), [c14](c14-a-second-header.md), [c15](c15-a-table-whose-bucket-is-away.md), [c16](c16-tasks-left-on-a-users-client.md), [c17](c17-very-small-weights.md), [c18](c18-a-hint-that-lags.md), [c19](c19-a-failing-disk-as-bad-input.md), [c20](c20-two-spellings-of-a-table.md), [c21](c21-a-compressed-iceberg-version-was-missed.md), [c22](c22-a-time-beyond-the-calendar-failed-the-run.md), [c23](c23-an-unfinished-folder-was-read.md), [c24](c24-a-long-id-in-a-folders-name.md), [c25](c25-strings-of-another-type-changed-a-csvs-ids.md), [c26](c26-chunks-of-categories-were-refused.md), [c27](c27-an-imported-iceberg-file-lost-its-partition.md), [c28](c28-a-column-of-nulls-could-not-be-skipped.md), [c29](c29-a-nanosecond-crossed-a-bound.md) |
| Found by testers of the operator's tools | [o1](o1-a-blank-catalog-took-the-right-disks.md), [o2](o2-members-that-moved-together.md), [o3](o3-a-restored-catalog-deleted-a-later-graph.md), [o4](o4-a-readers-mark-was-lost.md), [o5](o5-a-former-store-kept-removed-runs.md), [o6](o6-a-replaced-store-looked-whole.md), [o6b](o6b-a-swapped-disk-looked-whole.md), [o6c](o6c-no-warning-of-copies-beside-0-3.md), [o6d](o6d-a-new-store-was-never-counted.md), [o6e](o6e-no-leader-no-warning.md), [o6f](o6f-a-moved-store-looked-whole.md), [o6g](o6g-a-name-that-moved.md), [o6h](o6h-an-outage-of-dns-cut-open-connections.md), [o6i](o6i-an-upload-counted-on-old-machines.md), [o7](o7-verify-passed-over-a-runs-snapshot.md), [o8](o8-root-took-the-credentials.md), [o9](o9-an-upload-beside-stores-that-were-taken-out.md), [o10](o10-a-return-by-0-3.md), [o11](o11-taking-a-store-out-turned-readers-away.md), [o12](o12-workers-did-not-know-new-stores.md), [o13](o13-verify-passed-over-far-copies.md), [o14](o14-control-codes-in-metrics.md), [o15](o15-one-lost-graph-hid-the-others.md), [o16](o16-folders-that-were-copied-in-turn.md) |
| Found by testers of the promises | [h1](h1-two-rollbacks-at-once.md), [h3](h3-a-dead-link-to-the-catalogs-leader.md), [h4](h4-corrupt-scratch-again-and-again.md), [h5](h5-a-paused-dask-worker-kept-its-scratch.md), [h6](h6-bad-input-waited-for-a-worker-that-was-cut-off.md) |
| Followed up from leads | [l1](l1-a-graph-was-removed-under-a-submission.md), [l2](l2-a-backup-from-during-an-upload.md), [l3](l3-an-emptied-place-was-claimed-again.md), [l4](l4-text-with-two-readings.md), [l5](l5-a-store-emptied-under-its-stamp.md), [l6](l6-a-failed-run-keeps-more-than-its-partitions.md), [l7](l7-the-wrong-kernel-was-loaded.md), [l8](l8-a-lost-rollback-took-anothers-for-its-own.md), [l9](l9-a-reader-was-told-of-a-loss.md), [l10](l10-one-lost-blob-ended-the-scores.md), [l11](l11-a-deadline-waited-for-an-export.md), [l12](l12-a-stream-was-empty-the-second-time.md) |
| Found by testers of the fixes | [f2](f2-a-restored-catalog-took-the-later-disks.md), [f3](f3-another-clusters-counts-condemned-disks.md), [f4](f4-a-foreign-disk-counted-as-a-voter.md), [f5](f5-a-hold-was-renewed-at-an-old-address.md), [f6](f6-a-disk-of-0-3-was-set-aside.md), [f7](f7-a-member-far-behind-could-not-move.md), [f8](f8-later-disks-beside-a-restored-one.md), [f9](f9-a-copy-joined-the-live-catalog.md), [f10](f10-a-crash-forgot-the-doubt.md), [f11](f11-a-reader-planted-an-address.md), [f12](f12-a-hold-passed-for-an-era.md), [f13](f13-a-member-that-was-passed-over-led-again.md), [f14](f14-a-doubt-that-came-to-nothing.md), [f15](f15-ready-before-its-witnesses-listened.md), [f16](f16-a-disk-that-only-lagged-was-kept-out.md), [f17](f17-only-the-restored-disk-knew.md), [f18](f18-a-copy-is-ready-while-it-calls-its-original.md), [f19](f19-a-join-waited-for-a-name.md), [f20](f20-a-torn-record-was-taken-for-a-restore.md), [n1](n1-deleted-rows-excused-a-backfill.md), [n2](n2-wrong-dates-in-a-table-that-never-changes.md), [n3](n3-an-escaped-quote-closed-a-field.md), [n4](n4-a-refresh-that-moved-the-window-was-held.md), [n5](n5-a-dated-table-excused-a-backfill.md), [n6](n6-a-loose-crowd-was-refused.md), [n7](n7-expiring-rows-had-every-night-held.md), [n8](n8-placeholders-hid-a-relations-end.md), [n9](n9-the-end-of-a-sale-was-held.md), [n10](n10-a-log-whose-edges-recur.md), [n11](n11-a-table-that-loses-its-newest-rows.md), [n12](n12-several-runs-a-day-hid-a-daily-table.md), [n13](n13-another-table-hid-a-backfill.md), [n14](n14-refreshes-counted-as-nights.md), [n15](n15-a-live-table-older-than-its-window.md), [n16](n16-hourly-runs-and-an-old-file.md), [n17](n17-the-end-of-a-wreck-excused-the-next.md), [n18](n18-a-weekend-made-nights-of-refreshes.md), [n19](n19-a-backfills-strays-reached-last-night.md), [n20](n20-a-table-for-each-day.md), [n21](n21-one-wrecked-refresh-in-a-window.md), [n22](n22-a-second-table-hid-a-backfill.md), [n23](n23-a-live-table-older-than-its-archive.md), [n24](n24-orders-dated-ahead-in-a-live-table.md), [n25](n25-a-small-relations-wreck.md), [n26](n26-a-weekend-put-refreshes-out-of-turn.md), [n27](n27-a-sale-ended-beside-a-late-feed.md), [n28](n28-one-wrecked-full-night-among-refreshes.md), [n29](n29-a-backfill-with-one-table-fewer.md), [n30](n30-a-live-table-that-just-left-its-archive.md), [n31](n31-returning-rows-excused-wrong-ids.md), [n32](n32-a-table-for-each-week.md), [n33](n33-growth-passed-for-a-flood.md), [n34](n34-returning-edges-excused-another-space.md), [n35](n35-a-refresh-went-back-to-yesterdays-window.md), [n36](n36-a-weekend-gave-a-wreck-another-turn.md), [n37](n37-growth-was-judged-for-the-whole-graph.md), [n38](n38-a-wrecks-neighbours-drifted-back.md), [n39](n39-refreshes-whose-rows-recur.md), [n40](n40-a-refresh-that-starts-again.md), [n41](n41-an-alternating-relation-was-held-for-good.md), [n42](n42-a-rare-trim-was-held.md) |
