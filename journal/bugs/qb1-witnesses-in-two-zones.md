# Witnesses in two zones make the loss of one stop the catalog (qb1)

**Found by** an outside test of [the change that made coordinators and workers witnesses](x7-kn16-only-stores-were-witnesses.md).

**How it shows.** Three members, one in each zone, hold the stores. Each zone has a worker, and zones a and b each have a coordinator apart. Zone a is lost, and `runs` exits 1 from then on. Version 0.5.0 went on, and the table in `docs/zones.md` says that it does.

**The cause.** The coordinators are the only other witnesses, and two of a member's four are not most.

**Why no count of these witnesses will do.** The member in c would have to go on with only zone a, and also with only zone b. Those share no machine. So if it commits with one and is then resumed with its memory beside the other, nobody knows of that commit.

| Option | Result |
|---|---|
| Fill the empty places with workers from the other zones | The zone can go. But the two sides then share only a worker, and the model gives a stale answer if that one is emptied, as in [zb3](zb3-an-empty-worker-agrees-with-a-resumed-member.md), after 2,529 states. With the two coordinators alone it finds no fault in all 676 |
| Take no such witnesses if that makes a zone fatal | The rules of three machines return, and with them x7, which loses commits |

Both trade a wait for lost commits, so neither was built.

**It stays open.** `cluster init`, `cluster status` and `verify` warn of the zones, and say what settles it. The changelog has that as a step of the upgrade.

**The test** is the expected failure `test_three_members_outlast_a_zone_though_coordinators_are_apart_in_two`.
