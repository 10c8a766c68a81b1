# r8b: guests' baskets held a sound night

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A shop had 3,000 members whose purchases stayed, and each night 700 new guests who bought two of 70 offers. Its second night was held: "about 4% of the nodes of type 'shopper' have the very edges that another id had".

**Cause.** Some of tonight's guests have the basket of one of last night's, by chance. [The allowance for that](r8-replaced-ids-were-published.md) was scaled by the share of all nodes that change, as if every node were as likely to.
So the members shrank it to a fifth of what chance gave.

**Fix.** The census also counts the imprints that several nodes have tonight and none had last night. Only nodes that change can have those. Chance passes on at most twice as many, and that is now the least allowance.

**Test.** `test_guests_whose_baskets_are_alike_by_chance_hold_no_night_among_members_who_stay`.

**Cost.** One more number in the census. We tried seven wrecks of the ids on each of five graphs, and the imprints held the same 30 as before.
