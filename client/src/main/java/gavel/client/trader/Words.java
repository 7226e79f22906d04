package gavel.client.trader;

import gavel.client.clock.TimeBounds;
import gavel.client.legacy.OldBids;
import gavel.client.legacy.OldEntry;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.roll.Cursor;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All that is known of one account in one listing. It is a sum of facts, in any order and however often each comes. */
final class Words {
    /** Entries before 4.0.0 have no mark, so this gives them one by which their references are found. */
    private static final Domain OLD_MARK = new Domain("old-reference");

    private final Digest auction;
    private final IntSupplier shard;
    private final Map<Digest, Word> bySlot = new LinkedHashMap<>();
    private LineIndex lines = newIndex();
    private final Map<String, Set<String>> lotsByReference = new HashMap<>();
    private final FalseLinks falseLinks = new FalseLinks();
    private final Sets sets = new Sets();
    private final TiedChanges tied = new TiedChanges();
    private final Set<Word> unproven = new LinkedHashSet<>();

    private final Set<VerifyingKey> voided = new HashSet<>();
    private final Set<String> withdrawnLots = new HashSet<>();
    private Optional<Terms> terms = Optional.empty();
    private Optional<Fact.Read> lastRead = Optional.empty();
    private final Set<TimeBounds> readTimes = new LinkedHashSet<>();
    private long wholeAsOfNs;
    private int completeAt = -1;
    private Edition rules = Edition.NEWEST;
    private Optional<AuctionInfo> heard = Optional.empty();
    private boolean old;
    private boolean hasRows;

    private SlotPrefixes slots = SlotPrefixes.NONE;
    private final List<Digest> newSlots = new ArrayList<>();
    private final Set<VerifyingKey> keys = new HashSet<>();
    private int unshown;

    /** How far extracts have shown the lanes. It is never stored, so that it cannot outlast an entry that the folder loses. */
    private Cursor cursor;

    private int recalls;
    private int addedSinceCursor;

    /** The revision of the book that the last {@link Shortcut} began at, unless something has since turned up that reaches below it. */
    private long horizon;

    private final Map<Digest, Rank> ties = new HashMap<>();

    /** The same as the horizon, for each lot whose border's book has ties. */
    private final Map<String, Long> horizonsOfLots = new HashMap<>();

    private boolean lacksPast;

    private boolean looksBelowBooks;

    private final Holdings holdings = new Holdings(this);
    private final Skipping skipping = new Skipping(this);

    Words(Digest auction, IntSupplier shard) {
        this.auction = auction;
        this.shard = shard;
        this.cursor = Cursor.start(auction);
    }

    Digest auction() {
        return auction;
    }

    Optional<Terms> terms() {
        return terms;
    }

    Set<VerifyingKey> voided() {
        return voided;
    }

    boolean isWithdrawn(String lot) {
        return !withdrawnLots.isEmpty() && withdrawnLots.contains(lot);
    }

    /** Takes note of its rules, and of the lots that the exchange has withdrawn. The {@link Catalogue} is what stores them. */
    Words after(AuctionInfo info) {
        rules = info.rules();
        heard = Optional.of(info);
        if (lines.hasMarks() != LotHistory.hasMarks(info.rules())) {
            lines.setHasMarks(LotHistory.hasMarks(info.rules()));
            holdings.touchAll();
        }
        if (terms.isPresent() && info.withdrawnLots().size() > withdrawnLots.size()) {
            List<Listing.Lot> lots = terms.get().listing().lots();
            info.withdrawnLots().forEach(lot -> withdrawnLots.add(lots.get(lot).name()));
            holdings.touchAll();
        }
        return this;
    }

    /** The latest read of a quorum. */
    Optional<Fact.Read> lastRead() {
        return lastRead;
    }

    /** The validators' time of the latest that showed all that stands, or 0. */
    long wholeAsOfNs() {
        return wholeAsOfNs;
    }

    /** When each read of a quorum was made. */
    Stream<TimeBounds> readTimes() {
        return readTimes.stream();
    }

    /** Whether the listing has ended, and validators have no entry that is not here. */
    boolean isComplete() {
        return completeAt == count();
    }

    int count() {
        return lacksPast
                ? slots().size()
                : bySlot.size() + sets.staged().size() + sets.commits().size();
    }

    FalseLinks falseLinks() {
        return falseLinks;
    }

    TiedChanges tied() {
        return tied;
    }

    Sets sets() {
        return sets;
    }

    /** Whether it was listed before 4.0.0. */
    boolean isOld() {
        return old;
    }

