package gavel.oracle.paper;

import gavel.crypto.sign.VerifyingKey;
import gavel.oracle.history.Shown;
import gavel.oracle.play.Ground;
import gavel.protocol.api.Answers;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Opened;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.EntryChain;
import gavel.protocol.roll.Own;
import gavel.protocol.tally.Clearing;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Standings;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One listing's entries, each in a batch of its own, and what the real tally makes of them. */
final class PaperLane {
    private static final LaneId LANE = new LaneId(1, 1);

    private final Signers signers;
    private final Auction auction;
    private final Map<Digest, CheckedBatch> batches = new LinkedHashMap<>();
    private final Map<Digest, CertifiedHeader> receipts = new HashMap<>();
    private final List<Content> contents = new ArrayList<>();

    PaperLane(Signers signers, Auction auction) {
        this.signers = signers;
        this.auction = auction;
    }

    int size() {
        return batches.size();
    }

    Auction auction() {
        return auction;
    }

    Answers take(Entries entries, long nowNs) {
        Map<Digest, Entries> bySlot = new LinkedHashMap<>();
        IntStream.range(0, entries.count()).forEach(i -> bySlot.put(entries.slot(auction.id(), 0, i), entries.only(i)));
        bySlot.forEach((slot, entry) -> {
            if (!batches.containsKey(slot) && refusal(entry).isEmpty()) {
                add(slot, entry, nowNs + batches.size());
            }
        });
        return answers(List.copyOf(bySlot.keySet()), slot -> refusal(bySlot.get(slot)));
    }

    Answers receipts(List<Digest> slots) {
        return answers(slots, _ -> Optional.empty());
    }

    Replies.OwnEntries list(EntryQuestion.Body question, AuctionKeys keys, long nowNs) {
        BitSet groups = BitSet.valueOf(question.groups());
        SlotPrefixes all = SlotPrefixes.of(batches.keySet());
        SlotPrefixes wanted = all.within(groups, SlotPrefixes.decode(question.known()));
        Entries news = Entries.concat(batches.keySet().stream()
                .filter(slot -> wanted.has(SlotPrefixes.prefix(slot)))
                .map(this::entry)
                .toList());
        return new Replies.OwnEntries(
                nowNs, true, keys, groups.isEmpty() ? all.sums(question.salt()) : new byte[0], news, false);
    }

    List<EntryChain> chains(AuctionKeys keys) {
        List<EntryChain> chains = new ArrayList<>();
        for (VerifyingKey key : keys.all()) {
            Digest head = Digest.ZERO;
            for (Entries entry : under(key)) {
                head = EntryChain.link(head, entry, 0);
            }
            chains.add(new EntryChain(chains.size(), LANE, under(key).size(), head));
        }
        return chains;
    }

    Entries beyond(Cursor known, Own.Holding holding) {
        return Entries.concat(holding.cursor().chains().stream()
                .flatMap(chain -> under(holding.keys().all().get(chain.key())).stream()
                        .skip(known.at(chain).count()))
                .toList());
    }

    private List<Entries> under(VerifyingKey key) {
        return batches.keySet().stream()
                .map(this::entry)
                .filter(entry -> entry.key(0).equals(key))
                .toList();
    }

    /** The bids that would compete if the auction closed now. */
    List<Shown> standing() {
        if (auction.stage() == Stage.CANCELLED || batches.isEmpty()) {
            return List.of();
        }
        Tallied tallied = tally();
        Stream<RevealedRow> rows = tallied.pages()
                .flatMap(page -> page.rows(tallied.result.lots().get(page.page().lot())).stream());
        return Ground.competing(rows, this::entry);
    }

    Tallied tally() {
        Register register =
                new Register(auction.listing().lots().size(), auction.rules(), 1).add(List.copyOf(batches.values()));
        long[] reserves = new long[auction.listing().lots().size()];
        Opened opened = new Opened(
                Map.of(LANE, contents.stream().mapToLong(Content::cents).toArray()),
                Map.of(LANE, contents.stream().mapToInt(Content::megawatts).toArray()),
                reserves);
        OpenedCut cut = OpenedCut.of(Standings.of(register, auction, 0), opened, 1);
        PerLot cleared = Clearing.ofAll(auction, reserves, List.of(cut));
        Revealed rows = cut.reveal(cleared);
        return new Tallied(Result.merge(auction, reserves, cleared, List.of(rows.tally())), rows);
    }

    record Tallied(Result result, Revealed rows) {
        Stream<ProvedPage> pages() {
            return IntStream.range(0, rows.leaves()).mapToObj(rows::page);
        }
    }

    private Optional<Reason> refusal(Entries entry) {
        if (auction.stage() != Stage.OPEN) {
            return Optional.of(auction.stage() == Stage.CANCELLED ? Reason.CANCELLED : Reason.CLOSED);
        }
        if (!entry.isAdmissible(auction.rules())) {
            return Optional.of(Reason.OUTDATED_ENTRY);
        }
        return switch (auction.bidders().status(entry.key(0))) {
            case UNKNOWN -> Optional.of(Reason.UNKNOWN_ACCOUNT);
            case REVOKED -> Optional.of(Reason.KEY_REVOKED);
            case SUSPENDED -> Optional.of(Reason.ACCOUNT_SUSPENDED);
            case ADMITTED ->
                Optional.of(Reason.LOT_WITHDRAWN)
                        .filter(_ -> !entry.isMember(0) && !entry.isCommit(0) && auction.isWithdrawn(entry.lot(0)));
        };
    }

    private void add(Digest slot, Entries entry, long stampNs) {
        int before = batches.size();
        BatchHeader header = new BatchHeader(
                auction.id(),
                0,
                LANE,
                before + 1,
                before,
                1,
                entry.tree().root(),
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        batches.put(
                slot,
                CheckedBatch.check(List.of(new StampedBatch(header, stampNs, entry)))
                        .getFirst());
        ReceiptHeader receipt = ReceiptHeader.acknowledging(header, Digest.ZERO, stampNs);
        receipts.put(slot, new CertifiedHeader(receipt, signers.certify(receipt.digest(), stampNs)));
        contents.add(signers.open(auction.id(), entry));
    }

    private Answers answers(List<Digest> slots, Function<Digest, Optional<Reason>> refusal) {
        List<CertifiedHeader> certificates = new ArrayList<>();
        List<Answers.Answer> answers = new ArrayList<>();
        for (Digest slot : slots) {
            if (refusal.apply(slot).isPresent()) {
                answers.add(new Answers.Refused(refusal.apply(slot).orElseThrow(), 0));
            } else if (receipts.containsKey(slot)) {
                answers.add(new Answers.Acknowledged(
                        certificates.size(), entry(slot).tree().path(0)));
                certificates.add(receipts.get(slot));
            } else {
                answers.add(new Answers.Pending());
            }
        }
        return new Answers(certificates, answers);
    }

    private Entries entry(Digest slot) {
        return batches.get(slot).batch().entries();
    }
}
