# The restoration of wide entries trusted a survivor's outdated copy

**Found by** a model that tested the operator's tools independently, with the scripts `second-widening-is-not-restored` and `restoration-keeps-aborted-copy`.

**How it showed.** The survivor of a revival had missed the widening of another set's directory, but held state of an earlier one.

- The earlier widening had been undone by a revival of the home: 25 of 40 files gave `ENOENT`, and names of that widening returned.
- The earlier attempt had been aborted, and files were then renamed: they had both names.

**Cause.** Any attachment counted as proof that the set had the copy. And a restoration only added entries.

**Fix.** An attachment prevents the restoration only if it is later than the widening or than the set's revival. The timestamps are causally ordered: a widening finishes after every
owner's reply, and a command that attaches now carries the clock of the home's reply. A restoration replaces the set's entries, page by page, as a repeated attempt does.
Since it now removes entries, it applies only to the slots that were fetched, and the home offers its entries only until their removal starts. Every replica has its copy by then.

**Cost.** A revived set also queries the home before the first read of a wide directory to which it last attached before its revival.

**Tests.** `durability/second-widening-is-not-restored`, and the scenario `revival-with-aborted-copy`.