    /** How many entries of such a listing another folder sealed. They follow rules that only an audit still knows. */
    int unshown() {
        return unshown;
    }

    Collection<Word> all() {
        return bySlot.values();
    }

    SlotPrefixes slots() {
        if (!newSlots.isEmpty()) {
            slots = slots.plus(SlotPrefixes.of(newSlots));
            newSlots.clear();
        }
        return slots;
    }

    Cursor cursor() {
        return cursor;
    }

    /** It has every entry up to {@code shown}, provided that it has lost none of the slots that it had when it began to read them. */
    void advance(Cursor shown, int recallsBefore) {
        if (recalls == recallsBefore) {
            cursor = cursor.plus(shown);
            addedSinceCursor = 0;
        }
    }

    /** How many entries this process has sealed that an extract may yet show. */
    int addedSinceCursor() {
        return addedSinceCursor;
    }

    void noteAdded() {
        addedSinceCursor++;
    }

    int recalls() {
        return recalls;
    }

    /** Whether a {@link Shortcut} has left out earlier books, or {@link Buried} entries. */
    boolean lacksPast() {
        return lacksPast;
    }

    /** Whether those may bear on what stands, or on its rank. */
    boolean needsPast() {
        return horizon == 0 || looksBelowBooks || tied.looksBelow(horizon);
    }

    Skipping skipping() {
        return skipping;
    }

    /** Whether the fate of a plain bid, or of a conditional or tied change, may rest on what this book has swept. */
    boolean looksBelow(Word book) {
        return looksBelowBooks || tied.looksBelow(book.precedence.revision());
    }

    /** Leaves it as a new process finds it, once a {@link Shortcut} has been written. */
    void forgetPast(Set<Digest> buried) {
        if (needsPast() || !hasOneKey()) {
            return;
        }
        var _ = slots();
        Predicate<Word> isSwept =
                word -> (word.isInSet() && word.precedence.revision() < horizon) || buried.contains(word.slot);
        Stream.of(bySlot.values(), unproven).forEach(words -> words.removeIf(isSwept));
        sets.forget(horizon, buried);
        LineIndex all = lines;
        lines = newIndex();
        lines.setHasMarks(all.hasMarks());
        Stream.concat(bySlot.values().stream(), all.books().stream().filter(isSwept.negate()))
                .forEach(lines::add);
        falseLinks.forget(buried);
        lacksPast = true;
    }

    /** Whether a book sweeps all that came before it, since no key has been changed or put out. */
    boolean hasOneKey() {
        return voided.isEmpty() && keys.size() <= 1;
    }

    void recalled() {
        lacksPast = false;
        // A damaged journal may have lost some, and the next read must then find them.
        slots = SlotPrefixes.NONE;
        cursor = Cursor.start(auction);
        recalls++;
        Stream.of(all(), sets.staged(), sets.commits())
                .flatMap(Collection::stream)
                .forEach(word -> newSlots.add(word.slot));
    }

    void keepTies(long revision, List<Fact.Tie> ofMembers) {
        horizon = revision;
        ties.clear();
        horizonsOfLots.clear();
        for (Fact.Tie tie : ofMembers) {
            ties.put(tie.slot(), tie.rank());
            in(tie.slot()).ifPresent(row -> horizonsOfLots.merge(row.id.lot(), row.precedence.revision(), Math::max));
        }
    }

    /** Present if the word is a member of a book at a horizon, or of the first that was read, and so stands for all below it. */
    Optional<Rank> tieRank(Word word) {
        if (word.isInSet() && word.precedence.revision() == skipping.below()) {
            return word.rank();
        }
        return Optional.ofNullable(ties.get(word.slot))
                .filter(_ -> horizon > 0)
                .or(() -> word.rank().filter(_ -> word.isInSet() && word.precedence.revision() == horizon));
    }

    /** Whether every word has this key, and none has been put out. */
    boolean isAllUnder(Optional<VerifyingKey> key) {
        return voided.isEmpty() && keys.stream().allMatch(used -> key.equals(Optional.of(used)));
    }

    /** Whether any word's row is known. */
    boolean hasRows() {
        return hasRows;
    }

    Collection<Word> unproven() {
        return unproven;
    }

    /** The bids of other folders whose amounts could not be read. */
    Stream<Word> unread() {
        return Stream.concat(all().stream(), sets.staged().stream())
                .filter(word -> !word.isWithdrawal() && word.amount.isEmpty());
    }

