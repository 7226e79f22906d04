# The layout of modules and packages

A design review of 5.0.0 found where a newcomer is lost. `core.admission` had three jobs, `node.net` two, and `client` mixed reading, bidding, the exchange and clocks in 41 classes.
Only `core` had its packages' order tested. The files were moved once, before further work branched from them.

| was | is | cost |
| --- | --- | --- |
| `node.net` | `node.peer`, `node.port`, and six shared classes in `node.net` | one class became public |
| `core.admission` | `core.book`, `core.room`, `core.intake`, which depend in that order | eleven members became public. `Source` left `Suspects`, so that `room` needs nothing of `intake` |
| `client` | what programs use stays. `ask`, `clock`, `bidding`, `read` and `exchange` have the rest | about 85 classes and members became public, 16 of them in classes that programs use |
| `client.sheet` | the module `sheet` | most of its tests stay in `client`, since they read the traders' and the exchange's files |
| `rehearsal.sim` | the module `sim` | it depends on `rehearsal`, for the liars alone |

Seeds 1 to 24 and 80,000 to 80,005 gave the same hash of all traffic before and after the moves of `node.net`, `core.admission` and the simulator. The simulator imports none of the classes that moved in `client` and `sheet`.

## What was not done

| option | why not |
| --- | --- |
| `Reader`, `Bidding` and `Exchange` beside their helpers | far less would have become public, but programs import them. So `client` both uses its five packages and is used by them |
| `client.trader` as `plan`, `folder` and `send` | all three would use `Word`, `Words` and `View`, whose members are the bulk of what is hidden there. It was also still being mended |
| the liars in a module of their own | a further module, for one dependency that does no harm |
| every old record in `legacy` | `BatchV1` and the orders that end in `V1` are members of sealed types, which must share their package |
| one meaning for *book*, *commit*, *link*, *mark* and *seal* | both meanings of each are in many files, and some in the API. Only classes with few users were renamed: two `Words`, a `Room`, an `Archive` and a `Funds` |

## The test

`LayersTest` lists each module's packages in order, and the classes that may import a `legacy` package. It states the knots that remain, and so keeps them from growing:
`bid` with `lane`, and `tally` with `ledger` and `log`, in `protocol`; `load` with `cluster` in `rehearsal`; and `cast` with `check` in `sim`. It reads imports, so it does not see a name that is written out in full.

## Words that only the code uses

| word | meaning |
| --- | --- |
| claim | a stamp that a process has acked, and that no certified header records yet |
| front | in an overload, how far a shard has got through the entries that wait |
| genesis | the mark that a data folder is new, and so has lost nothing |
| guard | a withdrawal of a line that shows no bid. It overrides a bid that arrives late |
| hold | a shard's certificate that it has combined the blinded shares of every head of its cut |
| portion | an account's part of the room when no allowance is set |
| tip | the highest certified batch of a lane |
| usual wait | the median wait of a lane's last nine receipts |
| vouch | to tell peers that a batch's signatures are good, so that they need not all check them |
| wave | a tick in which all owners propose. Until the close is near, only every third is one |
| book | of a process, its running view of the lines, by which it judges funds and room |
| change | an entry that replaces or withdraws a bid which holds a deposit |
| member | an organisation in the roster, one of the validators asked for a chunk's shares, or an entry of a set |
| top | the entry of a line that overrides all its others |
