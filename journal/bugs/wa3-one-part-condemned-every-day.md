# wa3: the next day's first part condemned every whole write

**Who found it.** An outside test of the fixes to input.

**How it showed.** Parts that end in their own times were refused, for a day outside the window.

**Cause.** All days' parts were counted together.

**Fix.** Counting them by the day in their names let we4 through. All such parts are now refused.

**Cost.** They must be renamed.

**Test.** That of we4.
