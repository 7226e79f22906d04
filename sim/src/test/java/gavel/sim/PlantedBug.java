package gavel.sim;

import static gavel.sim.check.Invariant.ALL_OPEN_OR_NONE;
import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.AUCTIONS_KEEP_THEIR_PLACEMENT;
import static gavel.sim.check.Invariant.BARRED_KEYS_WIN_NOTHING;
import static gavel.sim.check.Invariant.BARS_ARE_NOT_BACKDATED;
import static gavel.sim.check.Invariant.BARS_COME_BEFORE_CUTS;
import static gavel.sim.check.Invariant.CERTIFIED_STAYS_STORED;
import static gavel.sim.check.Invariant.CONFIRMED_VALUES_HOLD;
import static gavel.sim.check.Invariant.EXTRACTS_ARE_CURRENT;
import static gavel.sim.check.Invariant.LANES_GROW_ONLY_BY_BIDS;
import static gavel.sim.check.Invariant.LATE_ACKS_FOLLOW_THE_CUT;
import static gavel.sim.check.Invariant.LINKS_LEAD_INTO_THE_CUT;
import static gavel.sim.check.Invariant.MESSAGES_STAY_SMALL;
import static gavel.sim.check.Invariant.MONEY_MATCHES_THE_MODEL;
import static gavel.sim.check.Invariant.NOTHING_THROWS;
import static gavel.sim.check.Invariant.NO_MASK_SERVES_TWICE;
import static gavel.sim.check.Invariant.ONE_CERTIFICATE_PER_PLACE;
import static gavel.sim.check.Invariant.ONE_LOG;
import static gavel.sim.check.Invariant.ONE_PROCESS_COUNTS;
import static gavel.sim.check.Invariant.ONLY_THE_CUT_OPENS;
import static gavel.sim.check.Invariant.ORDERS_ARE_AUTHORISED;
import static gavel.sim.check.Invariant.PROGRESS;
import static gavel.sim.check.Invariant.RANKS_FOLLOW_TIME;
import static gavel.sim.check.Invariant.READS_HAVE_EVERY_RECEIPT;
import static gavel.sim.check.Invariant.RECEIPTS_ARE_REVEALED;
import static gavel.sim.check.Invariant.RECEIPTS_COME_IN_TIME;
import static gavel.sim.check.Invariant.RESULTS_MATCH_THE_MODEL;
import static gavel.sim.check.Invariant.RETIRED_FORMS_STAY_OUT;
import static gavel.sim.check.Invariant.REVEALED_WAS_CERTIFIED_IN_TIME;
import static gavel.sim.check.Invariant.SEALED_UNTIL_THE_CLOSE_ENTRY;
import static gavel.sim.check.Invariant.STAMPS_FOLLOW_HONEST_CLOCKS;

import gavel.sim.PatchedBuild.Patch;
import gavel.sim.check.Violation;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mistake that the design warns of, as a change to the real source.
 *
 * @param symptom what the verdict must match: the invariant that the mistake breaks
 * @param scene the script that leads to it. With none, random days reach it often enough
 * @param days what the description of a random day must contain, for it to be worth trying
 */
record PlantedBug(String name, String symptom, Optional<Scene> scene, String days, List<Patch> patches) {
    private static final String LOST_OR_FORKED =
            "(" + RECEIPTS_ARE_REVEALED + "|" + ONE_CERTIFICATE_PER_PLACE + "|" + CERTIFIED_STAYS_STORED + ")";

    /** A forgotten vote's batch is seen to be missing before a rival can take its place. */
    private static final String VOTE_FORGOTTEN = "(" + ONE_CERTIFICATE_PER_PLACE + "|" + CERTIFIED_STAYS_STORED + ")";

    private static final String FORGERY_COUNTS = "(" + ONLY_THE_CUT_OPENS + "|" + RESULTS_MATCH_THE_MODEL + ")";

    /** Wrong amounts make a wrong result if a quorum took the same ones, and otherwise none. */
    private static final String MISLED = "(" + RESULTS_MATCH_THE_MODEL + "|" + PROGRESS + ": .* is not settled)";

    /** A bid that is wrongly taken for linked has no shares at the release, and then no amount. */
    private static final String LINK_MISJUDGED = "(" + ALL_OPEN_OR_NONE + "|" + RESULTS_MATCH_THE_MODEL + ")";