    /** The entries whose slots begin with these hex digits. */
    Stream<Word> startingWith(String digits) {
        return digits.length() == 2 * Digest.SIZE
                ? in(Digest.fromHex(digits)).stream()
                : all().stream().filter(word -> word.slot.toString().startsWith(digits));
    }

    /** Whether it was listed before 6.0.0, whose clients chose a row's line by what else they knew. */
    boolean mayHaveChosenLines() {
        return !rules.has(Edition.V6);
    }

    /** Whether validators may have refused as too late an entry that they still show, now that the listing is cancelled. */
    boolean mayHaveClosed() {
        AuctionInfo info = heard.orElseThrow();
        return rules.has(Edition.V7)
                ? info.cut().orElse(List.of()).contains(shard.getAsInt())
                : !isComplete() || lastRead.stream().anyMatch(read -> read.timeNs() >= info.closeNs());
    }

    Optional<Word> in(Digest slot) {
        return Optional.ofNullable(bySlot.get(slot));
    }

    LineIndex lines() {
        tied.follow(lines, this::move);
        return lines;
    }

    /** A mark differs from lot to lot, so these include every lot with a reference whose text is in another folder. */
    Stream<String> lotsThatMayHave(String reference) {
        return Stream.of(reference, "").flatMap(text -> lotsByReference.getOrDefault(text, Set.of()).stream());
    }

    /** Each line's words, highest first. */
    Map<Line, List<Word>> on(String lot) {
        return lines().on(lot);
    }

    Holdings holdings() {
        return holdings;
    }

    boolean isConfidential() {
        return terms.filter(it -> it.listing().isConfidential()).isPresent();
    }

    boolean hasLimit() {
        return terms.filter(Terms::hasLimit).isPresent();
    }

    void apply(Fact fact) {
        switch (fact) {
            case Fact.Sealed sealed -> add(sealed);
            case Fact.Found found -> {
                Word word = add(found.entry(), found.lot(), found.amount());
                name(word, "");
                if (!word.isOwn()) {
                    falseLinks.add(word, found);
                }
            }
            case Fact.Receipts(CertifiedHeader certificate, List<Fact.Leaf> leaves) ->
                leaves.forEach(leaf -> learn(leaf.slot(), word -> {
                    Receipt receipt = new Receipt(certificate, leaf.path());
                    word.receipt = word.receipt.or(() -> Optional.of(receipt));
                    falseLinks.add(word, receipt);
                }));
            case Fact.TurnedAway(Digest slot, Reason reason) ->
                learn(slot, word -> word.against = word.hasFailed() ? word.against : Optional.of(reason));
            case Fact.Revealed revealed ->
                learn(revealed.slot(), word -> {
                    hasRows = true;
                    word.excluded = revealed.row().status() == Status.INCOMPLETE;
                    word.revealed = Optional.of(revealed).filter(_ -> !word.excluded);
                    word.receipt = word.receipt.filter(_ -> !word.excluded);
                    word.amount = word.amount.or(() -> Ask.in(revealed.row()));
                    settleCommit(word);
                });
            case Fact.Excluded(Digest slot) ->
                learn(slot, word -> {
                    word.excluded = true;
                    settleCommit(word);
                });
            case Fact.Listed(Listing listing) -> {
                terms = Optional.of(Terms.of(listing));
                holdings.touchAll();
            }
            case Fact.Read read -> {
                lastRead =
                        lastRead.filter(last -> last.timeNs() > read.timeNs()).or(() -> Optional.of(read));
                readTimes.add(read.time());
                wholeAsOfNs = Math.max(wholeAsOfNs, read.partial().isEmpty() ? read.timeNs() : 0);
                lines.books().stream()
                        .max(Comparator.comparing(Word::isProven).thenComparing(book -> book.precedence))
                        .ifPresent(book -> sets.releaseBelow(book).forEach(this::index));
                old |= !read.hasLines();
                unshown = read.unshown();
                if (voided.addAll(read.voided())) {
                    holdings.touchAll();
                }
            }
            case Fact.Complete(int entries) -> completeAt = entries;
            case Fact.Past past -> {
                lacksPast = true;
                slots = SlotPrefixes.decode(past.slots());
                keepTies(past.revision(), past.ties());
            }
            case Fact.Heard _, Fact.Admitted _ -> {}
        }
    }

    Word add(Fact.Sealed sealed) {
        Word word = add(sealed.entry(), sealed.lot(), sealed.amount());
        word.sealed = Optional.of(sealed);
        name(word, sealed.reference());

        return word;
    }