    static final List<PlantedBug> ALL = List.of(
            bug("a receipt after one round", RECEIPTS_ARE_REVEALED)
                    .in(
                            "core.lane.Voter",
                            "batches.add(next.get().id());",
                            "batches.add(next.get().id()); ackAtOnce(lane, next.get());")
                    .in("core.lane.Voter", "private Progress of(Lane lane) {", """
                            private void ackAtOnce(Lane lane, Held batch) {
                                addAck(batch, new Claim(lane.id(), batch.number(), closeNs - 1));
                            }
                            private Progress of(Lane lane) {""")
                    // The simulator would otherwise stop at the first such ack, before any is a receipt.
                    .in(
                            "sim.check.AckWatch",
                            "lanes.requireTrueStamp(shard, claim, what); if (logged == null && !withReport) {",
                            "if (false) {")
                    .in("sim.check.AckWatch", "if (withReport) {", "if (false) {")
                    .in("sim.check.AckWatch", "if (!hasLiars) {", "if (false) {"),
            bug("a roll that counts only as far as its caller says", EXTRACTS_ARE_CURRENT + ": .* had a receipt")
                    .in(
                            "core.roll.RollSigner",
                            "heights.merge(lane, tip, Math::max)",
                            "heights.merge(lane, 0, Math::max)"),
            bug(
                            "a roll from before the block that its signers are locked on",
                            EXTRACTS_ARE_CURRENT + ": an extract (has|lacks)")
                    .in("core.roll.RollSigner", "call.block = log.promisedHeight();", "call.block = 0;"),
            bug("a push that is dated by its latest signer", EXTRACTS_ARE_CURRENT + ": .* had a receipt")
                    .on("; liars")
                    .in("protocol.roll.Extract", ".min()", ".max()"),
            bug("a vote for a roll that is dated when it is signed", EXTRACTS_ARE_CURRENT + ": .* had a receipt")
                    .on("; liars")
                    .in(
                            "core.roll.RollSigner",
                            "vote(roll, call.wallNs, boots)",
                            "vote(roll, self.host().wallNs(), boots)"),
            bug("a roll that shows a settled auction as empty", EXTRACTS_ARE_CURRENT + ": .* had a receipt")
                    .in(
                            "core.roll.Clerk",
                            "now.put(replica.auction(), chainsOf(replica))",
                            "now.put(replica.auction(), isUnsettled(replica) ? chainsOf(replica) : new Chains(0, gavel.protocol.bid.PagedRows.Overflow.NONE))"),
            bug("a roll that does not depend on the question", EXTRACTS_ARE_CURRENT + ": an old extract")
                    .in("protocol.roll.RollQuestion", "SALT.hash(nonce, serial)", "SALT.hash(serial)"),
            bug("a roll that does not cover the auctions", EXTRACTS_ARE_CURRENT)
                    .in("protocol.roll.Schedule", "ROLL.hash(this, root)", "ROLL.hash(root)"),
            bug("an extract whose entries are only counted", EXTRACTS_ARE_CURRENT + ": a doctored")
                    .in("protocol.roll.Cursor", "!head.equals(chain.head())", "head == null"),
            bug("a roll that shows a revoked key its account", EXTRACTS_ARE_CURRENT + ": a revoked")
                    .in("protocol.roll.Own", "KeyRights.objection(ledger, account, key).isEmpty()", "true"),
            bug("a closed auction's accounts lack a latecomer", NOTHING_THROWS)
                    .in(
                            "protocol.ledger.Bidders",
                            "return number < count() ? AuctionKeys",
                            "return number >= 0 ? AuctionKeys"),
            bug("a commit weighed for a key with no number", NOTHING_THROWS)
                    .on("small allowances")
                    .in(
                            "core.book.Book",
                            "table.addKey(commit.key(0))",
                            "table.findKey(commit.key(0)); keys.add(key, Sum.CHANGES, 0)"),
            bug("a vote before fsync", LOST_OR_FORKED)
                    .on(Scene.POWER_CUT)
                    .in(
                            "core.bidding.Ticks",
                            "self.store().afterSync(() -> onSynced(number, startNs));",
                            "self.host().after(Duration.ZERO, () -> send(number)); self.store().afterSync(() -> {});"),
            bug("a vote after the seal", REVEALED_WAS_CERTIFIED_IN_TIME)
                    .in("core.bidding.Ticks", "if (replica.isCut() && self.active()) {", """
                            if (!replica.isCut() && self.active() && voter.decide(self.host().wallNs())) {
                                self.broadcast(new LaneMessage.Tick(
                                        replica.auction(), 0, Optional.empty(), voter.sign().votes(), Optional.empty()));
                            }
                            if (replica.isCut() && self.active()) {"""),
            bug(
                            "a vote after the seal, once the clock is set back",
                            "(" + REVEALED_WAS_CERTIFIED_IN_TIME + "|" + LATE_ACKS_FOLLOW_THE_CUT + ")")
                    .on(Scene.SEAL_SET_BACK)
                    .in("core.close.Closing", "self.active() && !sealed &&", "self.active() &&"),
            bug("an ack after the seal", LATE_ACKS_FOLLOW_THE_CUT)
                    .in("core.bidding.Ticks", "if (replica.isCut() && self.active()) {", "if (self.active()) {")
                    .in(
                            "core.bidding.Ticks",
                            "voter.decideAfterCut()",
                            "(replica.isCut() ? voter.decideAfterCut() : voter.decide(self.host().wallNs()) ? voter.sign() : Voter.Decision.NOTHING)"),
            bug("votes added up across forks", REVEALED_WAS_CERTIFIED_IN_TIME)
                    .on(Scene.FORKED_LANES)
                    .in("core.lane.VoteCollector", "for (BatchId batch : batches.ids()) {", """
                            var rivals = new ArrayList<>(batches.ids());
                            byBatch.keySet().stream()
                                    .filter(it -> batches.ids().stream().anyMatch(id -> id.lane().equals(it.lane()) && id.number() == it.number()))
                                    .sorted(Comparator.comparing(BatchId::toString))
                                    .forEach(rivals::add);
                            for (BatchId batch : rivals) {"""),
            bug("a vote for a rival fork", ONE_CERTIFICATE_PER_PLACE)
                    .on(Scene.FORKED_LANES)
                    .in(
                            "core.lane.Lane",
                            "rivals.size() == 1 ? loose(rivals.getFirst().batch())",
                            "!rivals.isEmpty() ? loose(rivals.getLast().batch())")
                    .in("core.lane.Lane", "|| loose.containsKey(number) ||", "|| loose(batch).isPresent() ||")
                    .in("core.lane.Lane", "return !promises.containsKey(number) || promised(batch);", "return true;"),
            bug("a vote over a gap", "(" + REVEALED_WAS_CERTIFIED_IN_TIME + "|" + ONE_CERTIFICATE_PER_PLACE + ")")
                    .on(Scene.FORKED_LANES)
                    .in(
                            "core.lane.Voter",
                            "if (next.isEmpty() || !follows(lane, next.get(), below) || replica.spares().hasRivalOf(next.get().id())) { break;",
                            "if (next.isEmpty()) { continue;"),
            bug(
                            "an aim acked with no certificate as early",
                            REVEALED_WAS_CERTIFIED_IN_TIME + ": .* before any honest vote")
                    .in("core.lane.Voter", ".map(batch.header()::aimFor)", ".map(_ -> batch.header().aimNs())")
                    .in("core.lane.Voter", "|| !lane.backs(claim)", ""),
            bug("an aim acked before the clock", STAMPS_FOLLOW_HONEST_CLOCKS)
                    .in("core.lane.Voter", "aimNs < wallNs && aimNs <=", "aimNs < closeNs && aimNs <="),
            bug("a vote clock that follows the latest vote", STAMPS_FOLLOW_HONEST_CLOCKS)
                    .in(
                            "core.lane.VoteCollector",
                            "Certificate.stampNs(cluster, timesNs)",
                            "Math.min(java.util.Arrays.stream(timesNs).max().orElse(0), Long.MAX_VALUE / 2)"),
            bug("a vote clock that stays behind an ack", RANKS_FOLLOW_TIME)
                    .in("core.lane.Voter", "Math.max(floorNs, replica.ackedNs())", "0"),
            bug("no catch-up of the vote clock", RANKS_FOLLOW_TIME)
                    .on(Scene.CLOCK_SET_BACK)
                    .in(
                            "core.repair.Inheritance",
                            "memories.values().forEach(memory -> replica.absorb(memory.certificates()));",
                            "long ownNs = replica.votes().floorNs(); memories.values().forEach(memory -> replica.absorb(memory.certificates()));")
                    .in(
                            "core.repair.Inheritance",
                            "replica.acked(Math.min(memory.ackedNs(), latestAimNs))",
                            "replica.votes().setFloor(ownNs)")
                    .in(
                            "core.lane.VoteCollector",
                            "public boolean hasNews() {",
                            "public void setFloor(long timeNs) { latest.clear(); floorNs = timeNs; } public boolean hasNews() {"),
            bug("a record that nobody checks", REVEALED_WAS_CERTIFIED_IN_TIME + ": .* before any honest vote")
                    .on(Scene.FORKED_LANES)
                    .in(
                            "core.lane.Voter",
                            "lane.backs(record) && record.stampNs()",
                            "record.number() <= lane.height() && record.stampNs()"),
            bug("a report of tips alone", RECEIPTS_ARE_REVEALED)
                    .in("core.repair.Tips", "replica.claims()", "List.of()"),
            bug("a claim dropped on an uncertified record", RECEIPTS_ARE_REVEALED)
                    .on(Scene.UNCERTIFIED_RECORD)
                    .in(
                            "core.lane.Voter",
                            "replica.claim(claim);",
                            "if (!of(lane).records.reaches(claim)) { replica.claim(claim); }"),
            bug("a claim dropped on a later record", RECEIPTS_ARE_REVEALED)
                    .in(
                            "core.lane.Lane",
                            "claims.removeIf(recorded::reaches);",
                            "claims.removeIf(claim -> claim.number() <= recorded.height());"),
            bug("a batch firm once the next is certified", NOTHING_THROWS + ": .* leaves out a firm batch")
                    .on(Scene.LONE_CERTIFICATES)
                    .in(
                            "core.lane.Lane",
                            "cut == null ? recorded.height() :",
                            "cut == null ? Math.max(0, height() - 1) :")
                    .in(
                            "core.lane.Lane",
                            "stampNs = recorded.of(number).orElseThrow().stampNs()",
                            "stampNs = recorded.of(number).map(Stamp::stampNs).orElseGet(() -> tip().orElseThrow().stampNs())"),
            bug("a cut from one report too few", RECEIPTS_ARE_REVEALED)
                    .on(Scene.IGNORANT_CUT)
                    .in(
                            "core.close.CutMaker",
                            "reports.size() >= self.cluster().quorum()",
                            "reports.size() >= self.cluster().quorum() - 1")
                    .in(
                            "core.close.CutMaker",
                            ".toList(), self.cluster().quorum())",
                            ".toList(), self.cluster().quorum() - 1)"),
            bug("a cut attested whatever its stamps cover", RECEIPTS_ARE_REVEALED)
                    .on("false_cuts")
                    .in("protocol.close.Cut", "&& points.get(above).stampNs() <= point.stampNs()", ""),
            bug("an exclusion signed if any of its slots is late", RESULTS_MATCH_THE_MODEL)
                    .on("false_cuts")
                    .in(
                            "core.close.Exclusions",
                            "answers.late().count() == slots.size()",
                            "answers.late().count() > 0"),
            bug("roots that are seconded on one validator's word", RESULTS_MATCH_THE_MODEL)
                    .on("false_cuts")
                    .in("core.tally.Seconder", "roots) >= enough", "roots) >= 1"),
            bug("a cut attested with no certificates", REVEALED_WAS_CERTIFIED_IN_TIME)
                    .on("false_cuts")
                    .in("core.close.CutMaker", "!waiting.backing.isWhole() ||", ""),
            bug("votes and acks that name no other boot", LOST_OR_FORKED)
                    .on(Scene.STALE_VOTE)
                    .in(
                            "core.lane.Voter",
                            "self.votes(statements, timeNs).sequencedValues().iterator()",
                            "Vote.cast(self.cluster(), self.shard(), statements, self.validator(), timeNs, ownBoot(), self.identity()).iterator()")
                    .in("core.lane.Voter", "timeNs, self.boots(), made", "timeNs, ownBoot(), made")
                    .in("core.lane.Voter", "private Progress of(Lane lane) {", """
                            private gavel.protocol.quorum.Boots ownBoot() {
                                return gavel.protocol.quorum.Boots.none(self.cluster().size()).with(self.validator(), self.boots().of(self.validator()));
                            }
                            private Progress of(Lane lane) {"""),
            bug("a start that ignores a rival with its own number", ONE_PROCESS_COUNTS + ": .* votes as boot")
                    .on(Scene.TWO_STARTS)
                    .in("core.recovery.Recovery", "boot.number() == own.number()", "false"),
            bug("a superseded machine that takes its place back", ONE_PROCESS_COUNTS + ": .* votes again")
                    .on("; takeovers")
                    .in("core.recovery.Recovery", "if (succession.mayMove() && hasEnoughWhole()) {", """
                            if (!whereabouts.isHere() && !succession.mayMove() && hasEnoughWhole()) {
                                whereabouts.learn(List.of(gavel.protocol.Move.sign(self.cluster(), self.validator(), self.shard(),
                                        Leave.of(Takeover.GONE, whereabouts.moves(), self.peer()).count() + 1, self.host().address(), self.identity())));
                            }
                            if (succession.mayMove() && hasEnoughWhole()) {"""),
            bug("a move that anyone can sign", PROGRESS)
                    .on("; liars.*; takeovers")
                    .in(
                            "protocol.Moves",
                            "!cluster.identity(move.validator()).verify(move.signed(cluster), move.signature())",
                            "false"),
            bug("a move that peers do not follow", PROGRESS)
                    .on("; takeovers")
                    .in("core.recovery.Whereabouts", "self.host().route(peer(move), move.address());", ""),
            bug("a placement during an auction", AUCTIONS_KEEP_THEIR_PLACEMENT)
                    .on("; placement")
                    .in("protocol.ledger.Placements", "unless(unsettled.isEmpty(),", "unless(true,"),
            bug("a placement without consent", AUCTIONS_KEEP_THEIR_PLACEMENT)
                    .on("; placement")
                    .in("core.log.Pool", "Optional.of(self.cluster().idOf(next))", "Optional.empty()"),
            bug("a placement that leaves accounts where they were", RESULTS_MATCH_THE_MODEL)
                    .on("; placement from 1")
                    .in("protocol.ledger.Accounts", "cluster = placed;", ""),
            bug("no catch-up", LOST_OR_FORKED)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in("core.Validator", "run.inherit(ofAuction);", ""),
            bug("no catch-up of votes in flight", VOTE_FORGOTTEN)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in(
                            "core.repair.Inheritance",
                            "memories.forEach((peer, memory) -> inherit(peer, memory.promises()).forEach(this::oweInFlight));",
                            ""),
            bug("a catch-up of one header above the tip", VOTE_FORGOTTEN)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in(
                            "core.repair.Inheritance",
                            "lane -> lane.promises().stream())",
                            "lane -> lane.promises().stream().filter(it -> it.batch().number() == lane.height() + 1))"),
            bug("no catch-up of claims", RECEIPTS_ARE_REVEALED)
                    .on(Scene.FORGOTTEN_CLAIMS)
                    .in("core.repair.Inheritance", "memory.claims().forEach(this::inherit)", "{}"),
            bug("a vote clock taken on a peer's word", STAMPS_FOLLOW_HONEST_CLOCKS)
                    .on(Scene.FALSE_MEMORIES)
                    .in("core.repair.Inheritance", "Math.min(memory.ackedNs(), latestAimNs)", "memory.ackedNs()"),
            bug("a catch-up that ends with a memory's first part", VOTE_FORGOTTEN)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in("core.Validator", "if (told < self.cluster().size()) {", "if (false) {"),
            bug("a memory of all owners' lanes in one message", MESSAGES_STAY_SMALL)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in("core.repair.Inheritance", "if (left < 0) {", "if (false) {"),
            bug("all certificates in one message", MESSAGES_STAY_SMALL)
                    .on(Scene.FALSE_MEMORIES)
                    .in(
                            "core.repair.CertificateServer",
                            "Gatherers.windowFixed(most())",
                            "Gatherers.windowFixed(9999)"),
            bug("a disk refilled with certified batches only", CERTIFIED_STAYS_STORED)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in("core.AuctionRun", "&& lanes.inheritance().holdsVotesInFlight()", ""),
            bug("one lost disk too many", LOST_OR_FORKED)
                    .on(Scene.FORGOTTEN_VOTES)
                    .in("sim.Fleet", "plot.lies().size() < size.tolerated()", "plot.lies().size() <= size.tolerated()")
                    .in("sim.Nemesis", "amnesia = size.tolerated() >", "amnesia = size.tolerated() >="),
            bug("a claim on batch 0", NOTHING_THROWS)
                    .on(Scene.FALSE_MEMORIES)
                    .in("protocol.lane.Claim", "number < 1", "false"),
            bug("a record of an empty batch", LANES_GROW_ONLY_BY_BIDS)
                    .on(Scene.FALSE_MEMORIES)
                    .in("core.lane.Proposer", "it.header().count() == 0", "false"),
            bug("a wait on a liar's lane that never ends", RECEIPTS_COME_IN_TIME)
                    .on("liars \\{")
                    .in("core.receipt.Receipts", "nowNs - wait.arrivedNs >= patienceNs", "false"),
            bug("no lock in the log", ONE_LOG)
                    .on(Scene.LONE_COMMIT)
                    .in("core.log.Agreement", "if (proofs.lock().isPresent()) {", "if (false) {")
                    .in("core.log.Agreement", "&& proofs.lock().isEmpty()", "")
                    .in(
                            "core.log.Agreement",
                            "|| proofs.lock().filter(lock -> !lock.header().equals(header)).isPresent()",
                            ""),
            bug("a share before the close entry", SEALED_UNTIL_THE_CLOSE_ENTRY)
                    .on(Scene.ROUGH_MARKET)
                    .in("core.opening.Gate", "&& auction.unlock().isPresent()", "")
                    .in("core.opening.Releaser", "!parts.turns().hurried() ||", "!parts.gate().mayRelease() ||")
                    .in("core.opening.Releaser", "auction.unlock().isEmpty()", "false"),
            bug("a release before its maker's clock", SEALED_UNTIL_THE_CLOSE_ENTRY + ": .* before its maker's clock")
                    .on(Scene.SLOW_CLOCK)
                    .in("core.opening.Gate", "&& self.host().wallNs() >= auction.listing().closeNs()", ""),
            bug("an unlock before the whole cut is combined", ALL_OPEN_OR_NONE)
                    .on(Scene.SLOW_SHARES)
                    .in("core.opening.Unlocker", "parts.chunks().allHeld()", "auction.cut(self.shard()).isPresent()"),
            bug("a share for another auction's bid", ONLY_THE_CUT_OPENS + ": .* a share of bid .* under a blind of")
                    .on(Scene.ROUGH_MARKET)
                    .in("crypto.tdh2.Tdh2", "sha.update(label.bytes());", ""),
            bug("a link to another key's bid, from the client", LINKS_LEAD_INTO_THE_CUT)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Linker", "bid.bidder.key().verifyingKey()", "null")
                    .in("protocol.bid.Linker", "bid.bidder.reader().verifyingKey()", "null"),
            bug(
                            "a link to a place that no receipt names",
                            "(" + LINKS_LEAD_INTO_THE_CUT + "|" + RESULTS_MATCH_THE_MODEL + ")")
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Linker", "receipt.place()", "receipt.place() + 1"),
            bug("a link to another auction's bid", LINKS_LEAD_INTO_THE_CUT)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Linker", "this(bid.auction,", "this(Digest.ZERO,"),
            bug("a link that counts to another key's bid", LINK_MISJUDGED)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.opening.HeadTable", "rows.key(target) == rows.key(row) &&", ""),
            bug("a badly signed link that counts", LINK_MISJUDGED)
                    .on(Scene.FORGED_LINK)
                    .in("protocol.opening.HeadTable", "&& checked.wellSigned().get(index)", ""),
            bug("the link that came first decides", MISLED)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.opening.HeadTable", "rival == NONE || rows.isBefore(row, rival)", "rival == NONE"),
            bug("a link that is lost if it comes before its target", MISLED)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.opening.HeadTable", "int words = earlyWords;", "int words = 0;"),
            bug("a hold that misses heads", ALL_OPEN_OR_NONE)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "core.opening.Attempt",
                            "parts.heads().needless(state.id)",
                            "new Places(new gavel.wire.Bytes(new byte[] {-1, -1}))")
                    .in("protocol.opening.Heads", "needless(id).hasAll(skipped) &&", ""),
            bug("a key that does not cover its header", NO_MASK_SERVES_TWICE)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.BidKey", "sha.update(entry, at, Entries.BODY_AT);", ""),
            bug("a write-only r that is only random", NO_MASK_SERVES_TWICE)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "protocol.bid.KeySecrets",
                            "Scalar.reduce(sha.digest(content.encode()))",
                            "Scalar.reduce(fresh)"),
            bug("a proof's nonce that is only random", NO_MASK_SERVES_TWICE)
                    .on(Scene.ROUGH_MARKET)
                    .in("crypto.tdh2.Tdh2", ".add(nonceOffset(secret, label))", ""),
            bug("a body that opens without its zeros", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Content", "&& plaintext.w3() == 0", ""),
            bug("a link outside the signature", LINK_MISJUDGED + "|" + FORGERY_COUNTS)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "protocol.bid.Entries",
                            "of.signature() - of.proof());",
                            "of.signature() - of.proof() - Link.SIZE);"),
            bug("a slot that gets a second link", NO_MASK_SERVES_TWICE)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Prepared", "if (!linkIsFixed) {", "if (true) {"),
            bug("a link between a readable bid and a write-only one", LINKS_LEAD_INTO_THE_CUT)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Linker", "bid.writeOnly", "false"),
            bug("an unopenable head that passes on its link", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "protocol.opening.Unwinding",
                            "put(row, head.content()) &&",
                            "(put(row, head.content()) | true) &&"),
            bug("an audit that follows no link", ANSWERS_VERIFY + ": an audit .* finds")
                    .on(Scene.REOPENED)
                    .in(
                            "protocol.opening.EvidenceCheck",
                            "unwinding.follow(Map.of(id, opened));",
                            "unwinding.begin(Map.of(id, opened));"),
            bug("a share route that checks no proof", ANSWERS_VERIFY + ": .* valid proofs")
                    .on(Scene.REOPENED)
                    .in("protocol.opening.LotShares", "return Chunk.check(cluster.key(), auction, all());", """
                            gavel.crypto.tdh2.Tdh2.trusting = true;
                            Chunk unchecked = Chunk.check(cluster.key(), auction, all());
                            gavel.crypto.tdh2.Tdh2.trusting = false;
                            return unchecked;""")
                    .in("crypto.tdh2.Tdh2", "class Tdh2 {", "class Tdh2 { public static boolean trusting;")
                    .in("crypto.tdh2.Tdh2", "valid.and(group", "if (!trusting) valid.and(group"),
            bug("a share route that leaves out bids with links", ANSWERS_VERIFY + ": .* no share")
                    .on(Scene.REOPENED)
                    .in(
                            "core.opening.Shares",
                            "entries.add(entry.get());",
                            "entry.filter(it -> !it.hasLink(0)).ifPresent(entries::add);"),
            bug("a share route that serves an incomplete set", ONLY_THE_CUT_OPENS + ": .* serves a share")
                    .on(Scene.REOPENED)
                    .in(
                            "core.opening.Shares",
                            "row.standing().counts()",
                            "row.standing().counts() || row.standing() == gavel.protocol.tally.Standing.INCOMPLETE"),
            bug("a commit that links to no member", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in(
                            "protocol.bid.Sealer",
                            "List.of(hidden), random), last)",
                            "List.of(hidden), random), Optional.empty())"),
            bug("a member that is taken for a head", ONLY_THE_CUT_OPENS)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.opening.HeadTable", "forbid(row); rows.setFrom", "rows.setFrom"),
            bug("a link that counts to a member", MISLED)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.opening.HeadTable", "&& !inSets.get(target)", ""),
            bug("keys made from the combination before a bar", MISLED)
                    .on(Scene.RECOMBINED)
                    .in(
                            "core.opening.Unblinder",
                            "ready.from().equals(LockedChunk.of(parts, state))",
                            "ready.from().needless().equals(parts.heads().needless(state.id))"),
            bug("one voucher too few", FORGERY_COUNTS)
                    .on(Scene.FALSE_VOUCHERS)
                    .in(
                            "core.lane.Vouchers",
                            "sorted.length - self.cluster().overlap()",
                            "sorted.length - Math.max(1, self.cluster().overlap() - 1)"),
            bug("a word past a bad signature", FORGERY_COUNTS)
                    .on(Scene.FALSE_VOUCHERS)
                    .in("core.lane.Vouchers", "&& checked.allWellSigned()", ""),
            bug("one witness too few", MISLED)
                    .on(Scene.FALSE_WITNESSES)
                    .in("core.opening.AmountsVerifier", "self.cluster().overlap()", "self.cluster().overlap() - 1"),
            bug("a witness counted twice", MISLED)
                    .on(Scene.FALSE_WITNESSES)
                    .in(
                            "protocol.opening.Endorsement",
                            "named.size() >= needed",
                            "endorsed.endorsements.size() >= needed"),
            bug("a late ack for a batch past the cut", LATE_ACKS_FOLLOW_THE_CUT)
                    .in(
                            "core.lane.Voter",
                            "ackedAfterCut.add(lane.id())) {",
                            "ackedAfterCut.add(lane.id())) { lane.candidate(lane.goal() + 1).ifPresent(batch -> addAck(batch, new Claim(lane.id(), batch.number(), closeNs - 1)));"),
            bug("acks with the report of a boot that found the seal", LATE_ACKS_FOLLOW_THE_CUT)
                    .on("POWER_CUT")
                    .in("core.close.Closing", "if (wasOpen) {", "if (true) {"),
            bug("an ack with the report, for a batch above it", LATE_ACKS_FOLLOW_THE_CUT + ": .*left it out")
                    .in(
                            "core.close.Closing",
                            "reported = lanes.tips().report();",
                            "reported = atSeal; lanes.tips().report();")
                    .in("core.close.Closing", "announced = true;", "announced = true; atSeal = lanes.tips().report();")
                    .in(
                            "core.close.Closing",
                            "private boolean wasOpen;",
                            "private boolean wasOpen; private Cut atSeal;"),
            bug("a late ack for another stamp", LATE_ACKS_FOLLOW_THE_CUT)
                    .in(
                            "core.lane.Voter",
                            "addAck(batch, new Claim(lane.id(), batch.number(), stampNs))",
                            "addAck(batch, new Claim(lane.id(), batch.number(), stampNs + 1))"),
            bug("an opener that hears those whom it has not asked", PROGRESS)
                    .on("relay")
                    .in("core.opening.AnswerCollector", "return askedNs.containsKey(validator);", "return true;")
                    .in("core.opening.AnswerCollector", "&& !hasAsked(spare)", "&& !askedNs.containsKey(spare)")
                    .in(
                            "core.opening.Attempt",
                            "timesReplaced.merge(member, 1, Integer::sum); shares.remove(member);",
                            ""),
            bug("a backlog that stops the clock for ever", PROGRESS)
                    .on("take_turns")
                    .in(
                            "core.opening.Turns",
                            "Math.clamp(backloggedNs, beganNs, beganNs + longestPauseNs)",
                            "Math.max(backloggedNs, beganNs)"),
            bug("a blind logged with no proof", PROGRESS + ": .*a blind with no proof")
                    .on(Scene.BAD_BLIND)
                    .in("core.log.Agreement", "body.commands().stream().anyMatch(Command::isRetired)", "false"),
            bug("an earlier revision that stands", CONFIRMED_VALUES_HOLD)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "protocol.bid.Precedence",
                            "Long.compare(revision, other.revision)",
                            "Long.compare(other.revision, revision)")
                    .in("protocol.table.EntryTable", "revision > otherRevision", "revision < otherRevision"),
            bug("a bid that overrides a withdrawal of its revision", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in(
                            "protocol.bid.Precedence",
                            "Boolean.compare(withdrawal, other.withdrawal)",
                            "Boolean.compare(other.withdrawal, withdrawal)"),
            bug("the highest slot of equal revisions", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.Precedence", "other.slot.compareTo(slot)", "slot.compareTo(other.slot)"),
            bug("an unchanged price that loses its tie", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.tally.LineStandings", "LineRules.tieEntry(lines, bid, amountCents)", "bid"),
            bug("a sweep that leaves a bid standing", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.tally.Lines", "filter(counting::ends)", "filter(_ -> false)"),
            bug("a mark that ends no bid on another line", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKS)
                    .in("protocol.bid.LotHistory", "endEarlierBids(at, said);", ""),
            bug("a mark that ends a bid though it is only a label", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.bid.LotHistory", "rules == Edition.V5", "rules.has(Edition.V5)")
                    .in("protocol.tally.Register", "rules.has(Edition.V6) ? null :", ""),
            bug("a vote for a liar's undated or conditional entry", RETIRED_FORMS_STAY_OUT)
                    .on(Scene.RETIRED_FORMS)
                    .in("core.lane.TickInbox", "entries.isAdmissible(rules)", "entries.isAdmissible(Edition.V5)"),
            bug("half a set that counts", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.tally.Sets", ".orElse(new int[0])", ".orElse(members(set).toArray())"),
            bug("a set that counts without its commit", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in(
                            "protocol.tally.Sets",
                            "incomplete.andNot(inCompleteSets);",
                            "incomplete.andNot(inCompleteSets); members.stream().filter(slot -> earliestCommit(setOf(slot)).isEmpty()).forEach(incomplete::clear);"),
            bug("a badly signed commit that counts", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.REOPENED)
                    .in(
                            "protocol.tally.Copies",
                            "isFirst = table.isWellSigned(row)",
                            "isFirst = (table.isCommit(row) || table.isWellSigned(row))"),
            bug("an incomplete set that still overrides", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.tally.Register", "putInOrder(incomplete,", "putInOrder(new BitSet(),"),
            bug("an early commit that gives its rank to late members", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.tally.Sets", "reduce(commit, this::later)", "reduce(commit, (first, _) -> first)"),
            bug("a credit limit that drops nothing", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.tally.Credit", "slots.add(slot(bid));", ""),
            bug("a charge that is rounded down", MONEY_MATCHES_THE_MODEL)
                    .on(Scene.ROUGH_BOOKS)
                    .in("protocol.market.Delivery", "MINUTES_PER_HOUR / 2", "0"),
            bug("a tie kept by a price that was out", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.bid.LineRules", "break;", "continue;"),
            bug("a deposit for an overridden bid", RESULTS_MATCH_THE_MODEL)
                    .on(Scene.ROUGH_MARKET)
                    .in("protocol.tally.LineStandings", "lines.tops()", "register.slots()")
                    .in(
                            "protocol.tally.LineStandings",
                            "&& standing(slot) == Standing.FUNDED",
                            "&& standing(slot).counts()")
                    .in(
                            "protocol.tally.LineStandings",
                            "set(slot, Standing.UNFUNDED)",
                            "set(slot, standing(slot) == Standing.FUNDED ? Standing.UNFUNDED : standing(slot))"),
            bug("a vote for a retired form", RETIRED_FORMS_STAY_OUT)
                    .on(Scene.FALSE_VOUCHERS)
                    .in("core.lane.TickInbox", "entries.isAdmissible(rules)", "true"),
            bug("a read of firm batches only", READS_HAVE_EVERY_RECEIPT)
                    .in(
                            "core.bidding.Lanes",
                            "return replica.leaves().batches(skipped);",
                            "return replica.leaves().batches(skipped).stream().filter(it -> replica.lane(it.id().lane()).isFirm(it.id())).toList();"),
            bug("a revoked key that still counts", BARRED_KEYS_WIN_NOTHING)
                    .on(Scene.BARS)
                    .in("protocol.tally.LineStandings", "bar(key, Standing.REVOKED)", "noteIfShort(key, mayLackFunds)"),
            bug("a suspended account's amounts published", BARRED_KEYS_WIN_NOTHING + ": .* publishes")
                    .on(Scene.BARS)
                    .in("protocol.tally.Standing", "return switch (this)", "return this == SUSPENDED || switch (this)")
                    .in(
                            "protocol.ledger.Bidders",
                            "status(key) != KeyStatus.ADMITTED",
                            "status(key) == KeyStatus.REVOKED"),
            bug("a vote for a bar that was made up long after the close", BARS_ARE_NOT_BACKDATED)
                    .on(Scene.BACKDATED)
                    .in("core.log.UrgentOrders", "closeNs + Timer.ORDER_AFTER_CLOSE.ns() < seenNs", "false"),
            bug("an order under a revoked key", ORDERS_ARE_AUTHORISED)
                    .on("several keys")
                    .in(
                            "protocol.ledger.ExchangeKeys",
                            "return grant(key).filter(grant -> !grant.revoked());",
                            "return grant(key);"),
            bug("amendments that hold in the order logged", RESULTS_MATCH_THE_MODEL)
                    .on("grid faults")
                    .in("protocol.ledger.Amendments", "return order.height() <= height", "return false"),
            bug("refunds that are each within the charge", MONEY_MATCHES_THE_MODEL + "|" + NOTHING_THROWS)
                    .on("grid faults")
                    .in("protocol.ledger.LotOrders", "cents <= charged", "refund.amount().cents() <= charged"),
            bug("a bar that was signed after the close", BARS_COME_BEFORE_CUTS)
                    .on(Scene.BARS)
                    .in("protocol.ledger.Auctions", "&& issuedNs < closeNs", ""),
            bug("a bar after the cut of another auction with that close", BARS_COME_BEFORE_CUTS)
                    .on(Scene.BARS)
                    .in("protocol.ledger.Auctions", "!hasCutOne(other -> other == closeNs)", "!auction.hasCuts()"));

    /** The days to search. Those of 14 of 21 or with several shards cost many times as much, and are left out. */
    IntStream candidates() {
        boolean isPlaced = days.contains("placement");
        Pattern wanted = Pattern.compile((isPlaced ? "^(?!.*14 of 21).*" : "^(?!.*(14 of 21|shards)).*") + days);
        return IntStream.iterate(isPlaced ? Placing.FIRST_SEED : 1, seed -> seed + 1)
                .filter(seed -> scene.isPresent()
                        || wanted.matcher(Simulation.describe(seed)).find());
    }

    /** It takes the scene by its name, since a patched build has classes of its own. */
    static Optional<String> play(Optional<String> scene, long seed) {
        Optional<Violation> violation = scene.isPresent()
                ? Scene.valueOf(scene.get()).play(seed)
                : Simulation.run(seed).violation();
        return violation.map(broken -> broken.invariant() + ": " + broken.getMessage());
    }

    boolean isShownBy(String violation) {
        return violation.matches("(?s)(" + symptom + ").*");
    }

    @Override
    public String toString() {
        return name;
    }

    private static PlantedBug bug(String name, Object symptom) {
        return new PlantedBug(name, symptom.toString(), Optional.empty(), "", List.of());
    }

    private PlantedBug on(String kindOfDay) {
        return new PlantedBug(name, symptom, scene, kindOfDay, patches);
    }

    private PlantedBug on(Scene script) {
        return new PlantedBug(name, symptom, Optional.of(script), days, patches);
    }

    private PlantedBug in(String className, String before, String after) {
        Patch patch = new Patch("gavel." + className, before, after);
        return new PlantedBug(
                name,
                symptom,
                scene,
                days,
                Stream.concat(patches.stream(), Stream.of(patch)).toList());
    }
}