    /** Takes what an earlier release stored, which is only shown. */
    void add(OldBids bids) {
        bids.all().forEach(this::add);
        newSlots.addAll(bids.slots());
        old = !bids.slots().isEmpty();
        hasRows |= old;
        completeAt = bids.isComplete() ? bySlot.size() : completeAt;
    }

    private void add(OldEntry old) {
        long mark = old.reference().isEmpty()
                ? Entries.NO_MARK
                : OLD_MARK.hash(old.reference()).w0();
        Word word = new Word(this, old.entry(), new LineId(old.lot(), old.line()), old.precedence(), mark);
        word.amount = old.amount().map(price -> new Ask(price, Optional.empty()));
        name(word, old.reference());
        word.receipt = old.receipt();
        word.against = old.refusal();
        word.revealed = old.row().map(row -> new Fact.Revealed(word.slot, row, old.proof()));
        word.excluded = old.excluded();
        index(word);
    }

    /** For an entry that could not be stored, and so was never sent. */
    void remove(Word word) {
        sets.remove(word);
        bySlot.remove(word.slot);

        unproven.remove(word);
        lines.remove(word);
        touch(word);
    }

    private Word add(Entries entry, String lot, Optional<Ask> amount) {
        Digest slot = entry.slot(auction, shard.getAsInt(), 0);
        Word word = in(slot).or(() -> sets.in(slot)).orElseGet(() -> {
            Word fresh = new Word(
                    this,
                    entry,
                    new LineId(entry.isCommit(0) ? "" : lot, entry.line(0, slot)),
                    entry.precedence(0, slot),
                    entry.isCommit(0) ? Entries.NO_MARK : entry.mark(0));
            newSlots.add(slot);
            List<Word> due = fresh.isInSet() ? sets.add(fresh) : List.of(fresh);
            due.forEach(this::index);
            if (fresh.isInSet() && !due.isEmpty() && due.getFirst().witness().sweeps()) {
                putOnItsLines(due.getFirst().witness());
            }
            return fresh;
        });
        if (word.amount.isEmpty() && amount.isPresent() && !word.isCommit()) {
            word.amount = amount;
            touch(word);
        }
        return word;
    }

    private void name(Word word, String reference) {
        word.reference = word.reference.isEmpty() ? reference : word.reference;
        if (word.isNamed()) {
            lotsByReference
                    .computeIfAbsent(word.reference, _ -> new HashSet<>(2))
                    .add(word.id.lot());
        }
    }

    private void touch(Word word) {
        lines.touch(word);
        tied.touch(word);
        holdings.touch(word, lines);
    }

    private static LineIndex newIndex() {
        return new LineIndex(Comparator.comparing(word -> word.precedence), (_, other) -> other.isProven());
    }

    private void index(Word word) {
        looksBelowBooks |= word.precedence.revision() == 0 || word.mayLapse();
        if (word.precedence.revision() <= Math.max(horizon, horizonsOfLots.getOrDefault(word.id.lot(), 0L))) {
            horizon = 0;
        }
        bySlot.put(word.slot, word);
        keys.add(word.entry.key(0));
        putOnItsLines(word);
        if (!word.isProven()) {
            unproven.add(word);
        }
    }

    private void putOnItsLines(Word word) {
        lines.add(word);
        // The changes that such a book overtakes may have been left out.
        if (tied.add(word) && lacksPast) {
            horizon = 0;
        }
        touch(word);
    }

    private void move(Word change, Line to) {
        lines.remove(change);
        holdings.touch(change, lines);
        change.id = new LineId(change.id.lot(), to);
        lines.add(change);
        holdings.touch(change, lines);
    }

    /** A set counts whole or not at all. The row of a barred or forged member does not say which. */
    private void settleCommit(Word member) {
        Word commit = member.witness();
        if (commit.equals(member) || commit.excluded || commit.rankByRows.isPresent()) {
            return;
        }
        commit.excluded = member.excluded;
        commit.rankByRows = member.status()
                .filter(it -> it != Status.REVOKED && it != Status.SUSPENDED && it != Status.BAD_SIGNATURE)
                .flatMap(_ -> member.rank());
        if (commit.excluded || commit.rankByRows.isPresent()) {
            touch(commit);
        }
    }

    /** What is learnt of a commit holds for its members. */
    private void learn(Digest slot, Consumer<Word> news) {
        sets.in(slot).ifPresent(news.andThen(this::touch));
        in(slot).map(List::of).orElseGet(() -> sets.knownMembersOf(slot)).forEach(word -> {
            news.accept(word);
            touch(word);
            if (word.isProven()) {
                unproven.remove(word);
            }
        });
    }
}
